#include "format/report_codec/word_column.h"

#include "base/record/limits.h"
#include "format/bits/word_steps.h"
#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {
namespace {

// About what a column of text takes: for its codes, for each text, and for each letter that it spells.
constexpr double kBitsForTextCodes = 60;
constexpr double kBitsForEachText = 1;
constexpr double kBitsForEachLetter = 4.5;

void put_symbol(bits::BitWriter& out, const FixedCode& code, unsigned symbol) {
  out.bits(code.bits_of(symbol), code.length_of(symbol));
}

unsigned get_symbol(bits::BitReader& in, const FixedCode& code) {
  const unsigned symbol = code.symbol_at(in.preview(FixedCode::kLongest));
  in.skip(code.length_of(symbol));
  return symbol;
}

template <typename OnWord, typename OnLetter>
void read_steps(const WordList& list, bits::BitReader& in, const OnWord& on_word, const OnLetter& on_letter) {
  for (unsigned step = WordList::kEnd;
       (step = get_symbol(in, list.steps[WordList::context_after(step)])) != WordList::kEnd;) {
    if (step < WordList::kFirstRun) on_word(bits::read_word(step, in));
    for (unsigned run = WordList::kFirstRun; run <= step; ++run) on_letter(get_symbol(in, list.letters));
  }
}

}  // namespace

std::optional<std::size_t> write_word_column(const WordList& list, std::span<const std::string_view> texts,
                                             CodedColumn& cells) {
  bits::BitWriter& out = cells.out();
  cells.reserve(texts.size());
  std::size_t letters = 0;
  for (const std::string_view text : texts) {
    bits::each_word_step(list.words, text, [&](unsigned context, const bits::WordStep& step) {
      put_symbol(out, list.steps[context], step.symbol);
      out.bits(step.bits, step.bit_count);
      for (const std::uint8_t letter : as_bytes(step.letters)) put_symbol(out, list.letters, letter);
    });
    cells.end_cell();
    letters += text.size();
  }
  const double spelled = static_cast<double>(letters) * share_spelled(texts);
  if (static_cast<double>(out.bit_count()) <=
      kBitsForTextCodes + kBitsForEachText * static_cast<double>(texts.size()) + kBitsForEachLetter * spelled)
    return letters / Allowance::kTextBytesPerCell;
  cells = {};
  return std::nullopt;
}

std::string read_words(const WordList& list, bits::BitReader& in, Allowance& allowance) {
  std::string text;
  read_steps(
      list, in,
      [&](std::size_t number) {
        if (number >= list.words.size() || text.size() > kMaxRecordBytes)
          throw FormatError("a text is misspelled");
        const std::string_view word = list.words[number];
        if (!text.empty() && !word.empty() && bits::implies_space(text.back(), word.front())) text += ' ';
        text += word;
      },
      [&](unsigned letter) { text += static_cast<char>(letter); });
  if (text.size() > kMaxRecordBytes) throw FormatError("a text is misspelled");
  allowance.spend(text.size() / Allowance::kTextBytesPerCell);
  return text;
}

void skip_words(const WordList& list, bits::BitReader& in) {
  read_steps(
      list, in, [](std::size_t) {}, [](unsigned) {});
}

}  // namespace kestrel::report_codec
