#include "server/broadcast/schedule.h"

#include <numeric>

#include "server/broadcast/bulk_channel.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowPeriod = 2s;
constexpr PageNumber kPagesInWindow = 4096;
/// How much air is being coded at any time.
constexpr Duration kCodingLead = 60ms;
/// A use that is further behind than this does not try to catch up.
constexpr Duration kMostLag = 1s;

// The most that each may take: of the link for a model, and of the free air for the rest.
constexpr double kModelSeconds = 0.014;
constexpr double kModelsShare = 0.03;
constexpr double kWindowsShare = 0.015;
/// When reports leave little, the hot disk and the history may take this many times their shares of that.
constexpr double kSharesUnderPressure = 1.6;

}  // namespace

void Schedule::committed(const Layout& layout, const Changes& changes, const Replaced& replaced, Instant now,
                         const ForEach& for_each) {
  const std::array<std::function<void()>, 3> accounts{
      [&] { history_.committed(store_.schema(), layout, store_.version(), changes, replaced, now); },
      [&] { disks_.committed(layout, changes, now); }, [&] { hot_.committed(changes); }};
  share_out(for_each, changes.edits.size() / kUsualEditsInRecord, accounts.size(),
            [&](std::size_t index) { accounts[index](); });
}

void Schedule::overheard(const wire::Frame& frame, std::size_t frame_bytes, Instant now) {
  disks_.overheard(frame, frame_bytes, now);
  if (const auto* model = std::get_if<wire::ModelFrame>(&frame)) models_.adopt(*model);
}

void Schedule::start(Instant now) {
  for (Account& use : uses_) use.due = now;
}

void Schedule::interrupted(Instant since) {
  coding_.clear();
  frames_.clear();
  disks_.retract_since(since - 2 * kCodingLead);
  history_.retract_since(since - 2 * kCodingLead);
}

Bookmark Schedule::bookmark(Instant now, Instant unsure_from) const {
  return disks_.bookmark(now, unsure_from - 2 * kCodingLead);
}

double Schedule::room_for_pages(const AirSettings& settings, const AirBudget& budget) const {
  double models = 0;
  for (std::size_t group = 0; group < models_.count(); ++group)
    models += static_cast<double>(models_.of(static_cast<GroupIndex>(group)).codec.memory_bytes());
  const auto cache = static_cast<double>(settings.terminal_cache_bytes);
  return cache - models - budget.reception_bytes -
         static_cast<double>(watch_allowance(settings.terminal_cache_bytes));
}

