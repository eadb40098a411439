// Finds the one source that --take-over can mean, or says that there are several.
#pragma once

#include "tools/loader/series_choice.h"

namespace kestrel::loader {

struct TakeOver {
  SeriesId followed = kNoSeries;  ///< Its keys become the file's source's, which drops those that it lacks.
  std::set<SeriesId> superseded;  ///< These lose the file's keys, and keep their others.
};

/// `columns` is the kind that the file would have without a name. Throws InputError if the file could be
/// the next of several sources.
TakeOver choose_take_over(const SeriesChoice& choice, std::uint32_t columns);

}  // namespace kestrel::loader
