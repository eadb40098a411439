// Grows a context tree from examples, always making the split that saves the most bits.
#pragma once

#include "format/page_codec/examples.h"

namespace kestrel::page_training {

struct TreeLimits {
  std::size_t leaves = 1;
  std::size_t bytes = SIZE_MAX;        ///< Roughly, once written.
  std::size_t table_bytes = SIZE_MAX;  ///< A tree of one leaf drops its rarest symbols to keep within this.
  double least_trait_gain = 0;  ///< The bits for each example that asking about one more trait must save.
};

/// Replaces the examples' tree.
void learn_tree(const page_codec::Examples& examples, const TreeLimits& limits);
/// Keeps the questions and choices of the examples' tree, and replaces its probabilities.
void recount_tree(const page_codec::Examples& examples, std::size_t table_bytes);

}  // namespace kestrel::page_training
