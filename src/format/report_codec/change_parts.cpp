#include "format/report_codec/change_parts.h"

#include "base/record/limits.h"
#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {
namespace {

constexpr auto kLastKind = static_cast<std::uint64_t>(RangeChange::Kind::kClosed);

}  // namespace

std::size_t write_ranges(bits::BitWriter& out, std::span<const RangeChange> range_changes) {
  std::vector<std::string_view> bounds;
  for (const RangeChange& range_change : range_changes) {
    out.up_to(static_cast<std::uint64_t>(range_change.kind), kLastKind);
    out.bits(range_change.range.upper ? 1 : 0, 1);
    bounds.emplace_back(range_change.range.lower);
    bounds.emplace_back(range_change.range.upper ? std::string_view(*range_change.range.upper) : "");
  }
  write_texts(out, bounds);
  std::size_t cells = 0;
  for (const std::string_view bound : bounds) cells += bound.size() / Allowance::kTextBytesPerCell;
  return cells;
}

std::vector<RangeChange> read_ranges(bits::BitReader& in, std::span<const PageNumber> pages,
                                     Allowance& allowance) {
  std::vector<RangeChange> range_changes;
  for (const PageNumber page : pages) {
    range_changes.push_back({page, static_cast<RangeChange::Kind>(in.up_to(kLastKind))});
    if (in.flag()) range_changes.back().range.upper.emplace();
  }
  if (range_changes.empty()) return {};
  const std::vector<std::string> bounds = read_texts(in, 2 * range_changes.size(), allowance);
  for (std::size_t at = 0; at < range_changes.size(); ++at) {
    range_changes[at].range.lower = bounds[2 * at];
    if (range_changes[at].range.upper) range_changes[at].range.upper = bounds[2 * at + 1];
    if (range_changes[at].page >= kMaxPages ||
        std::max(bounds[2 * at].size(), bounds[2 * at + 1].size()) > kMaxKeyBytes) {
      throw FormatError("a page or its bounds are out of range");
    }
  }
  return range_changes;
}

void check_listing(const Schema& schema, const Row& row) {
  const auto* key = row.empty() ? nullptr : std::get_if<std::string>(&row[kKeyField]);
  if (key == nullptr || key->size() > kMaxKeyBytes) throw FormatError("a listing has no valid key");
  std::size_t size = 0;
  for (const Value& value : std::span(row).subspan(1)) {
    const auto* text = std::get_if<std::string>(&value);
    if (has_value(value)) size += text != nullptr ? text->size() : sizeof(std::int64_t);
  }
  if (row.size() > schema.fields.size() || size > kMaxRecordBytes) throw FormatError("a record is too large");
}

void expect_padding(bits::BitReader& in) {
  while (in.bits_left() > 0) {
    if (in.bits(std::min<std::size_t>(in.bits_left(), bits::kBitsAtOnce)) != 0)
      throw FormatError("bytes follow the changes");
  }
}

}  // namespace kestrel::report_codec
