// Spells a schema, its rows and its batches.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "lab/workload/generate/text_file.h"

namespace kestrel::lab::generate {

struct Column {
  std::string_view name;
  std::string_view type;
  int width = 8;
  int scale = 0;  ///< Of a decimal.

  /// A number that is not negative, given in units of its last digit.
  [[nodiscard]] std::string spell(std::int64_t digits) const;
};

/// One cell for each column, the key first. No cell has a quote, a backslash or a control character.
using Row = std::vector<std::string>;

/// `groups` is the inside of a JSON list, and empty to name none.
void write_table_schema(TextFile& out, std::span<const Column> columns, std::string_view groups);
void write_header(TextFile& out, std::span<const Column> columns);
void write_row(TextFile& out, const Row& row);

/// One line of updates.jsonl.
class Batch {
 public:
  explicit Batch(std::span<const Column> columns) : columns_(columns) {}

  /// Sets the cells that are not empty.
  void set(const Row& row);
  void remove(std::string_view key) { removals_.push_back(fmt::format("\"{}\"", key)); }
  [[nodiscard]] std::size_t size() const { return sets_.size() + removals_.size(); }
  void write(TextFile& out, std::int64_t at_ms) const;

 private:
  std::span<const Column> columns_;
  std::vector<std::string> sets_;
  std::vector<std::string> removals_;
};

}  // namespace kestrel::lab::generate
