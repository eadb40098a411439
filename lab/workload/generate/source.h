// The records of a workload, and how they change.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "lab/workload/generate/text_file.h"

namespace kestrel::lab::generate {

inline constexpr std::int64_t kBatchIntervalMs = 5;

/// A record that is listed at the start, and how much readers want it.
struct Readable {
  std::string key;
  double interest = 1;
};

struct ReadFields {
  std::string_view few;   ///< What is read in place of whole records, as the inside of a JSON list.
  std::string_view link;  ///< The field that dependent reads follow.
};

class Source {
 public:
  virtual ~Source() = default;

  virtual void write_schema(TextFile& out) const = 0;
  /// Writes records.csv in key order, and returns what it listed.
  virtual std::vector<Readable> write_records(TextFile& out) = 0;
  /// Writes the batches of one interval. Returns how many records they update, which may pass `wanted`.
  virtual std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) = 0;
  [[nodiscard]] virtual ReadFields read_fields() const = 0;
};

}  // namespace kestrel::lab::generate
