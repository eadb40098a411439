#include "lab/workload/generate/vocabulary.h"

#include <array>

namespace kestrel::lab::generate {
namespace {

constexpr std::array kInitials = {"S", "M", "B",  "H",  "K", "L", "R",  "T", "D", "W",
                                  "G", "P", "Br", "St", "F", "N", "Ch", "V", "Š"};
constexpr std::array kVowels = {"a", "e", "o", "i", "u", "ei", "ou", "y", "ö", "é"};
constexpr std::array kConsonants = {"n",  "r", "l",  "s", "t",  "m", "nd", "rk",
                                    "ll", "v", "st", "g", "ck", "b", "tz"};

}  // namespace

Vocabulary::Vocabulary(Random& random, std::size_t words) {
  for (double total = 0; words_.size() < words;) {
    std::string& word = words_.emplace_back(random.favourite(kInitials));
    for (int syllables = random.between(2, 3); syllables > 0; --syllables) {
      word += random.favourite(kVowels);
      if (syllables > 1 || random.chance(0.6)) word += random.favourite(kConsonants);
    }
    totals_.push_back(total += 1 / static_cast<double>(words_.size() + 2));
  }
}

}  // namespace kestrel::lab::generate
