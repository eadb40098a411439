#include "server/broadcast/schedule.h"

#include <numeric>

#include "server/broadcast/bulk_channel.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

// With interleaving and a beacon's interval, a cold terminal has the hot records within five seconds.
constexpr Duration kHotPeriod = 3750ms;
constexpr Duration kHotChoiceInterval = 30s;
constexpr std::size_t kHotRowsInFrame = 128;
constexpr Duration kWindowPeriod = 2s;
constexpr PageNumber kPagesInWindow = 4096;

// A use that is further behind than this does not try to catch up.
constexpr Duration kMostLag = 1s;

// The most that each may take: of the link for the first two, and of the free air for the rest.
constexpr double kHotShare = 0.05;
constexpr double kModelSeconds = 0.008;
constexpr double kModelsShare = 0.03;
constexpr double kWindowsShare = 0.015;
constexpr double kHistoryShareUnderPressure = 0.08;

}  // namespace

void Schedule::committed(const Commit& commit, const Changes& changes, const Replaced& replaced, Instant now,
                         const ForEach& for_each) {
  if (layout_.field_count() != store_.schema().fields.size()) layout_ = Layout(store_.schema());
  // The longest come first.
  const std::array<std::function<void()>, 4> accounts{
      [&] { disks_.forecast_changes(changes); }, [&] { history_.committed(commit, changes, replaced); },
      [&] { disks_.count_rewrites(layout_, changes, now); }, [&] { hot_.count_changes(changes); }};
  share_out(for_each, changes.edits.size() / kUsualEditsInRecord, accounts.size(),
            [&](std::size_t index) { accounts[index](); });
}

void Schedule::overheard(const wire::Frame& frame, Instant now) {
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) disks_.overheard(*page);
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) disks_.overheard(*rows, now);
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) disks_.overheard(*beacon);
  if (const auto* model = std::get_if<wire::ModelFrame>(&frame)) models_.adopt(*model);
}

void Schedule::start(Instant now) {
  frames_.clear();
  for (Account& use : uses_) use.due = now;
}

double Schedule::room_for_pages(const AirSettings& settings, const AirBudget& budget) const {
  double models = 0;
  for (std::size_t group = 0; group < models_.count(); ++group) {
    models += static_cast<double>(models_.of(static_cast<GroupIndex>(group)).codec.memory_bytes());
  }
  // Open blocks are a little over half full on average. The one that completes is there twice.
  const double in_flight = budget.whole * seconds(kInterleaveSpan);
  const double blocks =
      0.6 * in_flight +
      1.7 * std::min(in_flight, static_cast<double>(wire::kMaxBlockPackets * settings.max_packet_bytes));
  const double recent = disks_.forecast().recent_bytes(settings.terminal_cache_bytes);
  const auto reads = static_cast<double>(page_logs::read_allowance(settings.terminal_cache_bytes));
  return static_cast<double>(settings.terminal_cache_bytes) - models - blocks - recent - budget.waiting -
         reads;
}

void Schedule::plan_hot_records(Instant now, const AirSettings& settings, double air, double disk_air) {
  // Scattered records code less tightly than a page of neighbours.
  const double guess = 1.5 * disks_.forecast().total_bytes() / static_cast<double>(store_.record_count() + 1);
  const double record_bytes = std::max(1.0, hot_record_bytes_ > 0 ? hot_record_bytes_ : guess);
  if (models_.count() > 0 &&
      (hot_.ids().empty() ? now - hot_chosen_ > 5s : now - hot_chosen_ > kHotChoiceInterval)) {
    const auto affordable = static_cast<std::size_t>(air * kHotShare * seconds(kHotPeriod) / record_bytes);
    hot_.choose(store_, settings.popular_keys, std::min(settings.hot_records, affordable));
    hot_chosen_ = now;
  }
  const double hot_air = static_cast<double>(hot_.ids().size()) * record_bytes / seconds(kHotPeriod);
  hot_on_air_ = disks_.cycle(now) > kMinCycle && meets_targets(disks_.forecast().loads(), disk_air - hot_air);
}

