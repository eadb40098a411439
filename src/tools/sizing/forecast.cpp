#include "tools/sizing/forecast.h"

#include <cmath>

#include "format/report_codec/section_codec.h"
#include "server/store/planner.h"

namespace kestrel::sizing {
namespace {

using namespace std::chrono_literals;

constexpr FeedId kFeed = 1;
constexpr Duration kStep = 2ms;
/// The broadcaster has its lasting models by then, and has metered each use of the air.
constexpr Duration kQuietRehearsal = 4s;
/// Repair's share and the waits depend on each other, and take longer to settle.
constexpr Duration kBusyRehearsal = 10s;
/// The broadcaster plans at least twice in this time.
constexpr Duration kReplanning = 600ms;
/// Reports that the link can carry do not queue for this long.
constexpr Duration kGrowingBacklog = 500ms;
/// A recommended cache has this share of the market's size to spare.
constexpr double kSpareShare = 0.05;
constexpr double kCacheStepBytes = 1e6;

/// Runs a real broadcaster in simulated time, and throws its packets away.
class Rehearsal {
 public:
  Rehearsal(store::Store store, const broadcast::AirSettings& settings, const Traffic& traffic)
      : store_(std::move(store)),
        rate_(traffic.updates_per_second),
        updates_(traffic, store_),
        broadcaster_(kFeed, 1, wire::certify(wire::random_seed(), kFeed, wire::random_seed(), 1), settings,
                     store_, at_once) {
    broadcaster_.take_over(1, store_.version(), now());
  }

  /// Stops early at a version that a server would have refused.
  void run(Duration span) {
    std::vector<Bytes> datagrams;
    for (const Duration end = elapsed_ + span; elapsed_ < end && !refused_; datagrams.clear()) {
      elapsed_ += kStep;
      if (elapsed_ >= next_commit_) commit();
      broadcaster_.poll(now(), datagrams);
    }
  }

  broadcast::Broadcaster& broadcaster() { return broadcaster_; }
  [[nodiscard]] bool overloaded() const {
    return refused_ || broadcaster_.status().backlog > kGrowingBacklog;
  }
  [[nodiscard]] double change_rate() const {
    return static_cast<double>(change_bytes_) / seconds(next_commit_);
  }

 private:
  [[nodiscard]] Instant now() const { return Instant(1h + elapsed_); }

  void commit() {
    next_commit_ += broadcaster_.report_interval();
    const auto due = static_cast<std::size_t>(rate_ * seconds(next_commit_));
    store::Planner planner(store_);
    planner.add(updates_.take(due - std::exchange(updates_made_, due)));
    const store::Plan plan = planner.plan(broadcaster_.largest_report());
    const Commit commit{.version = store_.version() + 1,
                        .time = FeedTime(now().time_since_epoch()),
                        .schema_version = store_.schema().version,
                        .changes = report_codec::encode_report(store_.schema(), plan.changes, plan.previous)};
    change_bytes_ += commit.changes.size();
    refused_ = !commit.changes.empty() && commit.changes.size() > broadcaster_.report_room();
    Changes changes;
    report_codec::decode_report(store_.schema(), commit.changes, changes);
    broadcaster_.committed(commit, changes, store_.apply(changes), now());
  }

  store::Store store_;
  double rate_;
  UpdateSource updates_;
  broadcast::Broadcaster broadcaster_;
  Duration elapsed_{};
  Duration next_commit_{};
  std::size_t updates_made_ = 0;
  std::size_t change_bytes_ = 0;
  bool refused_ = false;
};

/// Updates fill the hot disk only after a minute or so. These keys stand for the records that they would
/// bring.
std::vector<std::string> scattered_keys(const store::Store& store, std::size_t most) {
  std::vector<std::string> keys;
  const std::size_t slots = record_id(store.page_count(), 0);
  for (std::size_t id = 0; id < slots && most > 0; id += slots / (2 * most) + 1) {
    if (const Row row = store.row(static_cast<RecordId>(id)); !row.empty())
      keys.push_back(std::get<std::string>(row[kKeyField]));
  }
  return keys;
}

/// Repair and the blocks in flight take more of a larger cache, so the broadcaster is asked about each try.
std::size_t cache_to_fit(Rehearsal& rehearsal, broadcast::AirSettings settings) {
  for (;;) {
    const broadcast::AirStatus air = rehearsal.broadcaster().status();
    const double lacking = kSpareShare * static_cast<double>(air.market_bytes()) - air.outlook.headroom;
    if (lacking <= 0 || rehearsal.overloaded()) return settings.terminal_cache_bytes;
    settings.terminal_cache_bytes +=
        static_cast<std::size_t>(std::ceil(lacking / kCacheStepBytes) * kCacheStepBytes);
    rehearsal.broadcaster().change_settings(settings);
    rehearsal.run(kReplanning);
  }
}

}  // namespace

Forecast forecast(store::Store store, broadcast::AirSettings settings, const Traffic& traffic) {
  const std::size_t records = store.record_count();
  if (traffic.updates_per_second > 0) settings.popular_keys = scattered_keys(store, settings.hot_records);
  Rehearsal rehearsal(std::move(store), settings, traffic);
  rehearsal.run(traffic.updates_per_second > 0 ? kBusyRehearsal : kQuietRehearsal);
  const broadcast::AirStatus air = rehearsal.broadcaster().status();
  Duration turn{};
  for (const wire::DiskPlan& disk : air.disks) turn = std::max(turn, disk.period);
  return {.records = records,
          .rate_bits_per_second = settings.rate_bits_per_second,
          .cache_bytes = settings.terminal_cache_bytes,
          .updates_per_second = traffic.updates_per_second,
          .sampled = traffic.sample.size() > 0,
          .market_bytes = air.market_bytes(),
          .change_bits_per_second = 8 * rehearsal.change_rate(),
          .overloaded = rehearsal.overloaded(),
          .cycle = broadcast::announced_cycle(turn),
          .outlook = air.outlook,
          .cache_to_fit = cache_to_fit(rehearsal, settings)};
}

}  // namespace kestrel::sizing
