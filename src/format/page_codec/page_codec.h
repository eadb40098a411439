// Codes the columns of one group, a page at a time, against a model that is learned from the data.
#pragma once

#include <memory>

#include "base/record/column.h"
#include "base/record/schema.h"
#include "format/page_codec/flat_values.h"
#include "format/page_codec/vectors.h"

namespace kestrel::page_codec {

/// Up to kSlotsPerPage rows to be coded.
struct PageToCode {
  ColumnRefs columns;
  /// If they are given, the rows are coded in their order, which is far shorter if the slots are not in it.
  /// Decoding never needs them.
  const Column* keys = nullptr;
  /// For a coder that lacks the keys: an earlier coding of the page by any model, whose order of rows it
  /// tries.
  ByteView earlier;
  bool rows_moved = true;  ///< Records may have changed slots since then, so the order of slots is tried too.
};

/// A row to be read. Its values go to the cells from `first_cell` on, one for each column.
struct WantedRow {
  ByteView page;
  std::size_t slot = 0;
  std::size_t first_cell = 0;
};

/// A text to be found in a page of one text column.
struct WantedText {
  ByteView page;
  std::string_view text;
  std::optional<std::size_t> slot;  ///< Set to one that holds it, if any does.
};

/// Immutable, cheap to copy and safe to share between threads. Any model codes any columns of its fields.
class PageCodec {
 public:
  /// Throws FormatError.
  static PageCodec parse(const std::vector<Field>& fields, ByteView model);
  [[nodiscard]] Bytes serialize() const;

  /// Equal pages give equal bytes. Numbers are coded side by side, so one call for many pages is several
  /// times quicker than a call for each. Throws FormatError if an earlier coding is damaged.
  [[nodiscard]] std::vector<Bytes> encode_all(std::span<const PageToCode> pages) const;
  [[nodiscard]] Bytes encode(const ColumnRefs& columns, const Column* keys = nullptr) const;

  // These throw FormatError. They decode many segments side by side, so one call for many pages is several
  // times quicker than a call for each. Items on the same page should stand together.

  /// Replaces `columns` with every row.
  void decode(ByteView page, std::vector<Column>& columns) const { decode({&page, 1}, {&columns, 1}); }
  /// Throws TooMuchText as soon as those that it decodes together have over `most_text` characters.
  void decode(std::span<const ByteView> pages, std::span<std::vector<Column>> columns,
              std::size_t most_text = SIZE_MAX) const;
  /// The cells must exist and have no values. They get none from a slot past a page's end.
  void read_rows(std::span<const WantedRow> wanted, FlatValues& values) const;
  /// It is quickest for pages whose rows were coded in order.
  void find_texts(std::span<WantedText> wanted) const;
  /// The same codec, held to other instructions than best_vectors(), for tests and measurements.
  [[nodiscard]] PageCodec with(Vectors vectors) const;

  /// About how many rows a segment has. A reader decodes half a segment to reach a row.
  [[nodiscard]] std::size_t segment_rows() const;
  /// Another model, which differs only in that. `rows` is from 1 to kSlotsPerPage.
  [[nodiscard]] PageCodec with_segment_rows(std::size_t rows) const;

  /// The bits that each column takes in encode(), for measurements. Zeros if nothing has been learned.
  [[nodiscard]] std::vector<double> bits_by_column(const ColumnRefs& columns,
                                                   const Column* keys = nullptr) const;

  /// What the model occupies in a terminal's cache.
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Model;
  explicit PageCodec(std::shared_ptr<const Model> model) : model_(std::move(model)) {}

  std::shared_ptr<const Model> model_;
  Vectors vectors_ = best_vectors();
};

}  // namespace kestrel::page_codec
