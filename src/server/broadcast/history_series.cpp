#include "server/broadcast/history_series.h"

#include "format/wire/frames.h"

namespace kestrel::broadcast {
namespace {

/// Its version and its size.
constexpr std::size_t kEntryHeaderBytes = 3;

}  // namespace

void HistorySeries::add(Version version, PageRun pages, std::vector<Bytes> parts) {
  if (version != through_ + 1) restart(version - 1);
  through_ = version;
  if (extents_.empty() || extents_.back().pages != pages) extents_.push_back({version, pages});
  const auto count = static_cast<std::uint32_t>(parts.size());
  for (std::uint32_t part = 0; part < count; ++part) {
    rate.add(parts[part].size() + kEntryHeaderBytes);
    entries_.push_back({version, part, count, std::move(parts[part])});
  }
}

void HistorySeries::drop_through(Version version) {
  after_ = std::clamp(version, after_, through_);
  while (!entries_.empty() && entries_.front().version <= after_) entries_.pop_front();
  while (extents_.size() > 1 && extents_[1].from <= after_ + 1) extents_.pop_front();
  for (Cursor& cursor : cursors) cursor.skip_to(after_);
}

void HistorySeries::restart(Version version) {
  after_ = through_ = version;
  entries_.clear();
  extents_.clear();
  for (Cursor& cursor : cursors) std::tie(cursor.version, cursor.part) = std::pair(version, 0U);
}

void HistorySeries::rewind(Pass pass, Version version) {
  cursors[pass].version = std::clamp(version, after_, cursors[pass].version);
  cursors[pass].part = 0;
}

Version HistorySeries::airs_after() const {
  Version after = through_;
  for (const Pass pass : kPasses) {
    if (cursors[pass].funded) after = std::min(after, pass == kLoop ? after_ : cursors[pass].version);
  }
  return after;
}

Bytes HistorySeries::write(Pass pass, Version through, std::size_t target_bytes, Instant now) {
  Cursor& cursor = cursors[pass];
  const auto next_extent = std::ranges::upper_bound(extents_, cursor.version + 1, {}, &Extent::from);
  const PageRun pages = std::prev(next_extent)->pages;
  wire::HistoryFrame frame{
      .group = group_,
      .first_page = pages.first,
      .end_page = pages.end,
      .after = cursor.version,
      .through = next_extent == extents_.end() ? through : std::min(through, next_extent->from - 1)};
  auto entry = std::ranges::upper_bound(entries_, cursor.version, {}, &Entry::version) + cursor.part;
  if (entry != entries_.end() && entry->version == cursor.version + 1 && entry->parts > 1) {
    std::tie(frame.through, frame.part, frame.parts) = std::tie(entry->version, entry->part, entry->parts);
    frame.entries = {{entry->version, entry->undo}};
  } else {
    for (std::size_t bytes = 0; entry != entries_.end() && entry->version <= frame.through; ++entry) {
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
  if (cursor.version == through && pass == kLoop) cursor.version = after_;
  Bytes bytes;
  if (pages.first < pages.end) wire::write_frame(bytes, frame);
  return bytes;
}

}  // namespace kestrel::broadcast
