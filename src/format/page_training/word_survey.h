// Chooses the words that a column's model lists.
#pragma once

#include "format/page_codec/page_model.h"
#include "format/page_training/text_survey.h"

namespace kestrel::page_training {

/// The lists worth trying, each within about `bytes`. Words that `trained` columns list already take fewer.
std::vector<Lexicon> word_lists(std::span<const TextCell> cells, bool prose, std::size_t bytes,
                                std::span<const page_codec::ColumnModel> trained);

/// About what a list adds to the model.
std::size_t bytes_of_words(const Lexicon& words, std::span<const page_codec::ColumnModel> trained);

}  // namespace kestrel::page_training
