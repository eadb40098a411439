// What was learned about one group's columns.
#pragma once

#include <variant>

#include "base/record/schema.h"
#include "format/page_codec/number_model.h"
#include "format/page_codec/text_model.h"

namespace kestrel::page_codec {

using ColumnModel = std::variant<NumberModel, TextModel>;

inline int column_of(const ColumnModel& model) {
  return std::visit([](const auto& held) { return held.column; }, model);
}

struct PageModel {
  [[nodiscard]] SheetShape layout() const { return {static_cast<int>(textual.size())}; }
  [[nodiscard]] std::size_t heap_bytes() const;

  /// A longer page is cut into equal segments that each stand alone, so that one row can be had sooner.
  std::size_t segment_rows = kSlotsPerPage;
  std::vector<bool> textual;         ///< By column.
  std::vector<ColumnModel> columns;  ///< In coding order. With none at all, pages are stored plainly.
};

/// The model of an empty sample.
PageModel plain_model(const std::vector<Field>& fields);

Bytes write_page_model(const PageModel& model);
/// Throws FormatError.
PageModel read_page_model(const std::vector<Field>& fields, ByteView bytes);

}  // namespace kestrel::page_codec
