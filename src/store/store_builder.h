// Builds a store in one go from rows in any order.
#pragma once

#include <deque>

#include "store/store.h"

namespace kestrel {

struct RepeatedKey {
  std::string key;
  std::size_t earlier_line = 0;
  std::size_t line = 0;
};

class StoreBuilder {
 public:
  explicit StoreBuilder(Schema schema) : schema_(std::move(schema)) {}

  /// `line` is only for reporting repeats. Throws InputError if the row is beyond the limits or the schema.
  void add(const Row& row, std::size_t line = 0);

  /// Version 0, in key order, with kLoadedSlotsPerPage records a page. Of rows with one key, the last counts.
  Store finish();
  /// What finish() met, by key.
  [[nodiscard]] const std::vector<RepeatedKey>& repeated_keys() const { return repeated_keys_; }

 private:
  struct PackedRow {
    std::string_view key;
    std::uint32_t value_bytes = 0;  ///< The other values follow the key in memory.
    std::size_t line = 0;
  };

  void sort_and_drop_repeats();
  [[nodiscard]] std::shared_ptr<Page> build_page(std::size_t begin, std::size_t end) const;

  Schema schema_;
  std::deque<Bytes> chunks_;
  std::vector<PackedRow> rows_;
  std::vector<RepeatedKey> repeated_keys_;
};

}  // namespace kestrel
