#include "server/broadcast/hot_disk.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kChoiceInterval = 30s;
constexpr std::size_t kMostRowsInFrame = 128;
/// Prices take up to this share of the hot disk's air, and air no more often than this. Beyond the cache,
/// every first read waits for the air that they take.
constexpr double kPricesShare = 1.0 / 3;
constexpr Duration kShortestPricePeriod = 1s;
constexpr Duration kShortestPricePeriodBeyondCache = 2s;
/// Whole records take only this share, unless they would then take over so many of the periods of the
/// settings.
constexpr double kUsualWholeShare = 0.25;
constexpr double kMostWholePeriods = 3.7;

}  // namespace

void HotDisk::replan(Instant now, const AirSettings& settings, double air, double market_bytes,
                     double price_bytes, Duration cycle, double pace) {
  cycle = from_seconds(seconds(cycle) * pace);
  // Scattered records code less tightly than a page of neighbours.
  for (const auto& [round, bytes] : {std::pair(&whole_, market_bytes), std::pair(&prices_, price_bytes)}) {
    if (round->measured == 0)
      round->record_bytes = std::max(1.0, 1.5 * bytes / static_cast<double>(store_.record_count() + 1));
  }
  const bool airs_prices = 3 * prices_.record_bytes < 2 * whole_.record_bytes;
  const double whole_air = airs_prices ? air * (1 - kPricesShare) : air;
  const bool modelled = models_.count() == store_.schema().groups.size();
  // It carries fewer records rather than take more than a few of its usual periods, or much of a cycle.
  const Duration longest =
      std::max(settings.hot_period,
               std::min(from_seconds(seconds(settings.hot_period) * kMostWholePeriods), cycle / 3));
  const std::size_t room = std::min(
      settings.hot_records,
      static_cast<std::size_t>(whole_air * seconds(std::max(longest, cycle / 6)) / whole_.record_bytes));
  // Records shrink once a group's rough first model has been replaced.
  const bool has_more_room = room > room_ + room_ / 16 || (room == settings.hot_records && room > room_);
  const bool guess_was_high = has_more_room && chosen_by_guess_ && whole_.measured > 0;
  if (modelled &&
      (guess_was_high || now - chosen_ > (hot_.ids().empty() || has_more_room ? 2s : kChoiceInterval))) {
    chosen_by_guess_ = whole_.measured == 0;
    hot_.choose(store_, settings.popular_keys, room_ = room);
    chosen_ = now;
  }
  const auto time_for = [this](const Round& round, double rate) {
    return from_seconds(static_cast<double>(hot_.ids().size()) * round.record_bytes / rate);
  };
  const Duration usual =
      airs_prices ? std::min(time_for(whole_, air * kUsualWholeShare), longest) : Duration();
  const Duration period = std::max({settings.hot_period, usual, time_for(whole_, whole_air)});
  const bool fits = market_bytes < static_cast<double>(settings.terminal_cache_bytes);
  const Duration price_period = std::max(fits ? kShortestPricePeriod : kShortestPricePeriodBeyondCache,
                                         time_for(prices_, air * kPricesShare));
  const bool airs = modelled && !hot_.ids().empty() && period * 3 / 2 < cycle;
  whole_.period = airs ? std::optional(period) : std::nullopt;
  prices_.period =
      airs && airs_prices && price_period * 3 / 2 < period ? std::optional(price_period) : std::nullopt;
  for (Round* round : {&whole_, &prices_}) {
    if (round->period) round->period = from_seconds(seconds(*round->period) / pace);
  }
}

double HotDisk::rate() const {
  double rate = 0;
  for (const Round* round : {&whole_, &prices_}) {
    if (round->period)
      rate += static_cast<double>(hot_.ids().size()) * round->record_bytes / seconds(*round->period);
  }
  return rate;
}

FrameWork HotDisk::next(std::size_t target_bytes) {
  const bool of_prices = prices_.period && prices_ahead_ <= 0;
  Round& round = this->*coding_.emplace_back(of_prices ? &HotDisk::prices_ : &HotDisk::whole_);
  const std::vector<RecordId>& hot = hot_.ids();
  if (round.cursor >= hot.size()) round.cursor = 0;
  const auto wanted = static_cast<std::size_t>(static_cast<double>(target_bytes) / round.record_bytes);
  const std::span ids = std::span(hot).subspan(
      round.cursor, std::min(std::clamp<std::size_t>(wanted, 1, of_prices ? kSlotsPerPage : kMostRowsInFrame),
                             hot.size() - round.cursor));
  round.cursor += ids.size();
  const double taken =
      seconds(round.period.value()) * static_cast<double>(ids.size()) / static_cast<double>(hot.size());
  prices_ahead_ = prices_.period ? prices_ahead_ + (of_prices ? taken : -taken) : 0;
  std::vector<GroupCoder> coders;
  for (std::size_t group = 0; group < models_.count() && (!of_prices || group <= kFirstGroup); ++group)
    coders.emplace_back(store_, models_, static_cast<GroupIndex>(group));
  return {[rows = RowChoice(store_, {ids.begin(), ids.end()}), coders] { return write_rows(rows, coders); },
          static_cast<double>(ids.size()) * round.record_bytes};
}

void HotDisk::coded(double expected_bytes, double bytes) {
  Round& round = this->*coding_.front();
  coding_.pop_front();
  const double weight = std::max(0.02, 1 / static_cast<double>(++round.measured));
  round.record_bytes = std::max(1.0, round.record_bytes * (1 + (bytes / expected_bytes - 1) * weight));
}

}  // namespace kestrel::broadcast
