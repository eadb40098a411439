#include "codec/edit_log.h"

#include "record/limits.h"

namespace kestrel {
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

/// Writes into room that has been made beforehand. Terminals do this for every edit of the feed.
class LogWriter {
 public:
  static std::size_t most_bytes(const Edit& edit) {
    const auto* text = std::get_if<std::string>(&edit.value);
    return 14 + (text != nullptr ? text->size() : 0);
  }

  LogWriter(std::uint8_t* out, LogBasis basis) : out_(out), basis_(basis) {}
  [[nodiscard]] std::uint8_t* end() const { return out_; }

  void append(const Edit& edit) {
    const bool new_slot = slot_of(edit.id) != slot_ || edit.field < next_field_;
    if (new_slot) {
      slot_ = slot_of(edit.id);
      next_field_ = basis_.first_field;
      nearby_ = basis_.anchor;
    }
    const Kind kind = kind_of(edit, nearby_);
    const std::uint64_t skipped = kind == kEmptySlot ? 0 : edit.field - next_field_;
    varint(skipped << kSkipShift | static_cast<unsigned>(kind) << kKindShift | (new_slot ? 1U : 0U));
    if (new_slot) *out_++ = static_cast<std::uint8_t>(slot_);
    if (kind != kEmptySlot) next_field_ = edit.field + 1;

    if (kind == kText) {
      varint(std::get<std::string>(edit.value).size());
      out_ = std::ranges::copy(as_bytes(std::get<std::string>(edit.value)), out_).out;
    } else if (kind == kNearbyNumber) {
      const std::int64_t number = std::get<std::int64_t>(edit.value);
      varint(zigzag(wrapping_subtract(number, std::exchange(nearby_, number))));
    } else if (kind == kNumber || kind == kDifference) {
      varint(zigzag(std::get<std::int64_t>(edit.value)));
    }
  }

 private:
  void varint(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7U) *out_++ = static_cast<std::uint8_t>(number | 0x80U);
    *out_++ = static_cast<std::uint8_t>(number);
  }

  std::uint8_t* out_;
  LogBasis basis_;
  std::size_t slot_ = kSlotsPerPage;
  FieldIndex next_field_ = 0;
  std::int64_t nearby_ = 0;
};

template <typename Filter>
void append_chosen(std::span<const Edit> edits, LogBasis basis, Bytes& log, Filter chosen) {
  std::size_t room = 0;
  for (const Edit& edit : edits) room += LogWriter::most_bytes(edit);
  log.resize(log.size() + room);
  LogWriter out(log.data() + log.size() - room, basis);
  for (const Edit& edit : edits) {
    if (chosen(edit)) out.append(edit);
  }
  log.resize(static_cast<std::size_t>(out.end() - log.data()));
}

/// Adds an edit to the merged edits of its slot: an emptying first, if there is one, and then by field.
void merge_edit(Edit edit, std::vector<Edit>& slot) {
  if (edit.field == kEveryField) slot.clear();
  const auto place = std::ranges::find_if(
      slot, [&](const Edit& earlier) { return earlier.field != kEveryField && earlier.field >= edit.field; });
  if (place == slot.end() || place->field != edit.field) {
    slot.insert(place, std::move(edit));
  } else {
    edit.apply_to(place->value);
    place->relative = place->relative && edit.relative;
  }
}

}  // namespace

void append_edits(std::span<const Edit> edits, LogBasis basis, Bytes& log) {
  append_chosen(edits, basis, log, [](const Edit&) { return true; });
}

void append_group(const Layout& layout, GroupIndex group, std::span<const Edit> edits, std::int64_t anchor,
                  Bytes& log) {
  append_chosen(edits, {anchor, layout.fields(group).front()}, log, [&](const Edit& edit) {
    return edit.field == kEveryField || layout.group_of(edit.field) == group;
  });
}

Bytes merge_log(ByteView log, LogBasis basis) {
  thread_local std::array<std::vector<Edit>, kSlotsPerPage> slots;
  for (std::vector<Edit>& slot : slots) slot.clear();
  EditLogReader in(log, basis, 0);
  for (Edit edit; in.next(edit);) merge_edit(edit, slots[edit.id]);
  Bytes merged;
  merged.reserve(log.size() * 2);
  for (const std::vector<Edit>& slot : slots) {
    if (!slot.empty()) append_edits(slot, basis, merged);
  }
  return merged;
}

std::int64_t anchor_for(const Changes& changes, std::int64_t previous) {
  constexpr std::size_t kLookedAt = 64;
  constexpr std::uint64_t kLarge = std::uint64_t{1} << 40U;
  for (const Edit& edit : std::span(changes.edits).first(std::min(kLookedAt, changes.edits.size()))) {
    const auto* number = std::get_if<std::int64_t>(&edit.value);
    if (number != nullptr && !edit.relative && zigzag(*number) > kLarge) return *number;
  }
  return previous;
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

bool PageEdits::next() {
  if (removals_.empty() && listings_.empty() && edits_.empty()) return false;
  page_ = page_of(std::min({removals_.empty() ? UINT32_MAX : removals_.front(),
                            listings_.empty() ? UINT32_MAX : listings_.front().id,
                            edits_.empty() ? UINT32_MAX : edits_.front().id}));
  spelled_.clear();
  for (; !removals_.empty() && page_of(removals_.front()) == page_; removals_ = removals_.subspan(1)) {
    spelled_.push_back({.id = removals_.front(), .field = kEveryField});
  }
  for (; !listings_.empty() && page_of(listings_.front().id) == page_; listings_ = listings_.subspan(1)) {
    const auto& [id, row] = listings_.front();
    for (std::size_t field = 0; field < row.size(); ++field) {
      if (has_value(row[field])) spelled_.push_back({id, static_cast<FieldIndex>(field), false, row[field]});
    }
  }
  const auto end = std::ranges::find_if(edits_, [&](const Edit& edit) { return page_of(edit.id) != page_; });
  current_ = {edits_.begin(), end};
  edits_ = edits_.subspan(current_.size());
  if (!spelled_.empty()) {
    spelled_.insert(spelled_.end(), current_.begin(), current_.end());
    current_ = spelled_;
  }
  return true;
}

}  // namespace kestrel
