#include "format/live_code/table.h"

#include <algorithm>

namespace kestrel::live_code {
namespace {

constexpr std::size_t divide_up(std::size_t amount, std::size_t by) { return (amount + by - 1) / by; }

Bytes write_table(GroupSet groups, const Packing& packing, std::span<const std::uint16_t> slots,
                  std::size_t records_in_row, StripeShape shape) {
  std::size_t positions = 0;
  for (const std::uint16_t count : slots) positions += count;
  // Even stripes leave the fewest rows empty in the last.
  const std::size_t all_rows = divide_up(positions, records_in_row);
  const std::size_t rows = divide_up(all_rows, divide_up(all_rows, shape.rows));
  Bytes bytes;
  Writer out(bytes);
  out.varint(groups);
  packing.write(out);
  out.varint(records_in_row);
  out.varint(rows);
  out.varint(divide_up(rows * shape.parity, shape.rows));
  for (auto run = slots.begin(); run != slots.end();) {
    const auto end = std::find_if(run, slots.end(), [&](std::uint16_t count) { return count != *run; });
    out.varint(end - run);
    out.varint(*run);
    run = end;
  }
  return bytes;
}

}  // namespace

Table::Table(GroupSet groups, const Packing& packing, std::span<const std::uint16_t> slots,
             std::size_t records_in_row, StripeShape shape)
    : Table(write_table(groups, packing, slots, records_in_row, shape)) {}

Table::Table(ByteView bytes) : bytes_(bytes.begin(), bytes.end()), name_(name_of_table(bytes)) {
  Reader in(bytes);
  groups_ = in.varint();
  packing_ = Packing::read(in);
  records_in_row_ = in.bounded<std::uint32_t>(kMaxPacketBytes / packing_.record_bytes());
  shape_.rows = in.bounded<std::uint32_t>(kMostSymbols);
  shape_.parity = in.bounded<std::uint32_t>(kMostSymbols - shape_.rows);
  while (!in.done()) {
    const Run last = runs_.back();
    const auto pages = in.bounded<PageNumber>(kMaxPages - last.page);
    const auto slots = runs_.back().slots = in.bounded<std::uint32_t>(kSlotsPerPage);
    runs_.push_back({last.page + pages, last.position + pages * slots});
  }
  if (records_in_stripe() == 0 || positions() == 0) throw FormatError("a table is empty");
  if (groups_ == 0 || (groups_ & (~groups_of(section()) | only(kKeyGroup))) != 0)
    throw FormatError("a table's groups are not the values of one section");
}

bool Table::suits(const Layout& layout) const {
  if ((groups_ & ~layout.all_groups()) != 0) return false;
  std::vector<FieldIndex> fields;
  for (GroupSet left = groups_; left != 0;)
    std::ranges::copy(layout.fields(take_lowest(left)), std::back_inserter(fields));
  return std::ranges::equal(fields, packing_.cells(), [&](FieldIndex field, const Cell& cell) {
    return cell.field == field && cell.alphabet.has_value() == layout.textual(field);
  });
}

const Table::Run& Table::run_of(PageNumber page) const {
  return std::ranges::upper_bound(runs_, page, {}, &Run::page)[-1];
}

std::pair<std::uint32_t, std::uint32_t> Table::stripes_of(PageNumber page) const {
  const Run& run = run_of(page);
  if (run.slots == 0) return {};
  const std::uint32_t first = run.position + (page - run.page) * run.slots;
  return {first / records_in_stripe(), (first + run.slots - 1) / records_in_stripe() + 1};
}

std::optional<Table::Place> Table::place_of(RecordId id) const {
  const Run& run = run_of(page_of(id));
  if (slot_of(id) >= run.slots) return std::nullopt;
  const auto position =
      static_cast<std::uint32_t>(run.position + (page_of(id) - run.page) * run.slots + slot_of(id));
  const std::uint32_t row = position / records_in_row_;
  return Place{row / shape_.rows * records_in_row_ + position % records_in_row_,
               static_cast<SymbolIndex>(row % shape_.rows)};
}

RecordId Table::id_at(std::uint32_t position) const {
  const Run& run = std::ranges::upper_bound(runs_, position, {}, &Run::position)[-1];
  if (run.slots == 0) return record_id(run.page, 0);
  return record_id(run.page + (position - run.position) / run.slots, (position - run.position) % run.slots);
}

std::uint32_t Table::position_of(Place place) const {
  return place.strand / records_in_row_ * records_in_stripe() + place.row * records_in_row_ +
         place.strand % records_in_row_;
}

std::size_t Table::memory_bytes() const {
  return bytes_.size() + std::span(runs_).size_bytes() + std::span(packing_.cells()).size_bytes();
}

}  // namespace kestrel::live_code
