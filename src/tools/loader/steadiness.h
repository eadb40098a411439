// Holds the columns that a source calls steady against the feed's values for the same keys.
#pragma once

#include <map>

#include "tools/loader/load_plan.h"

namespace kestrel::loader {

/// Columns that have changed places or meaning alter most of their values at once.
class Steadiness {
 public:
  static constexpr std::size_t kMostPercent = 20;

  /// The schema and the file must outlive it.
  Steadiness(const Schema& schema, const importer::Source& source, const importer::FileRecords& file);

  /// For the file's record of that index.
  void add(std::size_t index, FieldIndex field, const Value& live, const Value& given);
  /// Throws LoadRefused if a column changes for too many of the keys compared, or of `keys` if that is more.
  /// Or if any text, steady or not, changes as a spreadsheet would change it.
  void check(std::size_t keys, const Checks& overruled) const;

 private:
  struct Column {
    std::size_t compared = 0;
    std::size_t changed = 0;
    std::size_t example = 0;  ///< A record's index.
    Value example_was;
  };

  [[nodiscard]] std::string example_of(FieldIndex index, const Column& column) const;

  const Schema& schema_;
  const importer::FileRecords& file_;
  bool all_steady_;
  std::map<FieldIndex, Column> columns_;
  std::optional<std::pair<FieldIndex, Column>> spoilt_;
};

}  // namespace kestrel::loader
