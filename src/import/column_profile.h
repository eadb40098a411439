// What a column's cells say about its type.
#pragma once

#include "import/cell_reader.h"

namespace kestrel {

class ColumnProfile {
 public:
  ColumnProfile(std::string name, CellReader reader, std::optional<char> decimal_mark);

  void add(const TableRow& row);

  /// The narrowest type that holds every cell without loss. Adds to `notes` where a person should look.
  [[nodiscard]] Field field(std::vector<std::string>& notes) const;

 private:
  bool add_number(std::string_view cell);
  [[nodiscard]] Field number_field(std::vector<std::string>& notes) const;
  [[nodiscard]] std::string doubt() const;

  std::string name_;
  CellReader reader_;
  std::optional<char> decimal_mark_;
  std::size_t filled_ = 0;
  std::size_t numbers_ = 0;
  std::size_t times_ = 0;
  std::size_t longest_ = 0;
  std::int64_t whole_digits_ = 0;
  std::int64_t fraction_digits_ = 0;
  std::string odd_cell_;  ///< The first that is neither a number nor a time.
  std::uint64_t odd_line_ = 0;
};

}  // namespace kestrel
