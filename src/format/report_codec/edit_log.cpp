#include "format/report_codec/edit_log.h"

#include "base/record/limits.h"

namespace kestrel::report_codec {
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

}  // namespace

void EditLogWriter::append(const Edit& edit) {
  constexpr std::size_t kMostBytesBesidesText = 14;
  const auto* text = std::get_if<std::string>(&edit.value);
  const std::size_t most = size_ + kMostBytesBesidesText + (text != nullptr ? text->size() : 0);
  if (most > room_.size()) room_.resize(most * 3 / 2);

  const bool new_slot = slot_of(edit.id) != slot_ || edit.field < next_field_;
  if (new_slot) {
    slot_ = slot_of(edit.id);
    next_field_ = basis_.first_field;
    nearby_ = basis_.anchor;
  }
  const Kind kind = kind_of(edit, nearby_);
  const std::uint64_t skipped = kind == kEmptySlot ? 0 : edit.field - next_field_;
  if (kind != kEmptySlot) next_field_ = edit.field + 1;
  std::uint8_t* out =
      put_varint(room_.data() + size_,
                 skipped << kSkipShift | static_cast<unsigned>(kind) << kKindShift | (new_slot ? 1U : 0U));
  if (new_slot) *out++ = static_cast<std::uint8_t>(slot_of(edit.id));

  if (kind == kText) {
    out = std::copy_n(as_bytes(*text).data(), text->size(), put_varint(out, text->size()));
  } else if (kind == kNearbyNumber) {
    const std::int64_t number = std::get<std::int64_t>(edit.value);
    out = put_varint(out, zigzag(wrapping_subtract(number, std::exchange(nearby_, number))));
  } else if (kind == kNumber || kind == kDifference) {
    out = put_varint(out, zigzag(std::get<std::int64_t>(edit.value)));
  }
  size_ = static_cast<std::size_t>(out - room_.data());
}

void append_edits(std::span<const Edit> edits, LogBasis basis, Bytes& log) {
  thread_local EditLogWriter out;
  out.clear();
  out.begin(basis);
  for (const Edit& edit : edits) out.append(edit);
  Writer(log).raw(out.bytes());
}

std::int64_t anchor_for(const Changes& changes, std::int64_t previous) {
  constexpr std::size_t kLookedAt = 64;
  constexpr std::uint64_t kNear = std::uint64_t{1} << 42U;
  std::int64_t anchor = previous;
  for (const Edit& edit : std::span(changes.edits).first(std::min(kLookedAt, changes.edits.size()))) {
    const auto* number = std::get_if<std::int64_t>(&edit.value);
    if (number == nullptr || edit.relative || zigzag(*number) < kNear) continue;
    if (zigzag(wrapping_subtract(*number, previous)) < kNear) return previous;
    anchor = *number;
  }
  return anchor;
}

bool EditLogReader::next(Edit& edit) {
  if (in_.done()) return false;
  const std::uint64_t tag = in_.varint();
  if ((tag & 1U) != 0) {
    slot_ = in_.fixed<std::uint8_t>();
    next_field_ = basis_.first_field;
    nearby_ = basis_.anchor;
  }
  const auto kind = static_cast<Kind>(tag >> kKindShift & 7U);
  edit.id = record_id(page_, slot_);
  edit.relative = kind == kDifference || kind == kIncrement;
  edit.field = kEveryField;
  if (kind != kEmptySlot) {
    next_field_ += (tag >> kSkipShift) + 1;
    if (next_field_ > kMaxFields) throw FormatError("an edit names no field");
    edit.field = static_cast<FieldIndex>(next_field_ - 1);
  }

  if (kind == kText) {
    edit.value = std::string(in_.text());
  } else if (kind == kNearbyNumber) {
    edit.value = nearby_ = wrapping_add(nearby_, in_.signed_varint());
  } else if (kind == kNumber || kind == kDifference) {
    edit.value = in_.signed_varint();
  } else if (kind == kIncrement) {
    edit.value = std::int64_t{1};
  } else {
    edit.value = std::monostate{};
  }
  return true;
}

}  // namespace kestrel::report_codec
