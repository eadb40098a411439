#include "format/page_codec/text_decoder.h"

#include "format/page_codec/residual.h"

namespace kestrel::page_codec {
namespace {

void require(bool holds) {
  if (!holds) throw FormatError("a text is misspelled");
}

}  // namespace

inline void TextDecoder::copy_row(int row, std::size_t from, std::size_t count) {
  const TextColumn::Cell& cell = texts_.cell(row);
  require(count <= cell.size && from <= cell.size - count);
  texts_.repeat(cell.begin + from, count);
}

inline void TextDecoder::take_step() {
  const int source = row_ - last_step_.back;
  copy_row(source, 0, texts_.cell(source).size);
  const std::span<char> text = texts_.draft();
  const bool down = last_step_.amount < 0;
  std::size_t at = text.size() - last_step_.place;
  for (std::uint64_t rest = bits::magnitude_of(last_step_.amount); rest != 0;) {
    require(--at < text.size());
    if (text[at] == '.') continue;
    // Counting down is counting up with every digit mirrored.
    rest += static_cast<std::uint8_t>(down ? '9' - text[at] : text[at] - '0');
    text[at] = static_cast<char>(down ? '9' - rest % 10 : '0' + rest % 10);
    rest /= 10;
  }
}

inline void TextDecoder::follow() {
  require(follower_ != 0);
  const Edit edit = followed_edit();
  copy_row(row_ - 1, 0, above().size() - edit.dropped);
  copy_row(edit.source, edit.from, texts_.cell(edit.source).size - edit.from);
}

void TextDecoder::read_run(SymbolReader& in, std::size_t count) {
  texts_.extend(count);
  const std::span<char> text = texts_.draft();
  for (std::size_t done = 0, at = text.size() - count; done < count; ++done, ++at) {
    look_in_run({text.data(), at}, done, count);
    const ContextTree::Leaf& leaf = tree(TextModel::kLetter).find(traits_);
    const Symbol letter = in.get(tree(TextModel::kLetter), leaf);
    text[at] = static_cast<char>(letter + leaf.choice * traits_[TextModel::kLetterAbove]);
  }
}

std::size_t TextDecoder::read_length(SymbolReader& in, Symbol part) {
  note_capped(TextModel::kLastPart, part);
  const Symbol symbol = in.get(tree(TextModel::kLength), traits_);
  require(symbol < kResidualSymbols);
  const auto length = static_cast<std::size_t>(read_residual(symbol, in));
  require(length <= kMaxRecordBytes);
  return length;
}

inline void TextDecoder::read_part(SymbolReader& in, Symbol symbol) {
  if (symbol >= part::kRaw) {
    in.raw(texts_.extend(symbol == part::kRaw ? read_length(in, symbol) : above().size()));
  } else if (symbol >= part::kFirstLastRun) {
    read_run(in, symbol - part::kFirstLastRun + 1);
  } else if (symbol >= part::kFirstSuffix) {
    const std::size_t count = symbol - part::kFirstSuffix;
    copy_row(row_ - 1, above().size() - count, count);
  } else if (symbol >= part::kFirstStay) {
    copy_row(row_ - 1, texts_.draft().size(), symbol - part::kFirstStay + 1);
  } else if (symbol >= part::kFirstRun) {
    read_run(in, symbol - part::kFirstRun + 1);
  } else if (symbol >= part::kFirstPiece) {
    const std::size_t index = symbol - part::kFirstPiece;
    require(index < model_.pieces.size());
    PieceBuffer buffer;
    texts_.append(spell_piece(model_.pieces[index], sheet_, row_, buffer));
  } else {
    const std::size_t from = in.bits(bits::width_of(texts_.past().size()));
    const std::size_t count = part::kShortestMatch + read_length(in, symbol);
    require(from + count <= texts_.past().size());
    texts_.repeat_past(from, count);
  }
}

bool TextDecoder::read_words(SymbolReader& in) {
  for (;;) {
    const Symbol symbol = in.get(tree(TextModel::kWord), traits_);
    if (symbol < word::kFirstClass) return symbol == word::kEnd;
    require(symbol < word::kFirstClass + kWordClasses);
    const std::size_t index = read_word(symbol - word::kFirstClass, in);
    require(index < model_.words.size());
    const std::string_view word = model_.words[index];
    const auto before = static_cast<char>(model_.prose ? traits_[TextModel::kLastLetter] : 0);
    texts_.append_padded(word, implies_space(before, word.front()));
    note_word(index);
    look_after({texts_.draft().data(), texts_.draft().size()});
  }
}

void TextDecoder::read_parts(SymbolReader& in, Symbol opened) {
  std::size_t kept = opened - opening::kFirstKeep;
  if (opened < opening::kFirstKeep) {
    kept = above().size();
    for (std::size_t left = opened - opening::kFirstDrop; left > 0; --left)
      kept = bits::previous_boundary(above(), kept);
  }
  copy_row(row_ - 1, 0, kept);
  begin_parts(opened);
  for (;;) {
    const std::size_t size = texts_.draft().size();
    look_after({texts_.draft().data(), size});
    const Symbol symbol = in.get(tree(TextModel::kPart), traits_);
    if (symbol != part::kWord) read_part(in, symbol);
    if (symbol == part::kWord ? read_words(in) : symbol >= part::kFirstSuffix) return;
    require(texts_.draft().size() > size);
    note_capped(TextModel::kLastPart, symbol);
  }
}

inline void TextDecoder::build(SymbolReader& in, Symbol opened) {
  if (opened == opening::kAgain) {
    take_step();
  } else if (opened == opening::kFollow) {
    follow();
  } else if (opened < opening::kFirstDrop) {
    const std::size_t which = opened - opening::kFirstStep;
    note(TextModel::kOpened, opened);
    last_step_symbol_ = in.get(tree(TextModel::kStep), traits_);
    require(last_step_symbol_ < kResidualSymbols);
    last_step_ = {which < opening::kStepPlaces ? 1 : 2, which % opening::kStepPlaces,
                  read_residual(last_step_symbol_, in)};
    take_step();
  } else if (opened < opening::kUnchecked) {
    read_parts(in, opened);
  } else {
    const std::size_t index = opened - opening::kFirstWhole;
    require(index < model_.wholes.size());
    texts_.append_padded(model_.wholes[index]);
  }
}

inline void TextDecoder::decode_row(SymbolReader& in, int row) {
  open(row);
  Symbol opened = in.get(tree(TextModel::kOpening), traits_);
  const bool unchecked = opened == opening::kUnchecked;
  if (unchecked) opened = in.get(tree(TextModel::kOpening), traits_);
  if (opened > opening::kAlternate) build(in, opened);
  close(opened);
  if (opened != opening::kAbsent) texts_.count_given(row);
  if (model_.check == CheckRule::kNone) return;
  texts_.set_check(row, unchecked ? '\0' : check_digit(model_.check, texts_.text(row)));
}

[[gnu::flatten]] void TextDecoder::decode(SymbolReader& in, int begin, int end) {
  SymbolReader symbols = in;
  for (int row = begin; row < end; ++row) decode_row(symbols, row);
  in = symbols;
}

[[gnu::flatten]] int TextDecoder::decode_until(SymbolReader& in, std::string_view text) {
  SymbolReader symbols = in;
  int row = 0;
  for (; row < sheet_.rows(); ++row) {
    decode_row(symbols, row);
    if (texts_.equals(row, text)) break;
  }
  in = symbols;
  return row;
}

void TextDecoder::store(Column& column, int begin, int end) const {
  std::size_t size = column.characters.size();
  std::size_t most = size + TextColumn::kSlack;
  for (int row = begin; row < end; ++row) most += has_value(row) ? texts_.cell(row).size + 1 : 0;
  column.characters.resize(most);
  for (int row = begin; row < end; ++row) {
    const std::size_t slot = sheet_.slots[row];
    if (slot >= column.size() || !has_value(row)) continue;
    size += texts_.copy_with_check(row, column.characters.data() + size);
    column.present[slot] = 1;
    column.numbers[slot] = static_cast<std::int64_t>(size);
  }
  column.characters.resize(size);
}

}  // namespace kestrel::page_codec
