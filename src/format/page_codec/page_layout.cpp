#include "format/page_codec/page_layout.h"

#include <numeric>

namespace kestrel::page_codec {
namespace {

/// A header is the number of slots, then this bit, then the form.
constexpr std::size_t kAscendingBit = 4;
constexpr std::size_t kHeadersPerSize = 2 * kAscendingBit;

constexpr auto kEverySlot = [] {
  std::array<std::uint8_t, kSlotsPerPage> every{};
  std::iota(every.begin(), every.end(), 0);
  return every;
}();

}  // namespace

void write_page_head(Writer& out, std::size_t slots, PageForm form, bool ascending) {
  out.varint(kHeadersPerSize * slots + (ascending ? kAscendingBit : 0) + static_cast<std::size_t>(form));
}

// The sizes of all but the last come first. Each is told as its excess over the mean, which mostly takes one
// byte.
void write_segments(Writer& out, std::span<const Bytes> segments) {
  std::int64_t total = 0;
  for (const Bytes& segment : segments) total += std::ssize(segment);
  for (std::size_t at = 0; at + 1 < segments.size(); ++at)
    out.signed_varint(std::ssize(segments[at]) - total / std::ssize(segments));
  for (const Bytes& segment : segments) out.raw(segment);
}

ByteView PageLayout::read_head(ByteView page) {
  Reader in(page);
  const std::size_t header = in.bounded(kHeadersPerSize * (kSlotsPerPage + 1) - 1);
  slots = header / kHeadersPerSize;
  ascending = (header & kAscendingBit) != 0;
  form = static_cast<PageForm>(header % kAscendingBit);
  if (form > PageForm::kReordered) throw FormatError("a page has an unknown form");
  const ByteView rest = in.rest();
  if (form != PageForm::kReordered) return rest;
  bits::BitReader bits(rest);
  read_row_order(bits, spelled_, slots);
  return rest.last(bits.bits_left() / 8);
}

void PageLayout::read(const PageModel& model, ByteView page) {
  plain_rows = read_head(page);
  segments.clear();
  if (form == PageForm::kPlain) return;
  if (model.columns.empty()) throw FormatError("a page was coded with another model");
  if (order().empty()) return;
  rows_in_each = rows_in_segment(order().size(), model.segment_rows);
  const std::size_t count = (order().size() + rows_in_each - 1) / rows_in_each;
  Reader in(plain_rows);
  std::array<std::uint64_t, kSlotsPerPage> excesses;
  for (std::size_t at = 0; at + 1 < count; ++at) excesses[at] = in.signed_varint();
  const ByteView all = in.rest();
  in = Reader(all);
  const std::size_t mean = all.size() / count;
  for (std::size_t at = 0; at + 1 < count; ++at) segments.push_back(in.raw(mean + excesses[at]));
  segments.push_back(in.rest());
}

RowSlots PageLayout::order() const {
  return form == PageForm::kReordered ? RowSlots(spelled_) : std::span(kEverySlot).first(slots);
}

std::optional<std::size_t> PageLayout::row_of(std::size_t slot) const {
  if (slot >= slots) return std::nullopt;
  if (form != PageForm::kReordered) return slot;
  const auto found = std::ranges::find(spelled_, slot);
  return found == spelled_.end() ? std::nullopt : std::optional<std::size_t>(found - spelled_.begin());
}

}  // namespace kestrel::page_codec