void Schedule::replan(Instant now, const AirSettings& settings, const AirBudget& budget, bool sending) {
  for (Account& use : uses_) use.meter.settle(now - planned_);
  // Snapshots live for two cycles, so a cycle that fell at once would abort them.
  cycle_ = std::max(disks_.cycle(now), std::min(cycle_, kMaxSnapshotAge / 2) - (now - planned_) / 2);
  planned_ = now;
  const auto model_bytes =
      static_cast<std::size_t>(std::clamp(budget.whole * kModelSeconds, 2048.0, 60'000.0));
  if (models_.maintain(now, sending, model_bytes)) uses_[kModels].due = now - kMostLag;

  free_air_ = budget.free;
  history_air_ =
      std::max(1.0, std::min(budget.whole * settings.history_share,
                             budget.free * std::max(kHistoryShareUnderPressure, settings.history_share)));
  history_.adapt(cycle_, history_air_, budget.changes);
  disks_.assign(now, room_for_pages(settings, budget), static_cast<double>(settings.terminal_cache_bytes));

  const auto used = [&](Use use) { return uses_[use].meter.per_second(); };
  const double disk_air = budget.free - used(kModels) - used(kWindows) - history_air_;
  plan_hot_records(now, settings, budget.whole, disk_air);
  disks_.set_air(std::max(disk_air - used(kHot), budget.free / 2));
}

bool Schedule::next_frame(Instant now, std::size_t target_bytes, Bytes& frame) {
  // On a slow link, the frames of one step can take many seconds to leave.
  if (!frames_.empty()) PageWriter(store_, models_).refresh_first(frames_);
  while (frames_.empty()) {
    auto* next = std::ranges::min_element(uses_, {}, &Account::due);
    const bool spare_air = next->due > now;
    if (models_.count() == 0 || (spare_air && unkept_rested_ > now)) return false;
    if (spare_air) next = &uses_[kUnkept];
    const Duration pause = serve(static_cast<Use>(next - uses_.begin()), now, target_bytes);
    if (spare_air) {
      // Far above its planned rate, the unkept disk is a few pages that need not go round for ever.
      unkept_rested_ = std::max(unkept_rested_, now - kMostLag) + pause / 4;
    } else {
      // It is owed half its planned rate, so that it still turns when a slow sender leaves nothing spare.
      next->due = std::max(next->due, now - kMostLag) + (next == &uses_[kUnkept] ? 2 * pause : pause);
    }
    for (const Bytes& queued : frames_) {
      next->meter.add(queued.size());
      next->bytes += queued.size();
    }
  }
  frame = std::move(frames_.front());
  frames_.pop_front();
  return true;
}

Duration Schedule::serve(Use use, Instant now, std::size_t target_bytes) {
  switch (use) {
    case kModels:
      return write_models();
    case kHot:
      return write_hot_records();
    case kWindows:
      return write_window();
    case kHistory:
      return write_history(target_bytes);
    case kKept:
      return disks_.step_kept(frames_);
    default:
      if (disks_.write_unpaged(now, target_bytes, frames_))
        return from_seconds(static_cast<double>(frames_.back().size()) / free_air_);
      return disks_.step_unkept(frames_);
  }
}

Duration Schedule::write_models() {
  double bytes = 0;
  for (std::size_t index = 0; index < models_.count(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    wire::write_frame(frames_.emplace_back(), wire::ModelFrame{group, models_.of(group).bytes});
    bytes += static_cast<double>(frames_.back().size());
  }
  return std::max(cycle_ > kMinCycle ? kHotPeriod : Duration(1s),
                  from_seconds(bytes / (free_air_ * kModelsShare)));
}

Duration Schedule::write_hot_records() {
  const std::vector<RecordId>& hot = hot_.ids();
  if (!hot_on_air_ || hot.empty() || models_.count() < store_.schema().groups.size()) return 250ms;
  if (hot_cursor_ >= hot.size()) hot_cursor_ = 0;
  const auto chosen =
      std::span(hot).subspan(hot_cursor_, std::min(kHotRowsInFrame, hot.size() - hot_cursor_));
  hot_cursor_ += chosen.size();
  std::vector<RecordId> ids;
  std::ranges::copy_if(chosen, std::back_inserter(ids), [&](RecordId id) {
    return page_of(id) < store_.page_count() && store_.page(page_of(id));
  });
  PageWriter(store_, models_).write_rows(ids, Layout(store_.schema()).all_groups(), frames_);

  double bytes = 0;
  for (const Bytes& frame : frames_) bytes += static_cast<double>(frame.size());
  bytes /= static_cast<double>(chosen.size());
  hot_record_bytes_ += (bytes - hot_record_bytes_) * (hot_record_bytes_ > 0 ? 0.02 : 1);
  return kHotPeriod * chosen.size() / hot.size();
}

Duration Schedule::write_window() {
  const std::size_t runs = store_.page_count() / kPagesInWindow + 1;
  const std::size_t count = runs * models_.count();
  window_cursor_ = (window_cursor_ + 1) % count;
  const auto first = static_cast<PageNumber>(window_cursor_ % runs * kPagesInWindow);
  PageWriter(store_, models_)
      .write_window(static_cast<GroupIndex>(window_cursor_ / runs), first,
                    std::min(first + kPagesInWindow, store_.page_count()), frames_);
  return std::max<Duration>(kWindowPeriod / count, from_seconds(static_cast<double>(frames_.back().size()) /
                                                                (free_air_ * kWindowsShare)));
}

Duration Schedule::write_history(std::size_t target_bytes) {
  Bytes frame;
  if (!history_.write_next(store_, target_bytes, frame)) return 100ms;
  // Even a frame with nothing in it takes work to write.
  const Duration pause =
      std::max<Duration>(from_seconds(static_cast<double>(frame.size()) / history_air_), 5ms);
  frames_.push_back(std::move(frame));
  return pause;
}

void Schedule::describe(Instant now, wire::BeaconFrame& beacon) const {
  beacon.cycle = std::max(cycle_, disks_.cycle(now));
  beacon.keep_order = disks_.forecast().keep_order();
  beacon.disks = disks_.plan(now);
  if (hot_on_air_ && !hot_.ids().empty())
    beacon.disks.push_back({.kind = wire::DiskPlan::Kind::kHotRecords, .period = kHotPeriod});
  beacon.marks = history_.marks();
}

}  // namespace kestrel::broadcast
