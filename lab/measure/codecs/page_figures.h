// What a store's pages take, in bytes and in time.
#pragma once

#include "format/page_codec/vectors.h"
#include "server/store/store.h"

namespace kestrel::lab::codecs {

struct PageOptions {
  std::size_t max_model_bytes = 60'000;
  std::size_t batch_pages = 128;  ///< Whole pages are coded and decoded so many at a time.
  bool shortened = false;         ///< As for a feed that leaves room in the cache.
  page_codec::Vectors vectors = page_codec::best_vectors();
};

/// Trains on some pages of `learned_from`, codes the store's others, checks that each comes back whole, and
/// prints a table.
void print_page_figures(const store::Store& store, const store::Store& learned_from,
                        const PageOptions& options);

}  // namespace kestrel::lab::codecs
