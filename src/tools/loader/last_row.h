// Judges a file's last record, which may be a trailer that fits every column.
#pragma once

#include <set>

#include "tools/loader/load_plan.h"

namespace kestrel::loader {

class LastRow {
 public:
  /// Both must outlive it.
  LastRow(const Schema& schema, const importer::FileRecords& file);

  /// For each of the file's records. `live` has the feed's value for each of the file's fields.
  void add(std::size_t index, const std::optional<Row>& live);
  /// Throws LoadRefused if it has two signs of a trailer. A heading that would replace a name is refused
  /// anywhere.
  void check(const Checks& overruled) const;

 private:
  /// What the other records have in one of the file's fields.
  struct Column {
    std::size_t filled = 0;
    std::size_t changed = 0;
    std::size_t labels = 0;
    std::optional<std::size_t> new_label;  ///< A record that has one in place of the feed's other text.
    std::optional<std::size_t> replaced;   ///< One with quite another text, and no number near the feed's.
    std::set<std::string> texts;           ///< The first that differ.
    double sum = 0;
    Value latest;
    std::size_t runs = 0;  ///< Of equal values. Names and prices have about one for each record.
  };

  void note_if_replaced(std::size_t index, const Row& row, const Row& live);
  [[nodiscard]] bool is_trailer() const;

  const Schema& schema_;
  const importer::FileRecords& file_;
  std::size_t index_ = 0;
  std::optional<Row> live_;
  std::vector<Column> columns_;
};

}  // namespace kestrel::loader
