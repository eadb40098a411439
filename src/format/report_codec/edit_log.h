// A byte-aligned list of edits to one page. It is cheap to append to, and is never sent.
#pragma once

#include <algorithm>
#include <span>

#include "base/record/layout.h"

namespace kestrel::report_codec {

/// The field of an edit that empties its whole slot.
inline constexpr FieldIndex kEveryField = UINT16_MAX;

/// What a log's writers and readers must agree on.
struct LogBasis {
  std::int64_t anchor = 0;     ///< Numbers near this, such as recent timestamps, take fewer bytes.
  FieldIndex first_field = 0;  ///< No edit has a lower field.
};

/// Terminals write every edit of the feed with this.
class EditLogWriter {
 public:
  /// Starts a run of one page's edits, which can follow any other run that has the same basis.
  void begin(LogBasis basis) {
    basis_ = basis;
    slot_ = kSlotsPerPage;
  }
  void append(const Edit& edit);

  [[nodiscard]] ByteView bytes() const { return ByteView(room_).first(size_); }
  void clear() {
    size_ = 0;
    if (room_.size() > kMaxFrameBytes) room_ = Bytes();
  }

 private:
  Bytes room_;
  std::size_t size_ = 0;
  LogBasis basis_;
  std::size_t slot_ = kSlotsPerPage;
  FieldIndex next_field_ = 0;
  std::int64_t nearby_ = 0;
};

/// Appends edits of one page.
void append_edits(std::span<const Edit> edits, LogBasis basis, Bytes& log);

/// An anchor that suits these changes: `previous` if it is near one of their large numbers or they have none
/// at hand, and otherwise one of those.
std::int64_t anchor_for(const Changes& changes, std::int64_t previous);

class EditLogReader {
 public:
  EditLogReader(ByteView log, LogBasis basis, PageNumber page) : in_(log), basis_(basis), page_(page) {}
  /// False at the end. Throws FormatError.
  bool next(Edit& edit);

 private:
  Reader in_;
  LogBasis basis_;
  PageNumber page_;
  std::size_t slot_ = 0;
  std::size_t next_field_ = 0;
  std::int64_t nearby_ = 0;
};

/// Takes the leading edits that belong to one record.
inline std::span<const Edit> take_record(std::span<const Edit>& edits) {
  const auto end = std::ranges::find_if(edits, [&](const Edit& edit) { return edit.id != edits.front().id; });
  const std::span<const Edit> record(edits.begin(), end);
  edits = edits.subspan(record.size());
  return record;
}

/// Applies an edit to the record that it names.
inline void apply_edit(const Edit& edit, Row& row) {
  if (edit.field == kEveryField) {
    std::ranges::fill(row, Value{});
    return;
  }
  if (edit.field >= row.size()) row.resize(edit.field + 1);
  edit.apply_to(row[edit.field]);
}

}  // namespace kestrel::report_codec