void Schedule::replan(Instant now, const AirSettings& settings, const AirBudget& budget, bool sending) {
  for (Account& use : uses_) use.meter.settle(now - planned_);
  const std::vector<double> bytes = disks_.bytes();
  const auto model_bytes =
      static_cast<std::size_t>(std::clamp(budget.whole * kModelSeconds, 2048.0, 60'000.0));
  if (models_.maintain(now, sending, bytes, model_bytes)) uses_[kModels].due = now - kMostLag;

  const auto share_of_air = [&](double share) {
    return share * std::min(budget.whole, budget.free * kSharesUnderPressure);
  };
  free_air_ = budget.free;
  history_air_ = share_of_air(settings.history_share);
  history_.replan(now, oldest_snapshot(disks_.cycle()), history_air_, disks_.disks(), sending);
  hot_.replan(now, settings, std::max(1.0, share_of_air(settings.hot_share)),
              std::reduce(bytes.begin(), bytes.end()), disks_.cycle());

  const auto used = [&](Use use) { return uses_[use].meter.per_second(); };
  const double others =
      used(kModels) + used(kWindows) + hot_.rate() + (sending ? used(kHistory) : history_air_);
  page_budget_ = std::max(0.0, room_for_pages(settings, budget));
  disks_.replan(
      now, settings,
      {std::max(budget.free - others, budget.free / 2), page_budget_, budget.change_rate, budget.ring},
      sending);

  for (const Section section : kSections)
    page_budget_ += budget.change_rate[section] * budget.ring[section] * (1 - window_share());

  model_period_ = std::min(settings.hot_period, disks_.cycle() / 5);
  planned_ = now;
}

void Schedule::ready(Use use, Bytes frame) {
  uses_[use].meter.add(frame.size());
  uses_[use].bytes += frame.size();
  frames_.push_back(std::move(frame));
}

void Schedule::give_out(Use use, FrameWork work) {
  coding_.push_back({use, work.expected_bytes, {executor_, std::move(work.code)}});
}

void Schedule::work_ahead(Instant now, std::size_t target_bytes) {
  double ahead = 0;
  for (const Queued& queued : coding_) ahead += queued.expected_bytes;
  while (frames_.empty() && ahead < free_air_ * seconds(kCodingLead)) {
    auto* const next = std::ranges::min_element(uses_.begin(), &uses_[kPages], {}, &Account::due);
    const std::size_t given = coding_.size();
    if (next->due <= now) {
      next->due = std::max(next->due, now - kMostLag) +
                  serve(static_cast<Use>(next - uses_.begin()), now, target_bytes);
    } else if (std::optional<FrameWork> work = disks_.next(now, target_bytes)) {
      give_out(kPages, std::move(*work));
    } else {
      return;
    }
    if (coding_.size() > given) ahead += std::max(coding_.back().expected_bytes, 1.0);
  }
}

bool Schedule::next_frame(Instant now, std::size_t target_bytes, Bytes& frame) {
  if (models_.count() == 0) return false;
  if (frames_.empty()) work_ahead(now, target_bytes);
  for (; frames_.empty() && !coding_.empty() && coding_.front().frames.done(); coding_.pop_front()) {
    Queued& queued = coding_.front();
    double bytes = 0;
    for (Bytes& coded : queued.frames.take()) {
      if (queued.use == kPages) disks_.coded(coded);
      bytes += static_cast<double>(coded.size());
      ready(queued.use, std::move(coded));
    }
    if (queued.use == kHot) hot_.coded(queued.expected_bytes, bytes);
  }
  if (frames_.empty()) return false;
  frame = std::move(frames_.front());
  frames_.pop_front();
  return true;
}

Duration Schedule::serve(Use use, Instant now, std::size_t target_bytes) {
  switch (use) {
    case kModels:
      return write_models();
    case kHot:
      return write_hot_records(target_bytes);
    case kWindows:
      return write_window();
    default:
      return write_history(now, target_bytes);
  }
}

Duration Schedule::write_models() {
  double bytes = 0;
  for (std::size_t index = 0; index < models_.count(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    Bytes frame;
    wire::write_frame(frame, wire::ModelFrame{group, models_.of(group).bytes});
    bytes += static_cast<double>(frame.size());
    ready(kModels, std::move(frame));
  }
  return std::max(model_period_, from_seconds(bytes / (free_air_ * kModelsShare)));
}

Duration Schedule::write_hot_records(std::size_t target_bytes) {
  if (!hot_.period()) return 250ms;
  give_out(kHot, hot_.next(target_bytes));
  return from_seconds(coding_.back().expected_bytes / hot_.rate());
}

Duration Schedule::write_window() {
  const std::size_t runs = store_.page_count() / kPagesInWindow + 1;
  const std::size_t count = runs * models_.count();
  window_cursor_ = (window_cursor_ + 1) % count;
  const auto first = static_cast<PageNumber>(window_cursor_ % runs * kPagesInWindow);
  ready(kWindows, broadcast::write_window(store_, static_cast<GroupIndex>(window_cursor_ / runs), first,
                                          std::min(first + kPagesInWindow, store_.page_count())));
  return std::max<Duration>(kWindowPeriod / count, from_seconds(static_cast<double>(frames_.back().size()) /
                                                                (free_air_ * kWindowsShare)));
}

Duration Schedule::write_history(Instant now, std::size_t target_bytes) {
  std::optional<Bytes> frame = history_air_ > 0 ? history_.next(now, target_bytes) : std::nullopt;
  if (!frame) return 50ms;
  ready(kHistory, std::move(*frame));
  return from_seconds(static_cast<double>(frames_.back().size()) / history_air_);
}

void Schedule::describe(wire::BeaconFrame& beacon) const {
  beacon.cycle = disks_.cycle();
  beacon.page_budget = static_cast<std::uint64_t>(page_budget_);
  beacon.cache_order = disks_.cache_order();
  beacon.disks = disks_.disks();
  if (const std::optional<Duration> period = hot_.period())
    beacon.disks.push_back({.kind = wire::DiskPlan::Kind::kHotRecords, .period = *period});
  beacon.history = history_.plans();
}

}  // namespace kestrel::broadcast
