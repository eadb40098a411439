#include "server/broadcast/schedule.h"

#include <numeric>

#include "base/record/drop_mark.h"
#include "server/broadcast/bulk_streams.h"
#include "server/broadcast/words_frames.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowPeriod = 2s;
constexpr PageNumber kPagesInWindow = 4096;
/// Of the most that models may take.
constexpr double kCheapModelsShare = 0.1;
/// How much air is being coded at any time, on a link of up to kRateForShortJobs.
constexpr Duration kCodingLead = 60ms;
/// A faster one is short of processor time, and a page takes a quarter as much when many are coded together.
/// So its jobs and its lead grow with its rate, up to so many times.
constexpr double kRateForShortJobs = 50e6;
constexpr double kMostJobScale = 8;
/// A use that is further behind than this does not try to catch up.
constexpr Duration kMostLag = 1s;

/// Judged by the first few values of each of its fields.
bool links_come_first(const store::Store& store) {
  constexpr int kSampledLinks = 9;
  constexpr PageNumber kSearchedPages = 8;
  return std::ranges::all_of(store.schema().groups[kFirstGroup], [&](FieldIndex field) {
    if (store.schema().fields[field].type != FieldType::kText)
      return store.schema().fields[field].name == kDropMarkName;
    int texts = 0;
    int keys = 0;
    for (PageNumber number = 0; number < std::min(store.page_count(), kSearchedPages); ++number) {
      const store::Page* page = store.peek(number);
      for (std::size_t slot = 0; page != nullptr && slot < page->slot_count() && texts < kSampledLinks;
           ++slot) {
        const std::string_view text = page->value(slot, field).text();
        texts += text.empty() ? 0 : 1;
        keys += !text.empty() && store.find(text) ? 1 : 0;
      }
    }
    return 2 * keys > texts;
  });
}

}  // namespace

void Schedule::committed(const Layout& layout, const FlatChanges& changes,
                         const BySection<std::size_t>& report_bytes, Instant now, const ForEach& for_each) {
  for (const Section section : kSections) recent_reports_[section].add(report_bytes[section]);
  const std::array<std::function<void()>, 3> accounts{
      [&] { history_.committed(store_.schema(), layout, store_.version(), changes, report_bytes, now); },
      [&] { disks_.committed(layout, changes); }, [&] { hot_.committed(changes); }};
  share_out(for_each, changes.cell_count() / kUsualEditsInRecord, accounts.size(),
            [&](std::size_t index) { accounts[index](); });
}

void Schedule::overheard(const wire::Frame& frame, std::size_t frame_bytes) {
  disks_.overheard(frame, frame_bytes);
  if (const auto* model = std::get_if<wire::ModelFrame>(&frame)) models_.adopt(*model);
}

void Schedule::start(const Bookmark& bookmark, Instant now) {
  for (Account& use : uses_) use.due = now;
  disks_.start(bookmark, now);
  history_.resume_after(bookmark.old_values);
}

Instant Schedule::picked_by(Instant time) const {
  // A burst of reports leaves the pages less air, so a long lead may take several times as long to leave.
  const Duration lag = job_scale_ > 1 ? coding_lag_ : Duration();
  return time - kCodingLead - std::max(from_seconds(seconds(kCodingLead) * (2 * job_scale_ - 1)), lag);
}

void Schedule::interrupted(Instant since) {
  coding_.clear();
  hot_.interrupted();
  frames_.clear();
  disks_.retract_since(picked_by(since));
  history_.resume_after(history_.aired_by(picked_by(since)));
  coding_lag_ = {};
}

Bookmark Schedule::bookmark(Instant unsure_from) const {
  Bookmark bookmark{.old_values = history_.aired_by(picked_by(unsure_from))};
  disks_.mark(bookmark, picked_by(unsure_from));
  return bookmark;
}

bool Schedule::swept(Instant unsure_from, Instant now) { return disks_.swept(picked_by(unsure_from), now); }

void Schedule::replan(Instant now, const AirSettings& settings, AirLoad load, bool sending) {
  const Duration elapsed = now - std::exchange(planned_, now);
  for (Account& use : uses_) use.meter.settle(elapsed);
  if (words_frames_.empty()) words_frames_ = frames_of_words(store_.schema());
  // The size of a model depends on the link alone.
  if (models_.maintain(now, sending, disks_.group_bytes(), plan_air(settings, load).most_model_bytes,
                       settings.terminal_cache_bytes))
    uses_[kModels].due = now - kMostLag;

  load.disk_bytes = disks_.take_stock(elapsed, settings);
  load.valued_flat_bytes = disks_.valued_flat_bytes(settings.terminal_cache_bytes);
  load.links_come_first = links_come_first(store_);
  load.pages = store_.page_count() * models_.count();
  for (const Section section : kSections) {
    recent_reports_[section].settle(elapsed);
    load.old_values[section] = load.reports[section] * history_.weight(section);
    load.old_values_now[section] = recent_reports_[section].per_second() * history_.weight(section);
    load.implied += load.reports[section] * history_.implied_weight(section);
  }
  load.old_values_made = history_.bytes_of_last_second(now);
  // A standby has no queue to tell it when they are too many.
  load.history_groups = sending && !history_.gave_up() ? plan_.history.groups : 0;
  load.hot = hot_.rate();
  load.models_and_windows = uses_[kModels].meter.per_second() + uses_[kWindows].meter.per_second();
  for (std::size_t group = 0; group < models_.count(); ++group)
    load.terminal_overhead +=
        static_cast<double>(models_.of(static_cast<GroupIndex>(group)).codec.memory_bytes());
  load.terminal_overhead += static_cast<double>(store_.schema().words_bytes());
  plan_ = plan_air(settings, load);

  free_air_ = load.free;
  job_scale_ =
      std::clamp(static_cast<double>(settings.rate_bits_per_second) / kRateForShortJobs, 1.0, kMostJobScale);
  disks_.follow(plan_);
  // With few pages, every wait may have only just begun. The last turn stands for as long as the link alone
  // makes the next one take.
  const Duration least =
      std::min(disks_.last_turn(),
               from_seconds((load.disk_bytes[kQuickDisk] + load.disk_bytes[kFlatDisk]) / load.whole_link));
  cycle_ = announced_cycle(sending ? std::max(disks_.cycle(), least) : std::ranges::max(plan_.periods));
  history_.follow(plan_.history, oldest_snapshot(cycle_), sending, now);
  // The measured cycle is still short in a new feed's first turn.
  const Duration expected = announced_cycle(std::ranges::max(plan_.periods));
  model_period_ = std::min(settings.hot_period, expected / 5);
  hot_.replan(now, settings, plan_.hot, market_bytes(), load.disk_bytes[kQuickDisk], expected, load.pace);
}

