// Learns the list of words that a field keeps for the life of its feed.
#pragma once

#include <memory>

#include "base/record/column.h"
#include "base/record/word_list.h"

namespace kestrel::page_training {

struct LearnedWords {
  std::shared_ptr<const WordList> list;  ///< Null if the texts are not made of words that recur.
  std::size_t air_bytes = 0;
  double saved_bytes = 0;  ///< In the sample, beside spelling every letter.
};

/// `pages` has the field's column from each of some pages. The list airs in at most `max_bytes`.
LearnedWords learn_words(const ColumnRefs& pages, std::size_t max_bytes);

}  // namespace kestrel::page_training
