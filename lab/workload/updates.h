// A workload's updates: updates.jsonl as a stream, and any batch by its number.
#pragma once

#include <memory>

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

/// A batch, and the text that it points into. Each thread that reads Updates needs its own.
struct UpdateBuffer {
  UpdateBatch batch;
  std::string text;
  simdjson::dom::parser parser;
};

/// Any number of threads may read any batches at once.
class Updates {
 public:
  struct Line {
    Duration at{};
    std::uint32_t records = 0;
  };

  virtual ~Updates() = default;

  /// One for each batch, in time order.
  [[nodiscard]] const std::vector<Line>& lines() const { return lines_; }
  /// The batch is good until the buffer is used again.
  virtual const UpdateBatch& read(std::size_t line, UpdateBuffer& buffer) const = 0;

 protected:
  std::vector<Line> lines_;
};

/// Parses the whole of updates.jsonl once, on many threads, so that a bad line throws its InputError now and
/// the kernel has the file in memory.
std::unique_ptr<Updates> index_updates(const std::filesystem::path& workload);

}  // namespace kestrel::lab::workload
