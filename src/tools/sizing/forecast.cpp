#include "tools/sizing/forecast.h"

#include <cmath>

#include "format/report_codec/section_codec.h"
#include "server/broadcast/loss_limit.h"
#include "server/store/planner.h"
#include "tools/importer/row_lots.h"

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
/// The air that reports take under other settings has been metered by then.
constexpr Duration kMetering = 4s;
constexpr std::array kWeathers{WeatherForecast{0.01, broadcast::kUsualBurst},
                               WeatherForecast{0.1, broadcast::kUsualBurst}, WeatherForecast{0.01, 200ms},
                               WeatherForecast{0.2, broadcast::kUsualBurst}};

Duration planned_cycle(const broadcast::AirStatus& air) {
  Duration turn{};
  for (const wire::DiskPlan& disk : air.disks) turn = std::max(turn, disk.period);
  return broadcast::announced_cycle(turn);
}

/// Runs a real broadcaster in simulated time, and throws its packets away.
class Rehearsal {
 public:
  Rehearsal(store::ChannelStores store, const broadcast::AirSettings& settings, const Traffic& traffic)
      : store_(std::move(store)),
        rate_(traffic.updates_per_second),
        updates_(traffic, store_),
        multiplex_(kFeed, 1, wire::certify(wire::random_seed(), kFeed, wire::random_seed(), 1), settings,
                   store_, [this](std::function<void()> job) { jobs_.push_back(std::move(job)); },
                   {.for_each = importer::on_all_cores()}) {
    for (const ChannelIndex channel : store_.channels())
      multiplex_.take_over(channel, 1, store_.version(), now());
  }

  /// Stops early at a version that a server would have refused.
  void run(Duration span) {
    std::vector<Bytes> datagrams;
    for (const Duration end = elapsed_ + span; elapsed_ < end && !refused_; datagrams.clear()) {
      elapsed_ += kStep;
      if (elapsed_ >= next_commit_) commit();
      multiplex_.poll(now(), datagrams);
      importer::on_all_cores()(jobs_.size(), [this](std::size_t job) { jobs_[job](); });
      jobs_.clear();
      for (const Bytes& datagram : datagrams)
        air_bytes_.at(wire::channel_of(datagram).value()) += wire::air_bytes(datagram);
    }
  }

  broadcast::Multiplex& multiplex() { return multiplex_; }
  [[nodiscard]] bool overloaded() const {
    return refused_ || multiplex_.status(store_.channels()).backlog > kGrowingBacklog;
  }
  [[nodiscard]] ChannelForecast of_channel(ChannelIndex channel) const {
    const broadcast::AirStatus air = multiplex_[channel].status();
    return {.name = std::string(store_.schema().channels.name(channel)),
            .records = store_[channel].record_count(),
            .market_bytes = air.market_bytes(),
            .change_bits_per_second = 8 * static_cast<double>(change_bytes_[channel]) / seconds(next_commit_),
            .air_bits_per_second = 8 * static_cast<double>(air_bytes_[channel]) / seconds(elapsed_),
            .cycle = planned_cycle(air)};
  }

 private:
  [[nodiscard]] Instant now() const { return Instant(1h + elapsed_); }

  void commit() {
    next_commit_ += multiplex_.report_intervals().first;
    const auto due = static_cast<std::size_t>(rate_ * seconds(next_commit_));
    store::Planner planner(store_);
    planner.add(updates_.take(due - std::exchange(updates_made_, due)));
    const broadcast::LinkRoom room = multiplex_.room();
    std::vector<Commit> commits;
    std::size_t bytes = 0;
    for (const ChannelIndex channel : store_.channels()) {
      const store::Plan plan =
          planner.plan(std::min(room.link.largest, room.channels[channel].largest), channel);
      commits.push_back({.version = store_.version() + 1,
                         .time = FeedTime(now().time_since_epoch()),
                         .schema_version = store_.schema().version,
                         .changes = report_codec::encode_report(store_.schema(), plan.changes, plan.previous,
                                                                nullptr, room.forms[channel])});
      const std::size_t own = commits.back().changes.size();
      change_bytes_[channel] += own;
      bytes += own;
      refused_ = refused_ || own > room.channels[channel].room || bytes > room.link.room;
    }
    for (const ChannelIndex channel : store_.channels()) {
      Changes changes;
      report_codec::decode_report(store_.schema(), commits[channel].changes, changes);
      multiplex_.committed(channel, commits[channel], changes, store_.apply(channel, changes), now());
    }
  }

