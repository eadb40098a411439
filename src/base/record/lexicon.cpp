#include "base/record/lexicon.h"

#include <bit>

namespace kestrel {
inline namespace record {
namespace {

std::vector<std::string> read_plain_words(Reader& in, std::size_t most) {
  std::vector<std::string> words(in.bounded(most));
  for (std::string& word : words) word = as_text(in.raw(in.bounded(Lexicon::kMaxWordBytes)));
  return words;
}

}  // namespace

Lexicon::Lexicon(const std::vector<std::string>& words) : table_(std::bit_ceil(2 * words.size())) {
  starts_.reserve(words.size() + 1);
  for (const std::string& word : words) {
    characters_ += word;
    starts_.push_back(static_cast<std::uint32_t>(characters_.size()));
    table_[place_of(word)] = static_cast<std::uint16_t>(size());
  }
  if (!words.empty()) characters_.append(kSlack, '\0');
  characters_.shrink_to_fit();
}

Lexicon::Lexicon(Reader& in, std::size_t most_words) : Lexicon(read_plain_words(in, most_words)) {}

void Lexicon::write(Writer& out) const {
  out.varint(size());
  for (std::size_t index = 0; index < size(); ++index) out.text((*this)[index]);
}

std::optional<std::size_t> Lexicon::find(std::string_view word) const {
  if (size() == 0 || word.size() > kMaxWordBytes) return std::nullopt;
  const std::size_t entry = table_[place_of(word)];
  return entry == 0 ? std::nullopt : std::optional(entry - 1);
}

std::size_t Lexicon::heap_bytes() const {
  return characters_.capacity() + starts_.capacity() * sizeof(std::uint32_t) +
         table_.size() * sizeof(std::uint16_t);
}

std::size_t Lexicon::place_of(std::string_view word) const {
  for (std::size_t probe = std::hash<std::string_view>()(word);; ++probe) {
    const std::size_t place = probe & (table_.size() - 1);
    if (table_[place] == 0 || (*this)[table_[place] - 1] == word) return place;
  }
}

}  // namespace record
}  // namespace kestrel
