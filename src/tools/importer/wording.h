// What stays the same from day to day in a title, a remark or a trailer.
#pragma once

#include "base/csv/row_reader.h"

namespace kestrel::importer {

struct Wording {
  enum class Kind : std::uint8_t {
    kLabel,    ///< It has only dates, figures and the words of totals and trailers, as "End of file" has.
    kSection,  ///< It has only the words of sections' titles, as "Fixed income" has.
    kUnknown,
  };

  /// The line's words, with one # for each run of figures, dates, times and codes.
  std::string words;
  Kind kind = Kind::kUnknown;

  static Wording of(const csv::TableRow& row);
};

}  // namespace kestrel::importer
