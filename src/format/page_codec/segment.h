// Some slots of a page, coded against a model: which are occupied, then their cells, a few rows at a time.
#pragma once

#include "base/record/column.h"
#include "format/page_codec/page_model.h"

namespace kestrel::page_codec {

struct SlotRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

/// The `index`th of a page's segments, which is empty if there are fewer.
SlotRange segment_of(std::size_t slots, std::size_t segment_slots, std::size_t index);

/// Gives the sheet a row for each slot of the range that has any value.
void open_sheet(Sheet& sheet, const ColumnRefs& columns, SlotRange range);

/// Adds to `bits_by_column`, if it is given, what each column took.
Bytes write_segment(const PageModel& model, const ColumnRefs& columns, SlotRange range,
                    std::span<double> bits_by_column = {});

// These throw FormatError.

/// Fills as much of the range as the columns reach. They have no values from its start on.
void read_segment(const PageModel& model, ByteView bytes, SlotRange range, std::vector<Column>& columns);

struct Sighting {
  std::optional<std::size_t> slot;
  bool passed = false;  ///< The segment's first text sorts after the one sought.
};

/// Looks for a text in a model's only column. With `sorted`, it gives up at once if the first is past it.
Sighting search_segment(const PageModel& model, ByteView bytes, SlotRange range, std::string_view text,
                        bool sorted);

}  // namespace kestrel::page_codec