void Schedule::ready(Use use, Bytes frame) {
  uses_[use].meter.add(frame.size());
  uses_[use].bytes += frame.size();
  frames_.push_back(std::move(frame));
}

void Schedule::give_out(Use use, FrameWork work) {
  coding_.push_back({use, work.expected_bytes, prepared_, {executor_, std::move(work.code)}});
}

void Schedule::work_ahead(Instant now, std::size_t target_bytes, std::size_t enough_frames) {
  if (models_.count() == 0) return;
  prepared_ = now;
  double ahead = 0;
  for (const Queued& queued : coding_) ahead += queued.expected_bytes;
  while (frames_.size() < enough_frames && ahead < free_air_ * seconds(kCodingLead) * job_scale_) {
    auto* const next = std::ranges::min_element(uses_.begin(), &uses_[kPages], {}, &Account::due);
    const std::size_t given = coding_.size();
    if (next->due <= now) {
      next->due = std::max(next->due, now - kMostLag) +
                  serve(static_cast<Use>(next - uses_.begin()), now, target_bytes);
    } else if (std::optional<FrameWork> work = disks_.next(now, target_bytes, job_scale_)) {
      give_out(kPages, std::move(*work));
    } else {
      return;
    }
    if (coding_.size() > given) ahead += std::max(coding_.back().expected_bytes, 1.0);
  }
}

void Schedule::prepare_frames(Instant now, std::size_t target_bytes) {
  work_ahead(now, target_bytes, 1);
  collect_frames(now);
}

void Schedule::stock_up(Instant now, std::size_t target_bytes) {
  // Old values, windows and models need no coding, so nothing else bounds those that wait.
  constexpr std::size_t kMostStockedFrames = 256;
  work_ahead(now, target_bytes, kMostStockedFrames);
}

void Schedule::collect_frames(Instant now) {
  if (!coding_.empty()) coding_lag_ = now - coding_.front().picked;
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
}

bool Schedule::take_frame(Bytes& frame) {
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
      return write_history(use, now, target_bytes);
  }
}

Duration Schedule::write_models() {
  double bytes = 0;
  for (const Bytes& frame : words_frames_) {
    bytes += static_cast<double>(frame.size());
    ready(kModels, frame);
  }
  for (std::size_t index = 0; index < models_.count(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    Bytes frame;
    wire::write_frame(frame, wire::ModelFrame{group, models_.of(group).bytes});
    bytes += static_cast<double>(frame.size());
    ready(kModels, std::move(frame));
  }
  // Hot prices are of no use without their models, which air as often if that costs little.
  const Duration wanted = std::max(hot_.price_period().value_or(model_period_),
                                   from_seconds(bytes / (plan_.models * kCheapModelsShare)));
  return std::max(std::min(model_period_, wanted), from_seconds(bytes / plan_.models));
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
  return std::max<Duration>(kWindowPeriod / count,
                            from_seconds(static_cast<double>(frames_.back().size()) / plan_.windows));
}

Duration Schedule::write_history(Use use, Instant now, std::size_t target_bytes) {
  const bool repeats = use == kRepeats;
  std::optional<Bytes> frame =
      history_.next(repeats ? History::kRepeat : History::kFirstAiring, now, target_bytes);
  if (!frame) return 25ms;
  ready(use, std::move(*frame));
  return from_seconds(static_cast<double>(frames_.back().size()) /
                      (repeats ? plan_.history.repeat_air : plan_.history.air));
}

report_codec::Forms Schedule::report_forms() const { return {.whole = disks_.wanted_whole()}; }

void Schedule::describe(wire::BeaconFrame& beacon) const {
  beacon.cycle = cycle_;
  beacon.disks = disks_.describe();
  if (const std::optional<Duration> period = hot_.period())
    beacon.disks.push_back({.kind = wire::DiskPlan::Kind::kHotRecords, .period = *period});
  beacon.history_after = history_.airs_after();
}

}  // namespace kestrel::broadcast
