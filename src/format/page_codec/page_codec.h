// Codes the columns of one group, a page at a time, against a model that is learned from the data.
#pragma once

#include <memory>

#include "base/record/column.h"
#include "base/record/schema.h"

namespace kestrel::page_codec {

/// Immutable, cheap to copy and safe to share between threads. Any model codes any columns of its fields.
class PageCodec {
 public:
  /// Throws FormatError.
  static PageCodec parse(const std::vector<Field>& fields, ByteView model);
  [[nodiscard]] Bytes serialize() const;

  /// Codes up to kSlotsPerPage rows. Equal columns give equal bytes. Given the page's `keys`, it codes the
  /// rows in their order, which is far shorter if the slots are not. Decoding never needs them.
  [[nodiscard]] Bytes encode(const ColumnRefs& columns, const Column* keys = nullptr) const;
  /// For a coder that lacks the keys. It also tries the order of rows of an earlier coding of the same page,
  /// which may be by another model. Throws FormatError.
  [[nodiscard]] Bytes encode_again(const ColumnRefs& columns, ByteView earlier) const;
  /// Replaces `columns` with at least the first `rows` rows, or all if there are fewer. Throws FormatError.
  /// Those before `first` may be left without values, which is quicker.
  void decode(ByteView page, std::vector<Column>& columns, std::size_t rows = kSlotsPerPage,
              std::size_t first = 0) const;
  /// A row that holds `text`, in a page of one text column. It is quicker than decode(), most of all when the
  /// rows were coded in order. Throws FormatError.
  [[nodiscard]] std::optional<std::size_t> find(ByteView page, std::string_view text) const;

  /// The bits that each column takes in encode(), for measurements. Zeros if nothing has been learned.
  [[nodiscard]] std::vector<double> bits_by_column(const ColumnRefs& columns,
                                                   const Column* keys = nullptr) const;

  /// What the model occupies in a terminal's cache.
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Model;
  explicit PageCodec(std::shared_ptr<const Model> model) : model_(std::move(model)) {}
  std::shared_ptr<const Model> model_;
};

}  // namespace kestrel::page_codec
