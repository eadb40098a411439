#include "server/broadcast/page_writer.h"

#include <algorithm>
#include <numeric>

namespace kestrel::broadcast {
namespace {

// Leaves room in a frame for its header, its ids and its key range.
constexpr std::size_t kMostCodedBytes = kMaxFrameBytes - 4096;

/// Versions from the present back to the first, each span about 2.3 times as long as the one before.
std::vector<Version> span_starts(Version version) {
  std::vector<Version> starts{version};
  for (Version span = 80; starts.size() < 15 && span < version; span = span * 7 / 3)
    starts.push_back(version - span);
  starts.push_back(0);
  return starts;
}

}  // namespace

void PageWriter::write_page(PagePlace place, const CodedPage& coded, FrameQueue& out) const {
  if (coded.bytes.size() <= kMostCodedBytes) {
    wire::write_frame(out.emplace_back(), wire::PageFrame{coded.version, place.page, place.group, coded.model,
                                                          coded.range, coded.bytes});
    return;
  }
  std::vector<RecordId> ids(store_.peek(place.page)->columns[kKeyField]->size());
  std::iota(ids.begin(), ids.end(), record_id(place.page, 0));
  write_rows(ids, only(place.group), out);
}

Bytes PageWriter::code_rows(std::span<const RecordId> ids, GroupIndex group) const {
  const std::vector<FieldIndex>& fields = store_.schema().groups[group];
  std::vector<Column> gathered;
  for (std::size_t row = 0; row < ids.size(); ++row) {
    const store::Page* page = store_.peek(page_of(ids[row]));
    for (std::size_t at = 0; at < fields.size(); ++at) {
      const Column& source = *page->columns[fields[at]];
      if (row == 0) gathered.emplace_back(source.textual);
      gathered[at].set(row, source.get(slot_of(ids[row])));
    }
  }
  ColumnRefs columns;
  for (const Column& column : gathered) columns.push_back(&column);
  return models_.of(group).codec.encode(columns);
}

void PageWriter::write_rows(std::span<const RecordId> ids, GroupSet groups, FrameQueue& out) const {
  if (ids.empty()) return;
  wire::RowsFrame frame{store_.version(), {ids.begin(), ids.end()}};
  std::deque<Bytes> coded;
  std::size_t bytes = 0;
  for (GroupSet left = groups; left != 0;) {
    const GroupIndex group = take_lowest(left);
    bytes += coded.emplace_back(code_rows(ids, group)).size();
    frame.parts.push_back({group, models_.of(group).id, coded.back()});
  }
  if (bytes > kMostCodedBytes && ids.size() > 1) {
    write_rows(ids.first(ids.size() / 2), groups, out);
    write_rows(ids.subspan(ids.size() / 2), groups, out);
  } else {
    wire::write_frame(out.emplace_back(), frame);
  }
}

void PageWriter::refresh_first(FrameQueue& frames) const {
  Reader in(frames.front());
  wire::Frame frame = wire::read_frame(in).value();
  const auto is_stale = [&](const auto* values) {
    return values != nullptr && store_.version() - values->version > kMostVersionsAhead;
  };
  FrameQueue fresh;
  if (const auto* page = std::get_if<wire::PageFrame>(&frame); is_stale(page)) {
    const PagePlace place{page->group, page->page};
    if (is_live(place.page)) {
      CodedPage coded = blank_page(store_, models_, place);
      coded.bytes = code_page(store_, models_, place);
      write_page(place, coded, fresh);
    }
  } else if (auto* rows = std::get_if<wire::RowsFrame>(&frame); is_stale(rows)) {
    GroupSet groups = 0;
    for (const wire::RowsFrame::Part& part : rows->parts) groups |= only(part.group);
    std::erase_if(rows->ids, [&](RecordId id) { return !is_live(page_of(id)); });
    write_rows(rows->ids, groups, fresh);
  } else {
    return;
  }
  frames.pop_front();
  std::move(fresh.rbegin(), fresh.rend(), std::front_inserter(frames));
}

void PageWriter::write_window(GroupIndex group, PageNumber first, PageNumber end, FrameQueue& out) const {
  wire::WindowFrame frame{store_.version(), group, first, span_starts(store_.version())};
  for (PageNumber number = first; number < end; ++number) {
    const store::Page* page = store_.peek(number);
    const Version changed_at = page != nullptr ? page->changed_at[group] : store_.version();
    const auto unchanged =
        std::ranges::count_if(frame.span_starts, [&](Version start) { return start >= changed_at; });
    frame.spans.push_back(static_cast<std::uint8_t>(std::max<std::ptrdiff_t>(unchanged, 1) - 1));
  }
  wire::write_frame(out.emplace_back(), frame);
}

}  // namespace kestrel::broadcast
