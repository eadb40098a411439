// Grows a context tree from examples, always making the split that saves the most bits.
#pragma once

#include "codec/examples.h"

namespace kestrel::codec {

struct TreeLimits {
  std::size_t leaves = 1;
  std::size_t depth = 0;
  std::size_t bytes = SIZE_MAX;  ///< Roughly, once written.
  double least_gain = 0;         ///< The bits for each example that a further step of the walk must save.
};

/// Replaces the examples' tree.
void learn_tree(const Examples& examples, const TreeLimits& limits);
/// Keeps the questions and choices of the examples' tree, and replaces its probabilities.
void recount_tree(const Examples& examples);

}  // namespace kestrel::codec
