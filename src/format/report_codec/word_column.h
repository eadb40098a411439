// One field's texts, coded with its list of words. Each needs no other text.
#pragma once

#include "base/record/word_list.h"
#include "format/report_codec/allowance.h"
#include "format/report_codec/coded_column.h"

namespace kestrel::report_codec {

/// Writes the texts to `cells`, and returns how much of an Allowance the reader will spend on them. It writes
/// and returns nothing if they would be shorter as a column of text, which makes use of their repeats.
std::optional<std::size_t> write_word_column(const WordList& list, std::span<const std::string_view> texts,
                                             CodedColumn& cells);

// These throw FormatError.
std::string read_words(const WordList& list, bits::BitReader& in, Allowance& allowance);
void skip_words(const WordList& list, bits::BitReader& in);

}  // namespace kestrel::report_codec
