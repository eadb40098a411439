// A list of words is learnt from all of a feed's records, and airs on every channel. So a feed that has both
// seats and several channels must have none, or a seat would get words of records that it was not sold.
#pragma once

#include "base/record/schema.h"

namespace kestrel::admin {

/// Whether the feed would show such words if it had seats.
[[nodiscard]] bool would_leak_words(const Schema& schema);
/// For a feed that has seats or is to get them. Throws InputError if it would.
void require_no_shared_words(const Schema& schema);
[[nodiscard]] Schema without_word_lists(Schema schema);

}  // namespace kestrel::admin
