// The market as it should stand: the initial records, and the batches applied so far.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <span>

#include "lab/workload/layout.h"
#include "lab/workload/updates.h"

namespace kestrel::lab {

class Model {
 public:
  /// Loads records.csv. Values of the `followed` fields are also kept as keys.
  Model(const std::filesystem::path& workload, const Layout& layout, std::set<std::size_t> followed);

  void apply(const UpdateBatch& batch);

  [[nodiscard]] Digest record(Digest key, std::span<const std::uint32_t> fields) const;
  /// The key that a followed field names, or kNoValue.
  [[nodiscard]] Digest follow(Digest key, std::size_t field) const;

 private:
  using Row = std::vector<Digest>;

  Row& list(std::string_view key);
  void set(Row& row, std::size_t field, std::string_view spelling);

  const Layout& layout_;
  std::set<std::size_t> followed_;
  absl::flat_hash_map<Digest, Row> rows_;
  absl::flat_hash_map<Digest, Digest> key_of_value_;
};

}  // namespace kestrel::lab
