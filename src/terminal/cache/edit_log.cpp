#include "terminal/cache/edit_log.h"

#include <utility>

namespace kestrel::core {
namespace {

// An edit is a tag, the slot if the tag's lowest bit is set, and a value. Above that bit the tag has three
// bits of kind, and then the number of fields skipped since the slot's last edit.
enum Kind : std::uint8_t { kNoValue, kDifference, kIncrement, kNumber, kNearbyNumber, kText, kEmptySlot };
constexpr unsigned kKindShift = 1;
constexpr unsigned kSkipShift = 4;
static_assert(kSlotsPerPage == 256, "a slot is one byte");

Kind kind_of(const Edit& edit, std::int64_t nearby) {
  if (edit.field == kEveryField) return kEmptySlot;
  const auto* number = std::get_if<std::int64_t>(&edit.value);
  if (number == nullptr) return has_value(edit.value) ? kText : kNoValue;
  if (edit.relative) return *number == 1 ? kIncrement : kDifference;
  return zigzag(wrapping_subtract(*number, nearby)) < zigzag(*number) ? kNearbyNumber : kNumber;
}

Value read_value_of(Kind kind, Reader& in, std::int64_t& nearby) {
  if (kind == kText) return std::string(in.text());
  if (kind == kNearbyNumber) return nearby = wrapping_add(nearby, in.signed_varint());
  if (kind == kNumber || kind == kDifference) return in.signed_varint();
  return kind == kIncrement ? Value(std::int64_t{1}) : Value();
}

}  // namespace

std::int64_t anchor_for(std::span<const Edit> edits) {
  std::int64_t anchor = 0;
  for (const Edit& edit : edits) {
    const auto* number = std::get_if<std::int64_t>(&edit.value);
    if (number != nullptr && !edit.relative && zigzag(*number) > zigzag(anchor)) anchor = *number;
  }
  return anchor;
}

void append_edits(std::span<const Edit> edits, std::int64_t anchor, Bytes& log) {
  Writer out(log);
  std::size_t slot = kSlotsPerPage;
  FieldIndex next_field = 0;
  std::int64_t nearby = anchor;
  for (const Edit& edit : edits) {
    const bool new_slot =
        std::exchange(slot, slot_of(edit.id)) != slot_of(edit.id) || edit.field < next_field;
    if (new_slot) std::tie(next_field, nearby) = std::pair(FieldIndex{0}, anchor);
    const Kind kind = kind_of(edit, nearby);
    const std::uint64_t skipped =
        kind == kEmptySlot ? 0 : edit.field - std::exchange(next_field, edit.field + 1);
    out.varint(skipped << kSkipShift | static_cast<unsigned>(kind) << kKindShift | (new_slot ? 1U : 0U));
    if (new_slot) out.fixed(static_cast<std::uint8_t>(slot));
    if (kind == kText) out.text(std::get<std::string>(edit.value));
    if (kind == kNumber || kind == kDifference) out.signed_varint(std::get<std::int64_t>(edit.value));
    if (kind != kNearbyNumber) continue;
    const std::int64_t number = std::get<std::int64_t>(edit.value);
    out.signed_varint(wrapping_subtract(number, std::exchange(nearby, number)));
  }
}

void EditLog::each_edit(const std::function<void(const Edit&)>& visit) const {
  Edit edit;
  std::size_t next_field = 0;
  std::int64_t nearby = anchor;
  for (Reader in(bytes); !in.done(); visit(edit)) {
    const std::uint64_t tag = in.varint();
    if ((tag & 1U) != 0) {
      edit.id = in.fixed<std::uint8_t>();
      next_field = 0;
      nearby = anchor;
    }
    const auto kind = static_cast<Kind>(tag >> kKindShift & 7U);
    if (kind != kEmptySlot) next_field += (tag >> kSkipShift) + 1;
    if (next_field > kMaxFields) throw FormatError("an edit names no field");
    edit.field = kind == kEmptySlot ? kEveryField : static_cast<FieldIndex>(next_field - 1);
    edit.relative = kind == kDifference || kind == kIncrement;
    edit.value = read_value_of(kind, in, nearby);
  }
}

}  // namespace kestrel::core
