#include "tools/admin/file_sender.h"

#include <spdlog/spdlog.h>

#include <random>
#include <set>

#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "base/record/commit.h"
#include "format/files/offered_releases.h"
#include "tools/admin/operator_calls.h"

namespace kestrel::admin {
namespace {

constexpr Duration kOfferTimeout = std::chrono::seconds(1);
constexpr Duration kBetweenReviews = std::chrono::seconds(2);
constexpr double kSecondsBetweenOffers = 0.1;
constexpr std::size_t kLeastOffered = 16;
constexpr std::size_t kMostOfferedBytes = std::size_t{1} << 20U;

class FileSender {
 public:
  FileSender(settings::ServerConfig config, std::vector<FileSource> sources, broadcast::FileOffer terms)
      : config_(std::move(config)), offer_(std::move(terms)) {
    for (FileSource& source : sources) files_.push_back({std::move(source)});
  }

  /// Throws peers::PeerError, and then looks for the broadcaster again.
  void step() try {
    if (!broadcaster_) broadcaster_.emplace(present_broadcaster(config_));
    if (os::local_now() >= review_due_) {
      review();
      review_due_ = os::local_now() + kBetweenReviews;
    }
    offer_more();
  } catch (const peers::PeerError&) {
    broadcaster_.reset();
    throw;
  }

 private:
  struct File {
    FileSource source;
    std::optional<files::Manifest> manifest;  ///< Once it is in the carousel.
    bool has_aired = false;
  };
  struct Reply {
    std::size_t taken = 0;
    FeedTime now;
  };

  Reply hand_over(const broadcast::FileOffer& offer) {
    const Bytes answer =
        broadcaster_.value().ask(peers::PeerRequest::kAirFiles, offer.encode(), kOfferTimeout);
    Reader in(answer);
    const Reply reply{in.bounded(offer.bodies.size()), read_feed_time(in)};
    if (!in.done()) throw InputError(std::string(as_text(in.rest())));
    return reply;
  }

  FeedTime hand_over_alone(std::vector<Bytes> bodies) {
    return hand_over({offer_.share, offer_.channels, offer_.allows_future, std::move(bodies)}).now;
  }

  void offer_more() {
    std::size_t bytes = 0;
    for (const Bytes& body : offer_.bodies) bytes += body.size();
    while (offer_.bodies.size() < kLeastOffered + 2 * last_taken_ && bytes < kMostOfferedBytes)
      bytes += offer_.bodies.emplace_back(carousel_.next()).size();
    last_taken_ = hand_over(offer_).taken;
    offer_.bodies.erase(offer_.bodies.begin(), offer_.bodies.begin() + static_cast<long>(last_taken_));
  }

  /// Takes up new signings, and keeps the carousel and the feed's offers alike.
  void review() {
    const Schema live = live_schema(config_);
    FeedTime now = hand_over_alone({});
    bool has_changed = false;
    for (File& file : files_) {
      if (file.manifest && !file.source.is_signed_anew()) continue;
      if (file.manifest) carousel_.remove(file.manifest->name);
      file.manifest = file.source.add_to(carousel_, {config_.feed, config_.root_key}, now, live);
      file.has_aired = false;
      has_changed = true;
    }
    if (has_changed) check_together();
    // The broadcaster must have judged a signing's time before the feed offers it.
    for (const File& file : files_) {
      if (file.has_aired) continue;
      const Bytes manifest = carousel_.manifest_body_of(file.manifest.value().name);
      now = naming_file(file.source.path(), [&] { return hand_over_alone({manifest}); });
    }
    for (auto file = files_.begin(); file != files_.end();)
      file = stays_offered(*file, live, now) ? file + 1 : drop(file);
    for (File& file : files_) file.has_aired = true;
  }

  void check_together() const {
    std::set<std::pair<std::string, std::uint8_t>> places;
    for (const File& file : files_) {
      const std::optional<files::Release>& release = file.manifest.value().release;
      if (release && !places.emplace(release->architecture, release->air_format).second)
        throw InputError(file.source.path().string() +
                         ": another of the files is a release for the same sites");
    }
    const double rate = offer_.share * static_cast<double>(config_.air.settings.rate_bits_per_second) / 8;
    spdlog::info("A terminal needs at least {:.0f} s to get them all",
                 std::ceil(static_cast<double>(carousel_.turn_bytes()) / rate));
  }

  bool stays_offered(const File& file, const Schema& live, FeedTime now) try {
    const files::Manifest& manifest = file.manifest.value();
    const auto offer = [&](const Schema& schema) {
      return naming_file(file.source.path(), [&] { return files::offering(schema, manifest, now); });
    };
    if (manifest.release && offer(live) != live) change_schema(config_, offer);
    return true;
  } catch (const InputError& error) {
    if (files_.size() == 1) throw;
    spdlog::error("{}", error.what());
    return false;
  }

  std::vector<File>::iterator drop(std::vector<File>::iterator file) {
    carousel_.remove(file->manifest.value().name);
    return files_.erase(file);
  }

  settings::ServerConfig config_;
  std::vector<File> files_;
  files::Carousel carousel_{wire::random_seed().front()};
  std::optional<peers::PeerClient> broadcaster_;
  broadcast::FileOffer offer_;
  std::size_t last_taken_ = 0;
  Instant review_due_;
};

}  // namespace

void send_files(settings::ServerConfig config, std::vector<FileSource> sources, broadcast::FileOffer terms) {
  FileSender sender(std::move(config), std::move(sources), std::move(terms));
  std::optional<std::string> problem;
  // In step, one of two commands could always find the queue full.
  std::minstd_rand random(std::random_device{}());
  std::uniform_real_distribution pause(kSecondsBetweenOffers / 2, kSecondsBetweenOffers * 3 / 2);
  for (; !os::stop_requested(); os::sleep_until(os::local_now() + from_seconds(pause(random)))) {
    try {
      sender.step();
      if (std::exchange(problem, "") != "") spdlog::info("The broadcaster is taking the files");
    } catch (const peers::PeerError& error) {
      if (std::exchange(problem, error.what()) != error.what())
        spdlog::warn("The files are not on air: {}", error.what());
    }
  }
}

}  // namespace kestrel::admin