  store::ChannelStores store_;
  double rate_;
  UpdateSource updates_;
  std::vector<std::function<void()>> jobs_;  ///< Those of the present step.
  broadcast::Multiplex multiplex_;
  Duration elapsed_{};
  Duration next_commit_{};
  std::size_t updates_made_ = 0;
  ByChannel<std::size_t> change_bytes_{};
  ByChannel<std::size_t> air_bytes_{};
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
    const broadcast::AirStatus air = rehearsal.multiplex().status(rehearsal.multiplex().channels());
    const double lacking = kSpareShare * static_cast<double>(air.market_bytes()) - air.outlook.headroom;
    if (lacking <= 0 || rehearsal.overloaded()) return settings.terminal_cache_bytes;
    settings.terminal_cache_bytes +=
        static_cast<std::size_t>(std::ceil(lacking / kCacheStepBytes) * kCacheStepBytes);
    rehearsal.multiplex().change_settings(settings);
    rehearsal.run(kReplanning);
  }
}

/// Has the broadcaster plan for that kind of terminal alone, and gives what it can expect.
broadcast::Outlook outlook_of(Rehearsal& rehearsal, broadcast::AirSettings settings,
                              const broadcast::TerminalKind& kind) {
  broadcast::Multiplex& multiplex = rehearsal.multiplex();
  if (!std::exchange(settings.terminal_kinds, {kind}).empty()) {
    settings.terminal_cache_bytes = kind.cache_bytes;
    multiplex.change_settings(settings);
    rehearsal.run(kReplanning);
  }
  return multiplex.status(broadcast::channels_of(kind, multiplex.stores().schema().channels)).outlook;
}

std::optional<ValuationExcess> first_excess(const broadcast::Multiplex& multiplex,
                                            const broadcast::AirSettings& settings) {
  const ChannelTable& table = multiplex.stores().schema().channels;
  for (const broadcast::TerminalKind& kind : broadcast::terminal_kinds(settings, table)) {
    const ChannelSet heard = broadcast::channels_of(kind, table);
    std::vector<wire::DiskPlan> disks;
    for (const ChannelIndex channel : heard)
      std::ranges::copy(multiplex[channel].status().disks, std::back_inserter(disks));
    if (auto excess = valuation_excess(multiplex.stores(), heard, disks, kind.cache_bytes)) return excess;
  }
  return std::nullopt;
}

/// Leaves out those whose parity the link has no room for.
std::vector<WeatherForecast> weather_forecasts(Rehearsal& rehearsal, broadcast::AirSettings settings) {
  std::vector<WeatherForecast> forecasts;
  for (WeatherForecast weather : kWeathers) {
    settings.design_loss = weather.design_loss;
    settings.design_burst = weather.design_burst;
    if (broadcast::bearable_loss(settings) < settings.design_loss) continue;
    rehearsal.multiplex().change_settings(settings);
    rehearsal.run(kMetering);
    if (rehearsal.overloaded()) break;
    weather.outlook = rehearsal.multiplex().status(rehearsal.multiplex().channels()).outlook;
    forecasts.push_back(weather);
  }
  return forecasts;
}

}  // namespace

Forecast forecast(store::ChannelStores store, broadcast::AirSettings settings, const Traffic& traffic,
                  Detail detail) {
  const std::size_t records = store.record_count();
  const ChannelSet channels = store.channels();
  for (const ChannelIndex channel : traffic.updates_per_second > 0 ? channels : ChannelSet()) {
    const std::size_t hot = settings.hot_records * store[channel].record_count() / records;
    std::ranges::move(scattered_keys(store[channel], hot), std::back_inserter(settings.popular_keys));
  }
  Rehearsal rehearsal(std::move(store), settings, traffic);
  rehearsal.run(traffic.updates_per_second > 0 ? kBusyRehearsal : kQuietRehearsal);
  const broadcast::AirStatus air = rehearsal.multiplex().status(channels);
  Forecast all{.records = records,
               .rate_bits_per_second = settings.rate_bits_per_second,
               .cache_bytes = settings.terminal_cache_bytes,
               .updates_per_second = traffic.updates_per_second,
               .sampled = traffic.sample.size() > 0,
               .market_bytes = air.market_bytes(),
               .overloaded = rehearsal.overloaded(),
               .cycle = planned_cycle(air)};
  all.valuation_excess = first_excess(rehearsal.multiplex(), settings);
  for (const ChannelIndex channel : channels) {
    const ChannelForecast own = rehearsal.of_channel(channel);
    all.change_bits_per_second += own.change_bits_per_second;
    if (channels.size() > 1) all.channels.push_back(own);
  }
  for (const broadcast::TerminalKind& kind : settings.terminal_kinds)
    all.terminals.push_back({kind.channels, kind.cache_bytes, outlook_of(rehearsal, settings, kind)});
  if (detail == Detail::kTwoLines && !all.terminals.empty()) return all;
  all.outlook = outlook_of(rehearsal, settings, {.cache_bytes = settings.terminal_cache_bytes});
  settings.terminal_kinds.clear();
  if (detail != Detail::kFull) return all;
  all.cache_to_fit = cache_to_fit(rehearsal, settings);
  if (all.outlook.headroom < 0) all.weathers = weather_forecasts(rehearsal, settings);
  return all;
}

}  // namespace kestrel::sizing
