#include "server/uplink/transmitter.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/record/limits.h"
#include "server/settings/key_files.h"
#include "server/uplink/popularity.h"

namespace kestrel::uplink {
namespace {

constexpr std::size_t kMostOverheardBlocks = 128;
constexpr Duration kLongestSleep = std::chrono::milliseconds(50);

os::SenderSettings sender_settings(const settings::AirConfig& air) {
  os::SenderSettings settings{.hops = air.ttl};
  if (air.multicast) {
    settings.destinations.push_back(os::UdpAddress::parse(air.multicast->address.to_string()));
    settings.interface = air.multicast->interface;
  }
  for (const config::HostPort& relay : air.destinations) {
    settings.destinations.push_back(os::UdpAddress::parse(relay.to_string()));
  }
  return settings;
}

}  // namespace

class Transmitter::SlowJobs : public boost::asio::thread_pool {
 public:
  SlowJobs() : thread_pool(2) {}  // One may train a model while the other codes pages.
};

Transmitter::Transmitter(const settings::ServerConfig& config, peers::FoldedLog& warnings,
                         std::function<Instant()> clock)
    : feed_(config.feed),
      warnings_(warnings),
      clock_(std::move(clock)),
      sender_(sender_settings(config.air)),
      slow_jobs_(std::make_unique<SlowJobs>()) {
  reload(config);
  key_ = offered_key_;
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

Transmitter::~Transmitter() = default;

void Transmitter::attach(Lineage lineage, const store::Store& store) {
  const std::scoped_lock lock(mutex_, key_mutex_);
  broadcaster_ = std::make_unique<broadcast::Broadcaster>(
      feed_, lineage, key_, settings_, store,
      [this](std::function<void()> job) { boost::asio::post(*slow_jobs_, std::move(job)); });
}

void Transmitter::detach() {
  const std::scoped_lock lock(mutex_);
  broadcaster_.reset();
}

void Transmitter::with_broadcaster(const std::function<void(broadcast::Broadcaster&)>& action) {
  std::unique_lock turn(turnstile_);
  const std::scoped_lock lock(mutex_);
  turn.unlock();
  if (broadcaster_) action(*broadcaster_);
}

void Transmitter::reload(const settings::ServerConfig& config) {
  const wire::SigningKey key = settings::read_signing_key(config);
  broadcast::AirSettings settings = config.air.settings;
  if (config.popularity_file) {
    settings.popular_keys = read_popular_keys(*config.popularity_file, 2 * settings.hot_records);
  }
  const std::scoped_lock lock(mutex_, key_mutex_);
  offered_key_ = key;
  settings_ = std::move(settings);
  rate_ = settings_.rate_bits_per_second;
  if (broadcaster_) broadcaster_->change_settings(settings_);
}

std::uint32_t Transmitter::offered_key_serial() const {
  const std::scoped_lock lock(key_mutex_);
  return offered_key_.serial;
}

std::uint32_t Transmitter::key_serial() const {
  const std::scoped_lock lock(key_mutex_);
  return key_.serial;
}

void Transmitter::use_offered_key(std::uint32_t serial) {
  const std::scoped_lock lock(mutex_, key_mutex_);
  if (offered_key_.serial != serial) return;
  key_ = offered_key_;
  if (broadcaster_) broadcaster_->change_key(key_);
  spdlog::info("signing with key {}", key_.serial);
}

void Transmitter::overhear(const wire::Block& block) {
  const std::scoped_lock lock(overheard_mutex_);
  if (overheard_.size() >= kMostOverheardBlocks) overheard_.erase(overheard_.begin());
  overheard_.push_back({block.label, {block.payload.begin(), block.payload.end()}, block.arrival});
}

void Transmitter::pass_on_overheard(broadcast::Broadcaster& broadcaster) {
  std::vector<Overheard> blocks;
  {
    const std::scoped_lock lock(overheard_mutex_);
    blocks.swap(overheard_);
  }
  for (const Overheard& block : blocks)
    broadcaster.overheard({block.label, block.payload, block.arrival}, clock_());
}

void Transmitter::run(const std::stop_token& stop) {
  std::vector<Bytes> datagrams;
  Instant sent_at = clock_();
  while (!stop.stop_requested()) {
    Instant next = clock_() + kLongestSleep;
    Instant polled_at;
    with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
      pass_on_overheard(broadcaster);
      broadcaster.left_at(sent_at);
      polled_at = clock_();
      broadcaster.poll(polled_at, datagrams);
      next = std::min(next, broadcaster.next_poll());
      report_interval_ = broadcaster.report_interval();
    });
    // A server that was paused in the middle of a poll may have a successor on the air by now.
    if (clock_() - polled_at > kTakeoverTimeout) datagrams.clear();
    if (!datagrams.empty() && !sender_.send(datagrams)) {
      failed_sends_ = sender_.counters().failed;
      warnings_.warn(sender_.counters().last_error);
    }
    sent_at = clock_();
    datagrams.clear();
    wakeup_.wait(stop, std::max(next, Instant()) - clock_());
  }
}

}  // namespace kestrel::uplink
