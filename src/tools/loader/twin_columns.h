// Finds columns of numbers that have changed places, where no header tells them apart.
#pragma once

#include <array>

#include "tools/loader/load_plan.h"

namespace kestrel::loader {

class TwinColumns {
 public:
  /// The schema and the file must outlive it.
  TwinColumns(const Schema& schema, const importer::Source& source, const importer::FileRecords& file);

  /// For the file's record of that index. `live` has the feed's value for each of the file's fields.
  void add(std::size_t index, const Row& live);
  /// Throws LoadRefused if two have each other's values, or the one that was the greater is now the less.
  void check(const Checks& overruled) const;

 private:
  struct Pair {
    std::size_t left = 0;  ///< Among the file's fields.
    std::size_t right = 0;
    std::size_t compared = 0;  ///< The records in which they differ, in the feed and in the file.
    std::size_t exchanged = 0;
    bool has_negatives = false;             ///< They may be changes, which a market does reverse.
    std::array<std::size_t, 2> reversed{};  ///< By whether the left was the less.
  };

  const Schema& schema_;
  const importer::FileRecords& file_;
  bool has_header_;
  std::vector<Pair> pairs_;
};

}  // namespace kestrel::loader
