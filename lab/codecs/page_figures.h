// What a store's pages take, in bytes and in time.
#pragma once

#include "store/store.h"

namespace kestrel::lab {

/// Trains on some pages of `learned_from`, codes the store's others, checks that each comes back whole, and
/// prints a table.
void print_page_figures(const Store& store, const Store& learned_from, std::size_t max_model_bytes);

}  // namespace kestrel::lab
