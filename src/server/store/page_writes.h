// Copy-on-write changes to a page that the store alone holds.
#pragma once

#include "base/record/unshare.h"
#include "server/store/page.h"

namespace kestrel::store {

/// Sets `replaced` to the value that was there. Throws FormatError if the edit does not fit it.
void apply_edit(Page& page, const Edit& edit, Value& replaced);
void fill_slot(Page& page, std::size_t slot, const Row& row);
void empty_slot(Page& page, std::size_t slot);
void set_value(Page& page, std::size_t slot, std::size_t field, const Value& value);

}  // namespace kestrel::store
