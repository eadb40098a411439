#include "server/broadcast/page_frames.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

/// Versions from the present back to the first, each span about 2.3 times as long as the one before.
std::vector<Version> span_starts(Version version) {
  std::vector<Version> starts{version};
  for (Version span = 80; starts.size() < 15 && span < version; span = span * 7 / 3)
    starts.push_back(version - span);
  starts.push_back(0);
  return starts;
}

/// Codes `count` records as if they were a page. `place` gives each one's page and slot.
template <typename Place>
Bytes code_gathered(const GroupCoder& coder, std::size_t count, const Place& place) {
  std::vector<Column> gathered;
  for (std::size_t row = 0; row < count; ++row) {
    const auto [page, slot] = place(row);
    for (std::size_t at = 0; at < coder.fields.size(); ++at) {
      if (row == 0) gathered.emplace_back(page->is_textual(coder.fields[at]));
      gathered[at].set(row, page->get(slot, coder.fields[at]));
    }
  }
  ColumnRefs columns;
  for (const Column& column : gathered) columns.push_back(&column);
  return coder.codec.encode(columns);
}

bool is_whole(const store::Page& page, Slice slice) {
  return slice.first_slot == 0 && page.slot_count() != 0 && slice.end_slot >= page.slot_count();
}

Bytes code_part(const GroupCoder& coder, const store::Page& page, Slice slice) {
  if (slice.first_slot >= page.slot_count()) return {};
  const std::size_t end = std::min<std::size_t>(slice.end_slot, page.slot_count());
  return code_gathered(coder, end - slice.first_slot,
                       [&](std::size_t row) { return std::pair(&page, slice.first_slot + row); });
}

void code_whole_pages(const GroupCoder& coder, std::span<SliceToWrite> slices) {
  store::ColumnPool pool;
  std::vector<page_codec::PageToCode> pages;
  std::vector<Bytes*> places;
  for (SliceToWrite& each : slices) {
    if (each.group != coder.group || !each.known.empty() || !is_whole(*each.page, each.slice)) continue;
    pages.push_back({pool.columns_of(*each.page, coder.fields), pool.keys_of(*each.page)});
    places.push_back(&each.known.emplace_back(CodedSlice{each.slice}).bytes);
  }
  for (std::size_t at = 0; Bytes & coded : coder.codec.encode_all(pages)) *places[at++] = std::move(coded);
}

void write_slice(const GroupCoder& coder, Version version, const store::Page& page, Slice slice,
                 ByteView known, std::vector<Bytes>& frames) {
  const Bytes fresh = known.empty() ? code_part(coder, page, slice) : Bytes();
  const ByteView coded = known.empty() ? fresh : known;
  if (coded.size() > kMaxCodedPageBytes) {
    const std::size_t end = std::min<std::size_t>(slice.end_slot, page.slot_count());
    const auto middle =
        static_cast<std::uint16_t>(slice.first_slot + std::bit_ceil(end - slice.first_slot) / 2);
    write_slice(coder, version, page, {slice.page, slice.first_slot, middle}, {}, frames);
    write_slice(coder, version, page, {slice.page, middle, slice.end_slot}, {}, frames);
    return;
  }
  wire::write_frame(frames.emplace_back(),
                    wire::PageFrame{version, slice.page, coder.group, slice.first_slot, slice.end_slot,
                                    coder.model, coder.group == kKeyGroup ? page.range : KeyRange{}, coded});
}

void write_some_rows(const RowChoice& rows, std::size_t first, std::size_t count,
                     std::span<const GroupCoder> coders, std::vector<Bytes>& frames) {
  const std::span ids = std::span(rows.ids).subspan(first, count);
  wire::RowsFrame frame{rows.version, {ids.begin(), ids.end()}};
  std::vector<Bytes> coded;
  coded.reserve(coders.size());
  std::size_t bytes = 0;
  for (const GroupCoder& coder : coders) {
    coded.push_back(code_gathered(coder, count, [&](std::size_t row) {
      return std::pair(rows.pages[first + row].get(), slot_of(ids[row]));
    }));
    bytes += coded.back().size();
    frame.parts.push_back({coder.group, coder.model, coded.back()});
  }
  if (bytes <= kMaxCodedPageBytes || count == 1) return wire::write_frame(frames.emplace_back(), frame);
  write_some_rows(rows, first, count / 2, coders, frames);
  write_some_rows(rows, first + count / 2, count - count / 2, coders, frames);
}

}  // namespace

std::vector<Bytes> write_slices(const std::map<GroupIndex, GroupCoder>& coders, Version version,
                                std::vector<SliceToWrite> slices) {
  for (const auto& [group, coder] : coders) code_whole_pages(coder, slices);
  std::vector<Bytes> frames;
  for (auto& [group, page, slice, known] : slices) {
    if (known.empty()) known.push_back({slice});
    for (const CodedSlice& part : known)
      write_slice(coders.at(group), version, *page, part.slice, part.bytes, frames);
  }
  return frames;
}

RowChoice::RowChoice(const store::Store& store, std::vector<RecordId> chosen)
    : version(store.version()), ids(std::move(chosen)) {
  std::erase_if(ids, [&](RecordId id) { return store.peek(page_of(id)) == nullptr; });
  std::ranges::sort(ids);
  for (const RecordId id : ids) pages.push_back(store.page(page_of(id)));
}

std::vector<Bytes> write_rows(const RowChoice& rows, std::span<const GroupCoder> coders) {
  std::vector<Bytes> frames;
  if (!rows.ids.empty()) write_some_rows(rows, 0, rows.ids.size(), coders, frames);
  return frames;
}

Bytes write_window(const store::Store& store, GroupIndex group, PageNumber first, PageNumber end) {
  wire::WindowFrame frame{store.version(), group, first, span_starts(store.version())};
  for (PageNumber number = first; number < end; ++number) {
    const store::Page* page = store.peek(number);
    const Version changed_at = page != nullptr ? page->changed_at[group] : store.version();
    const auto unchanged =
        std::ranges::count_if(frame.span_starts, [&](Version start) { return start >= changed_at; });
    frame.spans.push_back(static_cast<std::uint8_t>(std::max<std::ptrdiff_t>(unchanged, 1) - 1));
  }
  Bytes bytes;
  wire::write_frame(bytes, frame);
  return bytes;
}

}  // namespace kestrel::broadcast
