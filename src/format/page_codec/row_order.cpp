#include "format/page_codec/row_order.h"

#include <array>

namespace kestrel::page_codec {
namespace {

/// The rows of kInPlace slots come in the order of those slots. A stray's place among them is spelled out.
enum SlotUse : std::uint8_t { kInPlace, kStray, kEmpty, kSlotUses };
using SlotUses = std::array<SlotUse, kSlotsPerPage>;

constexpr unsigned run_order(SlotUse use) { return use == kEmpty ? 0 : 1; }

/// Leaves a longest increasing subsequence in place.
void keep_most_in_place(const RowOrder& order, SlotUses& uses) {
  std::vector<std::uint8_t> least_ends;  // For each length, the lowest slot that ends such a subsequence.
  std::array<std::uint8_t, kSlotsPerPage> before{};
  for (const std::uint8_t slot : order) {
    const auto place = std::ranges::lower_bound(least_ends, slot);
    before[slot] = place == least_ends.begin() ? slot : place[-1];
    (place == least_ends.end() ? least_ends.emplace_back() : *place) = slot;
  }
  if (least_ends.empty()) return;
  for (std::uint8_t slot = least_ends.back(); uses[slot] != kInPlace; slot = before[slot])
    uses[slot] = kInPlace;
}

/// Runs of slots with one use, then each stray's place among the rows in place and the strays before it.
bits::BitWriter spell_order(const RowOrder& order, const SlotUses& uses, std::size_t slots) {
  bits::BitWriter out;
  for (std::size_t slot = 0, end = 0; slot < slots; slot = end) {
    while (end < slots && uses[end] == uses[slot]) ++end;
    if (slot == 0) {
      out.up_to(uses[slot], kEmpty);
    } else {
      out.bits((uses[slot] + kSlotUses - uses[slot - 1]) % kSlotUses - 1, 1);
    }
    out.golomb(end == slots ? 0 : end - slot, run_order(uses[slot]));
  }
  std::array<std::uint8_t, kSlotsPerPage> rows{};
  std::array<std::uint8_t, kSlotsPerPage> placed{};
  for (std::size_t row = 0; row < order.size(); ++row) {
    rows[order[row]] = static_cast<std::uint8_t>(row);
    placed[row] = uses[order[row]] == kInPlace ? 1 : 0;
  }
  auto placed_count = static_cast<std::size_t>(std::ranges::count(placed, 1));
  for (std::size_t slot = 0; slot < slots; ++slot) {
    if (uses[slot] != kStray) continue;
    out.up_to(std::count(placed.begin(), placed.begin() + rows[slot], 1), placed_count++);
    placed[rows[slot]] = 1;
  }
  return out;
}

}  // namespace

RowOrder order_rows(const ColumnRefs& columns, const Column* keys) {
  RowOrder order;
  order.reserve(columns.front()->size());
  for (std::size_t slot = 0; slot < columns.front()->size(); ++slot) {
    if (std::ranges::any_of(columns, [&](const Column* column) { return column->present[slot] != 0; }))
      order.push_back(static_cast<std::uint8_t>(slot));
  }
  const auto key = [keys](std::uint8_t slot) { return keys->text(slot); };
  if (keys != nullptr && !std::ranges::is_sorted(order, {}, key)) std::ranges::stable_sort(order, {}, key);
  return order;
}

RowOrder order_rows_like(const ColumnRefs& columns, std::span<const std::uint8_t> earlier) {
  std::array<std::size_t, kSlotsPerPage> ranks;
  ranks.fill(earlier.size());
  for (std::size_t rank = 0; const std::uint8_t slot : earlier) ranks[slot] = rank++;
  RowOrder order = order_rows(columns, nullptr);
  std::ranges::stable_sort(order, {}, [&](std::uint8_t slot) { return ranks[slot]; });
  return order;
}

void write_row_order(bits::BitWriter& out, const RowOrder& order, std::size_t slots) {
  SlotUses uses;
  uses.fill(kEmpty);
  for (const std::uint8_t slot : order) uses[slot] = kStray;
  const bits::BitWriter all_strays = spell_order(order, uses, slots);
  keep_most_in_place(order, uses);
  const bits::BitWriter few_strays = spell_order(order, uses, slots);
  out.append(few_strays.bit_count() <= all_strays.bit_count() ? few_strays : all_strays);
}

void read_row_order(bits::BitReader& in, RowOrder& order, std::size_t slots) {
  std::array<std::array<std::uint8_t, kSlotsPerPage>, kSlotUses> slots_by_use;
  std::array<std::size_t, kSlotUses> counts{};
  SlotUse use = kInPlace;
  for (std::size_t slot = 0; slot < slots;) {
    use = static_cast<SlotUse>(slot == 0 ? in.up_to(kEmpty) : (use + 1 + in.bits(1)) % kSlotUses);
    const std::size_t run = in.bounded(slots - slot, run_order(use));
    for (const std::size_t end = run == 0 ? slots : slot + run; slot < end; ++slot)
      slots_by_use[use][counts[use]++] = static_cast<std::uint8_t>(slot);
  }
  order.reserve(kSlotsPerPage);
  order.assign(slots_by_use[kInPlace].begin(), slots_by_use[kInPlace].begin() + counts[kInPlace]);
  for (const std::uint8_t slot : std::span(slots_by_use[kStray]).first(counts[kStray]))
    order.insert(order.begin() + static_cast<std::ptrdiff_t>(in.up_to(order.size())), slot);
}

}  // namespace kestrel::page_codec
