// A workload's updates.jsonl, as a stream.
#pragma once

#include "lab/workload/json_file.h"

namespace kestrel::lab::workload {

/// One atomic batch. Its deletions apply after its sets.
struct UpdateBatch {
  struct Set {
    std::string_view key;
    std::vector<std::pair<std::string_view, std::string_view>> fields;
  };
  Duration at{};
  std::vector<Set> sets;
  std::vector<std::string_view> deletions;

  [[nodiscard]] std::size_t records() const { return sets.size() + deletions.size(); }
};

class UpdateStream {
 public:
  explicit UpdateStream(const std::filesystem::path& workload) : lines_(workload / "updates.jsonl") {}

  /// Null at the end, and good until the next call. Throws InputError.
  const UpdateBatch* next();

 private:
  JsonLines lines_;
  UpdateBatch batch_;
};

}  // namespace kestrel::lab::workload
