// Some of the market's records as they should stand: the initial ones, with the batches applied so far.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <span>

#include "lab/workload/layout.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::check {

class Model {
 public:
  /// One cell's new value, or the delisting of a record.
  struct Change {
    std::uint32_t row = 0;
    std::uint32_t column = 0;
    workload::Digest value = 0;
  };

  /// Loads the records of `keys` from records.csv, and knows nothing of any other. Values of the `followed`
  /// fields are also kept as keys, and those of the `numbers` as they are.
  Model(const std::filesystem::path& workload, const workload::Layout& layout,
        std::span<const workload::Digest> keys, const std::set<std::size_t>& followed,
        std::span<const std::size_t> numbers = {});

  /// What a batch does to the model's records. May be called from many threads.
  [[nodiscard]] std::vector<Change> changes_in(const workload::UpdateBatch& batch) const;
  void apply(std::span<const Change> changes);

  [[nodiscard]] workload::Digest record(workload::Digest key, std::span<const std::uint32_t> fields) const;
  /// The key that a followed field names, or kNoValue.
  [[nodiscard]] workload::Digest follow(workload::Digest key, std::size_t field) const;
  /// kNoValue if the record is absent or the field empty.
  [[nodiscard]] workload::Digest cell(workload::Digest key, std::size_t field) const {
    return row_of(key)[field];
  }
  /// The digits of one of the `numbers`, whose cell has a value.
  [[nodiscard]] std::int64_t digits(workload::Digest key, std::size_t field) const {
    return static_cast<std::int64_t>(row_of(key)[number_columns_[field]]);
  }
  [[nodiscard]] const workload::Layout& layout() const { return layout_; }
  /// For a model with no `numbers`: whether the change makes a followed field name the key that is its value.
  [[nodiscard]] bool names_key(const Change& change) const {
    return change.column >= layout_.field_count() && change.value != workload::kNoValue;
  }

 private:
  static constexpr std::uint32_t kDelisting = UINT32_MAX;

  void add_change(std::vector<Change>& changes, std::uint32_t row, std::size_t field,
                  std::string_view spelling) const;
  [[nodiscard]] const workload::Digest* row_of(workload::Digest key) const {
    return &cells_[rows_.at(key) * columns_];
  }

  const workload::Layout& layout_;
  /// A row has a column for each field, and then one for each followed field as a key, and for each number.
  std::size_t columns_;
  std::vector<std::uint32_t> key_columns_;     ///< By field. Zero for one that is not followed.
  std::vector<std::uint32_t> number_columns_;  ///< Likewise.
  absl::flat_hash_map<workload::Digest, std::uint32_t> rows_;
  std::vector<workload::Digest> cells_;  ///< A record is listed if its key field has a value.
};

}  // namespace kestrel::lab::check
