#include "server/broadcast/history.h"

#include "format/report_codec/undo_codec.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;
using enum HistorySeries::Pass;
using wire::HistoryPlan;

constexpr std::size_t kZones = HistoryPlan::kZones;

/// A pass that has caught up waits this long, so that its frames are not mostly headers.
constexpr std::array<Duration, 3> kPauses = {250ms, 500ms, 1s};
/// On a slow link the pauses grow, so that each pass has this many bytes of air for a frame.
constexpr double kLeastFrameBytes = 48;
/// Versions that wait to be coded. Past this the executor has fallen behind, and they would be late anyway.
constexpr std::size_t kMostCodings = 200;
/// A step that follows another at once still opens a moment later, and must not find its old values gone by.
constexpr Duration kFreshDelay = 3s;
/// A standby stays this far behind, since the sender may not air all that it had due.
constexpr Duration kStandbyLag = 8s;

/// The replay's delay, and how far a pass may fall behind, as shares of a snapshot's life. Then a read that
/// opens in the first third of its snapshot's life has its old values before the end.
constexpr int kDelaysInLife = 3;
/// With less of the air that it needs, a pass covers runs of versions too short for any snapshot.
constexpr double kLeastFunding = 0.2;
/// A loop is of no use unless it outruns the versions that are added. At twice their rate it turns once a
/// life.
constexpr double kLoopCost = 2;
/// With air for this many airings, the loops turn in two thirds of a life, and serve more reads than the
/// replay.
constexpr double kAmpleAirings = 3.5;
/// Series that take less than this share of the air are not made to wait for large ones.
constexpr double kCheapShare = 1.0 / 16;
constexpr double kLeastLoopWeight = 0.005;

/// The first page of a group that terminals may well lack. The keys are not divided.
PageNumber divide_of(GroupIndex group, std::span<const wire::DiskPlan> disks) {
  const auto main_disk = std::ranges::find_if(disks, [&](const wire::DiskPlan& disk) {
    return disk.group == group && disk.kind == wire::DiskPlan::Kind::kCachedPages && disk.first_page == 0;
  });
  if (group == kKeyGroup || main_disk == disks.end()) return 0;
  const auto has = [&](auto test) {
    return std::ranges::any_of(disks,
                               [&](const wire::DiskPlan& disk) { return disk.group == group && test(disk); });
  };
  if (!has([](const wire::DiskPlan& disk) { return disk.first_page > 0; })) return kMaxPages;
  // A cache that is full by plan sheds its last pages under any strain.
  const bool full =
      has([](const wire::DiskPlan& disk) { return disk.kind == wire::DiskPlan::Kind::kUncachedPages; });
  return main_disk->end_page - (full ? main_disk->end_page / 10 : 0);
}

std::vector<std::vector<Bytes>> encode_zones(const Schema& schema, std::vector<report_codec::Undo> undo,
                                             std::span<const PageNumber> divides) {
  std::vector<std::vector<Bytes>> parts;
  for (std::size_t index = 0; index < undo.size(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    std::array<report_codec::Undo, kZones> zones;
    zones.back().keys = std::move(undo[group].keys);
    for (Edit& edit : undo[group].edits)
      zones[HistoryPlan{divides[group]}.zone_of(page_of(edit.id))].edits.push_back(std::move(edit));
    for (report_codec::Undo& zone : zones)
      parts.push_back(report_codec::encode_undo(schema, group, std::move(zone)));
  }
  return parts;
}

}  // namespace

void History::committed(const Schema& schema, const Layout& layout, Version version, const Changes& changes,
                        const Replaced& replaced, Instant now) {
  if (!schema_ || schema_->version != schema.version) schema_ = std::make_shared<const Schema>(schema);
  commits_.emplace_back(now, version);
  divides_.resize(layout.group_count());
  while (series_.size() < kZones * divides_.size())
    series_.emplace_back(static_cast<GroupIndex>(series_.size() / kZones), version - 1);
  if (air_ <= 0 || codings_.size() >= kMostCodings) return;
  Coding& coding = codings_.emplace_back(Coding{version, divides_});
  std::vector<report_codec::Undo> undo =
      report_codec::undo_of(layout, changes, replaced, layout.all_groups());
  if (!std::ranges::all_of(undo, &report_codec::Undo::empty)) {
    coding.parts.emplace(executor_, [schema = schema_, undo = std::move(undo), divides = divides_]() mutable {
      return encode_zones(*schema, std::exchange(undo, {}), divides);
    });
  }
  collect();
}

void History::collect() {
  for (; !codings_.empty() && (!codings_.front().parts || codings_.front().parts->done());
       codings_.pop_front()) {
    Coding& coding = codings_.front();
    Parts parts = coding.parts ? coding.parts->take() : Parts(kZones * coding.divides.size());
    for (std::size_t index = 0; index < parts.size(); ++index) {
      const PageNumber divide = coding.divides[index / kZones];
      series_[index].add(coding.version,
                         index % kZones == 0 ? PageRun{0, divide} : PageRun{divide, kMaxPages},
                         std::move(parts[index]));
    }
  }
}

Version History::version_at(Instant time) const {
  const auto later = std::ranges::upper_bound(commits_, time, {}, &std::pair<Instant, Version>::first);
  return later == commits_.begin() ? 0 : std::prev(later)->second;
}

bool History::is_cheap(const HistorySeries& series) const {
  return series.rate.per_second() <= air_ * kCheapShare;
}

Version History::end_of(const HistorySeries& series, Pass pass, Instant now) const {
  const bool loops_quickly = series.cursors[kLoop].funded && is_cheap(series);
  Duration delay = pass == kReplay ? life_ / kDelaysInLife : 0s;
  if (pass == kFresh && !loops_quickly) delay = std::min(kFreshDelay, life_ / 16);
  return std::min(series.through(), version_at(now - delay));
}

