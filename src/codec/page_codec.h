// Codes the columns of one group, a page at a time, against a model that is learned from the data.
#pragma once

#include <memory>

#include "record/column.h"
#include "record/schema.h"

namespace kestrel {

/// How long a terminal may take to decode a page.
enum class DecodeBudget : std::uint8_t {
  kInstant,  ///< Keys and the first group, which a warm read decodes 500 times in a few milliseconds.
  kRelaxed,
};

/// Immutable, cheap to copy and safe to share between threads. Any model codes any columns of its fields.
class PageCodec {
 public:
  /// Deterministic. `sample` may be empty. The serialized model stays within `max_model_bytes`, if that
  /// allows for the model of an empty sample.
  static PageCodec train(const std::vector<Field>& fields, const std::vector<ColumnRefs>& sample,
                         DecodeBudget budget, std::size_t max_model_bytes);
  /// Throws FormatError.
  static PageCodec parse(const std::vector<Field>& fields, ByteView model);
  [[nodiscard]] Bytes serialize() const;

  /// Codes up to kSlotsPerPage rows. Equal columns give equal bytes.
  [[nodiscard]] Bytes encode(const ColumnRefs& columns) const;
  /// Replaces `columns` with at least the first `rows` rows, or all if there are fewer. Throws FormatError.
  /// Those before `first` may be left without values, which is quicker.
  void decode(ByteView page, std::vector<Column>& columns, std::size_t rows = kSlotsPerPage,
              std::size_t first = 0) const;
  /// A row that holds `text`, in a page of one text column. It is quicker than decode(), most of all when the
  /// rows are in order. Throws FormatError.
  [[nodiscard]] std::optional<std::size_t> find(ByteView page, std::string_view text) const;

  /// The bits that each column takes in encode(), for measurements. Zeros if nothing has been learned.
  [[nodiscard]] std::vector<double> bits_by_column(const ColumnRefs& columns) const;

  /// What the model occupies in a terminal's cache.
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Model;
  explicit PageCodec(std::shared_ptr<const Model> model) : model_(std::move(model)) {}
  std::shared_ptr<const Model> model_;
};

}  // namespace kestrel
