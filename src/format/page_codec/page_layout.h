// The head of a coded page, and where its segments lie.
#pragma once

#include "format/page_codec/row_order.h"
#include "format/page_codec/segment.h"

namespace kestrel::page_codec {

enum class PageForm : std::uint8_t {
  kPlain,
  kInOrder,    ///< Modelled, with a row for every slot in turn.
  kReordered,  ///< Modelled, with the order of its rows spelled out.
};

/// `ascending` marks one text column whose rows ascend.
void write_page_head(Writer& out, std::size_t slots, PageForm form, bool ascending = false);
void write_segments(Writer& out, std::span<const Bytes> segments);

/// Describes one page after another, keeping its storage. Its calls throw FormatError.
class PageLayout {
 public:
  /// Reads what needs no model, and returns the rest of the page.
  ByteView read_head(ByteView page);
  void read(const PageModel& model, ByteView page);

  /// The slots that have rows, in the order of the rows.
  [[nodiscard]] RowSlots order() const;
  [[nodiscard]] std::optional<std::size_t> row_of(std::size_t slot) const;
  [[nodiscard]] RowSlots rows(std::size_t segment) const {
    return segment_of(order(), rows_in_each, segment);
  }

  std::size_t slots = 0;
  PageForm form = PageForm::kPlain;
  bool ascending = false;
  ByteView plain_rows;
  std::size_t rows_in_each = 0;
  std::vector<ByteView> segments;

 private:
  RowOrder spelled_;
};

}  // namespace kestrel::page_codec