void History::move_divides(std::span<const wire::DiskPlan> disks) {
  for (std::size_t group = 0; group < divides_.size(); ++group) {
    // The disks' edges move a little at every plan, and each move of a divide cuts a frame short.
    const PageNumber edge = divide_of(static_cast<GroupIndex>(group), disks);
    const PageNumber margin = edge == kMaxPages ? 0 : edge / 64;
    if (divides_[group] > edge || divides_[group] + 2 * margin < edge) divides_[group] = edge - margin;
  }
}

void History::fund() {
  const auto rank = [&](std::pair<std::size_t, Pass> pass) {
    const double rate = series_[pass.first].rate.per_second();
    const bool urgent = pass.first % kZones != 0 || is_cheap(series_[pass.first]);
    // A read of cached pages finds them at once, so all the old values that it lacks are past.
    return std::tuple(pass.second == kLoop, !urgent, (pass.second == kFresh) != urgent, rate);
  };
  double all = 0;
  for (const HistorySeries& series : series_) all += series.rate.per_second();
  ample_ = air_ >= all * kAmpleAirings * (ample_ ? 0.9 : 1);
  order_.clear();
  for (std::size_t index = 0; index < series_.size(); ++index) {
    for (const Pass pass : HistorySeries::kPasses) order_.emplace_back(index, pass);
  }
  std::ranges::stable_sort(order_, {}, rank);
  double left = air_;
  for (const auto& [index, pass] : order_) {
    const double cost = series_[index].rate.per_second() * (pass == kLoop ? kLoopCost : 1);
    const bool funded = air_ > 0 && !(ample_ && pass == kReplay) &&
                        left >= cost * (pass == kLoop ? 1 / kLoopCost : kLeastFunding);
    series_[index].cursors[pass].funded = funded;
    if (funded) left = std::max(0.0, left - cost);
  }
  std::erase_if(order_, [&](const auto& pass) { return !series_[pass.first].cursors[pass.second].funded; });
}

void History::tend(HistorySeries& series, Instant now, bool sending) {
  for (const Pass pass : {kFresh, kReplay}) {
    HistorySeries::Cursor& cursor = series.cursors[pass];
    const auto due_at = [&](Instant time) { return end_of(series, pass, time); };
    if (!sending) cursor.skip_to(due_at(now - std::min(kStandbyLag, life_ / 6)));
    // One that loses its air for a moment catches up, since a hole would fail every snapshot across it.
    if (cursor.version < due_at(now - life_ / kDelaysInLife)) cursor.skip_to(due_at(now));
  }
  const bool in_use = std::ranges::any_of(series.cursors, &HistorySeries::Cursor::funded);
  series.drop_through(version_at(now - (in_use ? life_ : life_ / kDelaysInLife)));
}

void History::replan(Instant now, Duration life, double air, std::span<const wire::DiskPlan> disks,
                     bool sending) {
  life_ = life;
  air_ = air;
  collect();
  move_divides(disks);
  const Duration elapsed = now - std::exchange(planned_, now).value_or(now);
  for (HistorySeries& series : series_) series.rate.settle(elapsed);
  fund();
  for (HistorySeries& series : series_) {
    if (air <= 0 && codings_.empty() && !commits_.empty()) series.restart(commits_.back().second);
    tend(series, now, sending);
  }
  while (commits_.size() > 1 && commits_[1].first <= now - life) commits_.pop_front();
}

void History::retract_since(Instant time) {
  for (HistorySeries& series : series_) {
    for (const Pass pass : {kFresh, kReplay})
      series.rewind(pass, end_of(series, pass, time - kPauses[kLoop]));
  }
}

std::optional<Bytes> History::next(Instant now, std::size_t target_bytes) {
  collect();
  if (order_.empty()) return std::nullopt;
  const Duration least_pause = from_seconds(kLeastFrameBytes * static_cast<double>(order_.size()) / air_);
  const auto due = [&](const HistorySeries& series, Pass pass) {
    const HistorySeries::Cursor& cursor = series.cursors[pass];
    return now - cursor.passed >= std::max(kPauses[pass], least_pause) &&
           cursor.version < end_of(series, pass, now);
  };
  std::vector<HistorySeries*> loops;
  for (const auto& [index, pass] : order_) {
    HistorySeries& series = series_[index];
    if (pass == kLoop) loops.push_back(&series);
    while (pass != kLoop && due(series, pass)) {
      if (Bytes frame = series.write(pass, end_of(series, pass, now), target_bytes, now); !frame.empty())
        return frame;
    }
  }
  // Loops share the air by their rates, but a small one has a little more, and so turns quickly.
  std::ranges::stable_sort(loops, {}, &HistorySeries::looped);
  for (HistorySeries* series : loops) {
    while (due(*series, kLoop)) {
      Bytes frame = series->write(kLoop, series->through(), target_bytes, now);
      if (frame.empty()) continue;
      for (HistorySeries* other : loops) other->looped = std::max(other->looped, series->looped);
      series->looped +=
          static_cast<double>(frame.size()) / (series->rate.per_second() + air_ * kLeastLoopWeight);
      return frame;
    }
  }
  return std::nullopt;
}

std::vector<HistoryPlan> History::plans() const {
  std::vector<HistoryPlan> plans;
  for (const PageNumber divide : divides_) {
    const std::size_t first = kZones * plans.size();
    plans.push_back({divide, {series_[first].airs_after(), series_[first + 1].airs_after()}});
  }
  return plans;
}

}  // namespace kestrel::broadcast
