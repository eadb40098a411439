#include "tools/admin/file_sender.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "server/broadcast/file_queue.h"
#include "tools/admin/operator_calls.h"

namespace kestrel::admin {
namespace {

constexpr Duration kOfferTimeout = std::chrono::seconds(1);
constexpr double kSecondsBetweenOffers = 0.1;
constexpr std::size_t kLeastOffered = 16;
constexpr std::size_t kMostOfferedBytes = std::size_t{1} << 20U;

class FileSender {
 public:
  FileSender(files::Carousel& carousel, broadcast::FileOffer offer)
      : carousel_(carousel), offer_(std::move(offer)) {}

  void offer_to(peers::PeerClient& broadcaster) {
    std::size_t bytes = 0;
    for (const Bytes& body : offer_.bodies) bytes += body.size();
    while (offer_.bodies.size() < kLeastOffered + 2 * last_taken_ && bytes < kMostOfferedBytes)
      bytes += offer_.bodies.emplace_back(carousel_.next()).size();
    const Bytes answer = broadcaster.ask(peers::PeerRequest::kAirFiles, offer_.encode(), kOfferTimeout);
    Reader in(answer);
    last_taken_ = in.bounded(offer_.bodies.size());
    if (!in.done()) throw InputError(std::string(as_text(in.rest())));
    offer_.bodies.erase(offer_.bodies.begin(), offer_.bodies.begin() + static_cast<long>(last_taken_));
  }

 private:
  files::Carousel& carousel_;
  broadcast::FileOffer offer_;
  std::size_t last_taken_ = 0;
};

}  // namespace

void send_files(const settings::ServerConfig& config, files::Carousel& carousel, double share,
                ChannelSet channels) {
  FileSender sender(carousel, {share, channels});
  std::optional<peers::PeerClient> broadcaster;
  std::optional<std::string> problem;
  // In step, one of two commands could always find the queue full.
  std::minstd_rand random(std::random_device{}());
  std::uniform_real_distribution pause(kSecondsBetweenOffers / 2, kSecondsBetweenOffers * 3 / 2);
  for (; !os::stop_requested(); os::sleep_until(os::local_now() + from_seconds(pause(random)))) {
    try {
      if (!broadcaster) broadcaster.emplace(present_broadcaster(config));
      sender.offer_to(*broadcaster);
      if (std::exchange(problem, "") != "") spdlog::info("The broadcaster is taking the files");
    } catch (const peers::PeerError& error) {
      broadcaster.reset();
      if (std::exchange(problem, error.what()) != error.what())
        spdlog::warn("The files are not on air: {}", error.what());
    }
  }
}

}  // namespace kestrel::admin
