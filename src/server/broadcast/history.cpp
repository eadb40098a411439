#include "server/broadcast/history.h"

#include <numeric>

#include "format/report_codec/undo_codec.h"
#include "format/wire/frames.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// A group that has caught up waits this long, so that its frames are not mostly headers.
constexpr Duration kFreshInterval = 250ms;
constexpr Duration kShortestLoop = 1s;
/// Versions that wait to be coded. Past this the executor has fallen behind, and they would be late anyway.
constexpr std::size_t kMostCodings = 200;

}  // namespace

void History::committed(const Schema& schema, const Layout& layout, Version version, const Changes& changes,
                        const Replaced& replaced, Instant now) {
  if (!schema_ || schema_->version != schema.version) schema_ = std::make_shared<const Schema>(schema);
  latest_ = version;
  groups_.resize(layout.group_count(),
                 {.after = version - 1, .through = version - 1, .fresh = {version - 1}});
  Coding coding{version, now};
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (air_ <= 0 || codings_.size() >= kMostCodings) groups_[group].recording = false;
    if (groups_[group].recording) coding.groups |= only(group);
  }
  if (coding.groups == 0) return;
  std::vector<report_codec::Undo> undo = report_codec::undo_of(layout, changes, replaced, coding.groups);
  if (!std::ranges::all_of(undo, &report_codec::Undo::empty)) {
    coding.parts.emplace(executor_, [schema = schema_, undo = std::move(undo)]() mutable {
      std::vector<std::vector<Bytes>> parts;
      for (report_codec::Undo& group : std::exchange(undo, {}))
        parts.push_back(
            report_codec::encode_undo(*schema, static_cast<GroupIndex>(parts.size()), std::move(group)));
      return parts;
    });
  }
  codings_.push_back(std::move(coding));
  collect();
}

void History::collect() {
  for (; !codings_.empty() && (!codings_.front().parts || codings_.front().parts->done());
       codings_.pop_front()) {
    Coding& coding = codings_.front();
    std::vector<std::vector<Bytes>> parts =
        coding.parts ? coding.parts->take() : std::vector<std::vector<Bytes>>();
    parts.resize(groups_.size());
    for (GroupSet left = coding.groups; left != 0;) {
      const GroupIndex group = take_lowest(left);
      Series& series = groups_[group];
      if (coding.version != series.through + 1) continue;
      series.through = coding.version;
      const auto count = static_cast<std::uint32_t>(parts[group].size());
      for (std::uint32_t part = 0; part < count; ++part) {
        series.unaired_bytes += parts[group][part].size();
        series.entries.push_back(
            {coding.version, coding.committed, part, count, std::move(parts[group][part])});
      }
    }
  }
}

std::vector<GroupIndex> History::by_urgency() const {
  std::vector<GroupIndex> order(groups_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(
      order, [&](GroupIndex group) { return ((urgent_ | only(kKeyGroup)) & only(group)) != 0; });
  return order;
}

void History::replan(Instant now, Duration life, double air, GroupSet urgent, bool sending) {
  air_ = air;
  urgent_ = urgent;
  // A standby goes through the motions, so that it keeps about what the sender does.
  double credit = sending ? 0 : air * std::min(seconds(now - planned_), 1.0);
  for (std::optional<Bytes> frame; credit > 0 && (frame = next_fresh(now, static_cast<std::size_t>(credit)));)
    credit -= static_cast<double>(frame->size());
  planned_ = now;

  double ahead = 0;  // The bytes that must air before this group's newest.
  for (const GroupIndex group : by_urgency()) {
    Series& series = groups_[group];
    for (; !series.entries.empty() && now - series.entries.front().committed > life;
         series.entries.pop_front())
      series.after = series.entries.front().version;
    if (series.fresh.version < series.after) series.recording = false;
    ahead += static_cast<double>(series.unaired_bytes);
    if (ahead > air * seconds(life) / 3 && series.unaired_bytes > 0) series.recording = false;
    const bool spent =
        air <= 0 || series.fresh.version >= series.through || series.fresh.version < series.after;
    if (!series.recording && spent) series = {.after = latest_, .through = latest_, .fresh = {latest_}};
  }
}

Bytes History::write(GroupIndex group, Cursor& cursor, Version through, std::size_t target_bytes,
                     Instant now) {
  const Series& series = groups_[group];
  if (cursor.version < series.after) cursor = {series.after, 0, cursor.passed};
  auto entry = std::ranges::upper_bound(series.entries, cursor.version, {}, &Entry::version) + cursor.part;
  wire::HistoryFrame frame{.group = group, .after = cursor.version, .through = through};
  if (entry != series.entries.end() && entry->version == cursor.version + 1 && entry->parts > 1) {
    frame = {group,       cursor.version, entry->version,
             entry->part, entry->parts,   {{entry->version, entry->undo}}};
  } else {
    for (std::size_t bytes = 0; entry != series.entries.end() && entry->version <= through; ++entry) {
      if (entry->parts > 1 || (bytes > 0 && bytes + entry->undo.size() > target_bytes)) {
        frame.through = entry->version - 1;
        break;
      }
      bytes += entry->undo.size();
      frame.entries.push_back({entry->version, entry->undo});
    }
  }
  cursor.part = (frame.part + 1) % frame.parts;
  if (cursor.part == 0) cursor.version = frame.through;
  if (cursor.version == through) cursor.passed = now;
  if (&cursor == &series.fresh) {
    for (const wire::HistoryFrame::Entry& aired : frame.entries)
      groups_[group].unaired_bytes -= aired.undo.size();
  }
  Bytes bytes;
  wire::write_frame(bytes, frame);
  return bytes;
}

std::optional<Bytes> History::next_fresh(Instant now, std::size_t target_bytes) {
  collect();
  for (const GroupIndex group : by_urgency()) {
    Series& series = groups_[group];
    const Duration pause = series.unaired_bytes > 0 ? kFreshInterval : 2 * kFreshInterval;
    if (series.fresh.version < series.through && now - series.fresh.passed >= pause)
      return write(group, series.fresh, series.through, target_bytes, now);
  }
  return std::nullopt;
}

std::optional<Bytes> History::next_looped(Instant now, std::size_t target_bytes) {
  // Loops share the air equally, so that a small one turns quickly.
  Series* next = nullptr;
  for (Series& series : groups_) {
    const bool due = series.fresh.version > series.after && now - series.loop.passed >= kShortestLoop;
    if (due && (next == nullptr || series.looped_bytes < next->looped_bytes)) next = &series;
  }
  if (next == nullptr) return std::nullopt;
  Bytes frame = write(static_cast<GroupIndex>(next - groups_.data()), next->loop, next->fresh.version,
                      target_bytes, now);
  if (next->loop.version == next->fresh.version) next->loop.version = 0;
  for (Series& series : groups_) series.looped_bytes = std::max(series.looped_bytes, next->looped_bytes);
  next->looped_bytes += frame.size();
  return frame;
}

std::optional<Bytes> History::next(Instant now, std::size_t target_bytes) {
  std::optional<Bytes> frame = next_fresh(now, target_bytes);
  return frame ? frame : next_looped(now, target_bytes);
}

std::vector<Version> History::kept_after() const {
  std::vector<Version> versions;
  for (const Series& series : groups_) versions.push_back(series.after);
  return versions;
}

}  // namespace kestrel::broadcast
