// Made-up prose for tests, and a list of its words.
#pragma once

#include <random>

#include "format/page_training/field_words.h"

namespace kestrel::page_training {

/// Words of one `language` share nothing with those of another.
inline std::string made_up_prose(std::mt19937_64& random, std::uint64_t language = 0) {
  constexpr std::uint64_t kWords = 600;
  std::string text;
  for (std::uint64_t left = 2 + random() % 7; left > 0; --left) {
    const std::uint64_t rarest = 1 + random() % kWords;
    std::uint64_t letters = (1 + language * kWords + random() % rarest) * 0x9E37'79B9'7F4A'7C15U >> 28U;
    for (; letters != 0; letters /= 26) text += static_cast<char>('a' + letters % 26);
    if (left > 1) text += random() % 4 == 0 ? ", " : " ";
  }
  return text;
}

inline std::vector<Column> pages_of_prose(std::size_t count, std::uint64_t language = 0) {
  std::mt19937_64 random(count);
  std::vector<Column> pages(count, Column(true));
  for (Column& page : pages) {
    for (std::size_t slot = 0; slot < 100; ++slot) page.set(slot, made_up_prose(random, language));
  }
  return pages;
}

inline LearnedWords words_of(const std::vector<Column>& pages, std::size_t max_bytes = 20'000) {
  ColumnRefs columns;
  for (const Column& page : pages) columns.push_back(&page);
  return learn_words(columns, max_bytes);
}

}  // namespace kestrel::page_training
