// The market as it should stand: the initial records, and the batches applied so far.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <span>

#include "lab/workload/layout.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::check {

class Model {
 public:
  /// Loads records.csv. Values of the `followed` fields are also kept as keys.
  Model(const std::filesystem::path& workload, const workload::Layout& layout,
        std::set<std::size_t> followed);

  void apply(const workload::UpdateBatch& batch);

  [[nodiscard]] workload::Digest record(workload::Digest key, std::span<const std::uint32_t> fields) const;
  /// The key that a followed field names, or kNoValue.
  [[nodiscard]] workload::Digest follow(workload::Digest key, std::size_t field) const;

 private:
  using Row = std::vector<workload::Digest>;

  Row& list(std::string_view key);
  void set(Row& row, std::size_t field, std::string_view spelling);

  const workload::Layout& layout_;
  std::set<std::size_t> followed_;
  absl::flat_hash_map<workload::Digest, Row> rows_;
  absl::flat_hash_map<workload::Digest, workload::Digest> key_of_value_;
};

}  // namespace kestrel::lab::check
