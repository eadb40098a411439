// Tells the feed's marks of dropped keys from other values. A feed of 0.5.0 may use the mark's name for a
// field of its own, whose values no load may replace.
#pragma once

#include <set>

#include "tools/loader/feed_view.h"

namespace kestrel::loader {

class OwnMarks {
 public:
  /// The view must outlive it.
  explicit OwnMarks(const FeedView& feed);

  /// Throws LoadRefused if the key's value in the mark's field may be no mark.
  void check(std::string_view key, const Value& value) const;
  /// The same for every key that the source may seem to have dropped, since its first file had a date there.
  void check_all_of(loads::SourceNumber source) const;

 private:
  const FeedView& feed_;
  /// Those whose files fill that field and are no exports. Release 0.5.0 entered such dates as drops.
  std::set<loads::SourceNumber> filling_sources_;
};

}  // namespace kestrel::loader
