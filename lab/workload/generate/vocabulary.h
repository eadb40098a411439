// Made-up words, some far more common than others.
#pragma once

#include <string>
#include <vector>

#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {

class Vocabulary {
 public:
  /// The words begin with a capital, and some have letters outside ASCII.
  Vocabulary(Random& random, std::size_t words);

  /// By Zipf's law.
  std::size_t draw_rank(Random& random) const { return random.weighted(totals_); }
  const std::string& draw(Random& random) const { return words_[draw_rank(random)]; }
  const std::string& operator[](std::size_t rank) const { return words_[rank]; }

 private:
  std::vector<std::string> words_;
  std::vector<double> totals_;
};

}  // namespace kestrel::lab::generate
