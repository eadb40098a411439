#include "format/page_codec/words.h"

#include <map>

#include "format/page_codec/symbol_reader.h"

namespace kestrel::page_codec {
namespace {

constexpr std::size_t kMaxListedBytes = 8'000'000;
constexpr unsigned kEscapeBits = 9;

// All words are written once, in byte order. Each is the length that it shares with the one before, its other
// letters and kEndOfWord, and then for each list its class plus one, or zero. Each role has a table of its
// own.
enum Role : std::uint8_t { kShared, kLetter, kFirstList };
constexpr Symbol kEndOfWord = 256;

using Spelled = std::vector<std::pair<std::size_t, Symbol>>;

Spelled spell_lists(const std::map<std::string_view, std::vector<Symbol>>& classes_by_word) {
  Spelled spelled;
  for (std::string_view before; const auto& [word, classes] : classes_by_word) {
    const std::size_t shared = bits::common_prefix(word, before);
    spelled.emplace_back(kShared, shared);
    for (const char letter : word.substr(shared))
      spelled.emplace_back(kLetter, static_cast<std::uint8_t>(letter));
    spelled.emplace_back(kLetter, kEndOfWord);
    for (std::size_t role = kFirstList; const Symbol listed : classes) spelled.emplace_back(role++, listed);
    before = word;
  }
  return spelled;
}

void read_next_word(SymbolReader<PortableEngine<1>>& in, std::span<const ContextTree> tables,
                    std::string& word) {
  const std::size_t shared = in.read(tables[kShared], nullptr, 0);
  if (shared > word.size()) throw FormatError("a listed word is misspelled");
  word.resize(shared);
  for (Symbol letter = 0; (letter = in.read(tables[kLetter], nullptr, 0)) != kEndOfWord;) {
    if (word.size() == kLongestWord) throw FormatError("a listed word is too long");
    word.push_back(static_cast<char>(letter));
  }
  if (word.empty()) throw FormatError("a listed word is empty");
}

}  // namespace

Lexicon list_words(std::vector<std::string> words) {
  for (std::size_t begin = kLoneWords, end = 0; begin < words.size(); begin = end) {
    end = std::min(words.size(), begin + (std::size_t{1} << spell_word(begin).bit_count));
    std::ranges::sort(std::span(words).subspan(begin, end - begin));
  }
  return Lexicon(words);
}

void write_word_lists(Writer& out, std::span<const Lexicon* const> lists) {
  if (lists.empty()) return;
  std::map<std::string_view, std::vector<Symbol>> classes_by_word;
  for (std::size_t list = 0; list < lists.size(); ++list) {
    for (std::size_t word = 0; word < lists[list]->size(); ++word)
      classes_by_word.try_emplace((*lists[list])[word], lists.size()).first->second[list] =
          spell_word(word, 1).symbol;
  }
  const Spelled spelled = spell_lists(classes_by_word);
  std::vector<SymbolCounts> counts(kFirstList + lists.size());
  for (const auto& [role, symbol] : spelled) ++counts[role][symbol];
  std::vector<ContextTree> tables(counts.size());
  for (std::size_t role = 0; role < tables.size(); ++role) {
    tables[role].leaves.front().table = SymbolTable(counts[role], kEscapeBits);
    tables[role].leaves.front().table.write(out);
  }
  SymbolWriter symbols;
  for (const auto& [role, symbol] : spelled) symbols.put(tables[role], nullptr, symbol);
  symbols.end_cell();
  out.varint(classes_by_word.size());
  out.text(as_text(symbols.finish(1)));
}

void read_word_lists(Reader& in, std::span<Lexicon* const> lists) {
  if (lists.empty()) return;
  std::vector<ContextTree> tables(kFirstList + lists.size());
  for (ContextTree& table : tables) table.leaves.front().table = SymbolTable(in);
  std::size_t left = in.bounded(kMaxListedBytes / lists.size());
  SymbolReader<PortableEngine<1>> symbols;
  symbols.open(0, in.sized());
  std::vector<std::vector<std::pair<Symbol, std::string>>> listed(lists.size());
  std::size_t bytes = 0;
  for (std::string word; left > 0; --left) {
    read_next_word(symbols, tables, word);
    for (std::size_t list = 0; list < lists.size(); ++list) {
      const Symbol word_class = symbols.read(tables[kFirstList + list], nullptr, 0);
      bytes += word_class == 0 ? 1 : sizeof(std::string) + word.size();
      if (word_class != 0) listed[list].emplace_back(word_class, word);
      if (bytes > kMaxListedBytes || listed[list].size() > kMaxWords)
        throw FormatError("too many words are listed");
    }
  }
  for (std::size_t list = 0; list < lists.size(); ++list) {
    std::ranges::stable_sort(listed[list], {}, &std::pair<Symbol, std::string>::first);
    std::vector<std::string> words;
    for (auto& [word_class, word] : listed[list]) words.push_back(std::move(word));
    *lists[list] = Lexicon(words);
  }
}

Bytes write_field_words(const WordList& list) {
  Bytes bytes;
  Writer out(bytes);
  list.write_codes(out);
  write_word_lists(out, std::array{&list.words});
  return bytes;
}

WordList read_field_words(ByteView bytes) {
  Reader in(bytes);
  WordList list;
  list.read_codes(in);
  read_word_lists(in, std::array{&list.words});
  return list;
}

}  // namespace kestrel::page_codec
