// Finds prices that have all been multiplied by one factor, as by a change of currency.
#pragma once

#include <map>

#include "tools/loader/load_plan.h"

namespace kestrel::loader {

struct PriceChange {
  std::size_t index = 0;
  std::int64_t live = 0;
  std::int64_t given = 0;

  [[nodiscard]] double factor() const { return static_cast<double>(given) / static_cast<double>(live); }
};

class CommonFactors {
 public:
  /// Both must outlive it. It watches the prices of the schema's valuation, and the fields named like one.
  CommonFactors(const Schema& schema, const importer::FileRecords& file);

  /// For the file's record of that index.
  void add(std::size_t index, FieldIndex field, const Value& live, const Value& given);
  /// Throws LoadRefused if nearly all of a column has moved further, or more evenly, than a market does, or
  /// has left its rows.
  void check(const Checks& overruled);

 private:
  [[nodiscard]] static bool is_common(std::span<const PriceChange> changes, const PriceChange& median);

  const Schema& schema_;
  const importer::FileRecords& file_;
  std::map<FieldIndex, std::vector<PriceChange>> columns_;
};

}  // namespace kestrel::loader
