// Tells the feed's marks of dropped keys from other values. A feed of 0.5.0 may use the mark's name for a
// field of its own, whose values no load may replace.
#pragma once

#include "tools/loader/feed_view.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {

/// Throws LoadRefused unless the key's value in the mark's field is none, or one that the ledger has as a
/// drop.
void check_is_mark(std::string_view key, const Value& value, const FeedView& feed);

/// Before a marked key loses its mark or its record. Release 0.5.0 entered a first file's own dates as drops,
/// so this throws LoadRefused for any drop of that release.
void check_proven_mark(std::string_view key, const FeedView& feed, const Checks& overruled);

/// Has the ledger take every such drop for a mark from now on, but those of the sorted keys `relisted`.
void plan_acceptance_of_marks(std::span<const std::string_view> relisted, const FeedView& feed,
                              LoadPlan& plan);

}  // namespace kestrel::loader
