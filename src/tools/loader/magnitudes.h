// Holds a file's numbers against those that the feed has for the same keys.
#pragma once

#include <map>
#include <set>

#include "tools/loader/load_plan.h"

namespace kestrel::loader {

/// Markets move each value by its own factor. Another unit, or a number that was split at its thousands,
/// moves many by one power of ten.
class Magnitudes {
 public:
  /// Both must outlive it.
  Magnitudes(const Schema& schema, const importer::FileRecords& file)
      : schema_(schema), file_(file), columns_(schema.fields.size()) {}

  /// For the file's record of that index.
  void add(std::size_t index, FieldIndex field, const Value& live, const Value& given);
  /// Throws LoadRefused if a column seems to be in another unit than the feed's, or to be the feed's rounded.
  void check(const Checks& overruled) const;

 private:
  /// The values that moved by about one power of ten.
  struct Move {
    std::size_t count = 0;
    std::set<std::int64_t> live;  ///< A few that differ.
    std::set<std::int64_t> given;
    std::size_t example = 0;  ///< A record's index.
    std::int64_t example_was = 0;
  };
  struct Column {
    std::size_t compared = 0;
    std::size_t steady = 0;
    std::size_t changed = 0;
    std::size_t rounded_up = 0;
    std::size_t rounded_down = 0;
    std::size_t finer = 0;      ///< The feed's values with more decimals than any of the file's.
    std::map<int, Move> moves;  ///< By the power.
  };

  [[nodiscard]] bool is_change_of_unit(const Column& column, int power) const;

  const Schema& schema_;
  const importer::FileRecords& file_;
  std::vector<Column> columns_;
};

}  // namespace kestrel::loader
