#include "format/page_codec/text_encoder.h"

#include "format/page_codec/residual.h"

namespace kestrel::page_codec {
namespace {

constexpr std::size_t kMaxStepDigits = 15;
constexpr std::size_t kShortestStay = 4;
/// A match takes as many bits as this many letters, and more than a word.
constexpr std::size_t kMatchHandicap = 4;
constexpr auto kOnlyLane = LaneSet<1>::first(1);

}  // namespace

void TextEncoder::encode(SymbolWriter& out, const Column& column) {
  for (int row = 0; row < sheet_.rows(); ++row) {
    encode_row(out, column, row);
    out.end_cell();
  }
}

void TextEncoder::encode_row(SymbolWriter& out, const Column& column, int row) {
  open(row, kOnlyLane);
  text_ = column.text(slots_[row]);
  const Symbol opened =
      column.present[slots_[row]] != 0 ? write_cell(out) : write_opening(out, opening::kAbsent);
  texts_.ends = texts_.begins;
  if (opened > opening::kAlternate) texts_.append(text_);
  close({{static_cast<std::uint8_t>(opened)}}, kOnlyLane);
}

void TextEncoder::begin_parts(Symbol opened) {
  note(TextModel::kOpened, opened);
  TextCursor::begin_parts();
  texts_.append(text_);
}

/// The draft is cut to what a decoder has at this point.
void TextEncoder::look_after(TextModel::Role role, std::size_t at) {
  texts_.ends[0] = texts_.begins[0] + static_cast<std::uint32_t>(at);
  look_after_drafts(role, kOnlyLane);
}

Symbol TextEncoder::write_cell(SymbolWriter& out) {
  if (model_.check != CheckRule::kNone) {
    if (!text_.empty() && check_digit(model_.check, text_.substr(0, text_.size() - 1)) == text_.back()) {
      text_.remove_suffix(1);
    } else {
      write_opening(out, opening::kUnchecked);
    }
  }
  if (const auto opened = write_repeat(out)) return *opened;
  if (model_.habits.raw) return write_raw(out);
  if (const auto opened = write_edit(out)) return *opened;
  return write_parts(out);
}

Symbol TextEncoder::write_opening(SymbolWriter& out, std::size_t symbol) {
  out.put(tree(TextModel::kOpening), traits_, symbol);
  return static_cast<Symbol>(symbol);
}

std::optional<Symbol> TextEncoder::write_repeat(SymbolWriter& out) {
  const bool same = text_ == above();
  std::size_t label = texts_.cells(row_ - 1).labels[0];
  if (!same) label = model_.wholes.find(text_).value_or(SIZE_MAX) + 1;
  if (same || label != 0) {
    const auto spell = [&](std::size_t prefers_whole) {
      const bool whole = label != 0 && (!same || prefers_whole != 0);
      return Spelling{static_cast<Symbol>(whole ? opening::kFirstWhole + label - 1 : opening::kSame)};
    };
    return out.choose(tree(TextModel::kOpening), traits_, spell).symbol;
  }
  if (text_ == texts_.text(row_ - 2)) return write_opening(out, opening::kAlternate);
  return std::nullopt;
}

Symbol TextEncoder::write_raw(SymbolWriter& out) {
  begin_parts(write_opening(out, opening::kFirstKeep));
  const bool as_above = text_.size() == above().size();
  write_symbol(out, as_above ? part::kRawAsAbove : part::kRaw, 0);
  if (!as_above) write_length(out, part::kRaw, text_.size());
  out.raw(text_);
  return opening::kFirstKeep;
}

bool TextEncoder::follows() const {
  if (follower_rows_[0] == 0) return false;
  const TextEdit edit = followed_edit();
  if (edit.dropped > above().size()) return false;
  const std::string_view kept = above().substr(0, above().size() - edit.dropped);
  return text_.starts_with(kept) && text_.substr(kept.size()) == texts_.text(edit.source).substr(edit.from);
}

std::optional<TextStep> TextEncoder::find_step(int back) const {
  const std::string_view source = texts_.text(row_ - back);
  if (!model_.habits.steps || source.size() != text_.size()) return std::nullopt;
  const std::size_t begin = bits::common_prefix(source, text_);
  std::size_t end = text_.size();
  while (end > begin && source[end - 1] == text_[end - 1]) --end;
  TextStep step{back, text_.size() - end, 0};
  if (step.place >= opening::kStepPlaces || end - begin > kMaxStepDigits) return std::nullopt;
  for (std::size_t at = begin; at < end; ++at) {
    if (source[at] == '.' && text_[at] == '.') continue;
    if (!bits::is_digit(source[at]) || !bits::is_digit(text_[at])) return std::nullopt;
    step.amount = 10 * step.amount + text_[at] - source[at];
  }
  return step;
}

std::optional<Symbol> TextEncoder::write_edit(SymbolWriter& out) {
  const bool followed = follows();
  if (followed && prefers_following_) return write_opening(out, opening::kFollow);
  std::optional<TextStep> step = find_step(last_steps_[0].back);
  prefers_following_ = followed && step != last_steps_[0];
  if (step == last_steps_[0]) return write_opening(out, opening::kAgain);
  if (followed) return write_opening(out, opening::kFollow);
  if (!step || step->back == 2) step = find_step(1);
  if (!step) step = find_step(2);
  if (!step) return std::nullopt;
  const Symbol opened =
      write_opening(out, opening::kFirstStep + (step->back - 1) * opening::kStepPlaces + step->place);
  note(TextModel::kOpened, opened);
  last_steps_[0] = *step;
  last_step_symbols_[0] =
      out.choose(tree(TextModel::kStep), traits_, [&](std::size_t) { return spell_residual(step->amount); })
          .symbol;
  return opened;
}

/// The opening, and how many characters it keeps. It stops at a token's start if a part can go on from there.
std::pair<std::size_t, std::size_t> TextEncoder::find_prefix() const {
  if (!model_.habits.prefixes) return {opening::kFirstKeep, 0};
  const std::size_t shared = bits::common_prefix(text_, above());
  const std::size_t aligned = bits::common_tokens(text_, above());
  const std::size_t reach = aligned + find_part(aligned).size;
  const std::size_t kept = reach > shared ? aligned : shared;
  if (kept != 0 && kept == aligned && (reach > shared || kept >= opening::kMaxKept)) {
    std::size_t dropped = 0;
    for (std::size_t at = above().size(); at > kept; at = bits::previous_boundary(above(), at)) ++dropped;
    if (dropped < opening::kMaxDropped) return {opening::kFirstDrop + dropped, kept};
  }
  const std::size_t counted = std::min(kept, opening::kMaxKept - 1);
  return {opening::kFirstKeep + counted, counted};
}

bool TextEncoder::is_suffix(std::size_t at) const {
  const std::string_view rest = text_.substr(at);
  return model_.habits.suffixes && rest.size() < part::kMaxRun && above().ends_with(rest);
}

TextEncoder::Part TextEncoder::find_word(std::size_t at) const {
  if (model_.listed().size() == 0) return {};
  const auto [begin, choices] = word_choices(text_, at, model_.prose);
  for (const std::string_view choice : choices) {
    const auto word = choice.empty() ? std::nullopt : model_.listed().find(choice);
    if (!word) continue;
    // The space is better spelled by itself if a piece can follow it.
    if (begin != at && find_piece(begin).size + 1 >= std::max<std::size_t>(choice.size(), 2)) break;
    return {part::kWord, begin - at + choice.size(), *word};
  }
  const auto space = begin != at ? model_.listed().find(" ") : std::nullopt;
  return space && find_piece(begin).size != 0 ? Part{part::kWord, 1, *space} : Part();
}

std::size_t TextEncoder::match_place(std::size_t at) const {
  std::uint64_t start = 0;
  std::memcpy(&start, text_.data() + at, part::kShortestMatch);
  return (start * 0x9E3779B97F4A7C15U >> 55U) % match_starts_.size();
}

TextEncoder::Part TextEncoder::find_match(std::size_t at) const {
  if (!model_.habits.matches || at + part::kShortestMatch > text_.size()) return {};
  const std::size_t from = match_starts_[match_place(at)];
  const std::size_t size =
      bits::common_prefix(text_.substr(at), texts_.past().substr(std::min(from, texts_.past().size())));
  return size < part::kShortestMatch ? Part() : Part{part::kMatch, size, from};
}

TextEncoder::Part TextEncoder::find_stay(std::size_t at) const {
  if (!model_.habits.stays || at >= above().size()) return {};
  const std::size_t size = bits::common_prefix(text_.substr(at, part::kMaxStay), above().substr(at));
  return size < kShortestStay ? Part() : Part{static_cast<Symbol>(part::kFirstStay + size - 1), size};
}

TextEncoder::Part TextEncoder::find_piece(std::size_t at) const {
  Part best;
  for (std::size_t index = 0; index < model_.pieces.size(); ++index) {
    if (pieces_[index].size() > best.size && text_.substr(at).starts_with(pieces_[index])) {
      best = {static_cast<Symbol>(part::kFirstPiece + index), pieces_[index].size()};
    }
  }
  return best;
}

TextEncoder::Part TextEncoder::find_part(std::size_t at) const {
  Part best = find_piece(at);
  const bool has_piece = best.size != 0;
  if (const Part word = find_word(at); word.size > best.size + (has_piece ? 1 : 0)) best = word;
  const Part match = find_match(at);
  return !has_piece && match.size > best.size + kMatchHandicap ? match : best;
}

void TextEncoder::write_symbol(SymbolWriter& out, std::size_t symbol, std::size_t at) {
  const bool after_word = std::exchange(in_words_, symbol == part::kWord);
  if (after_word && in_words_) return;
  if (after_word) {
    const bool ends = symbol == part::kFirstSuffix;
    look_after(TextModel::kWord, at);
    out.put(tree(TextModel::kWord), traits_, ends ? word::kEnd : word::kOtherPart);
    if (ends) return;
  }
  look_after(TextModel::kPart, at);
  out.put(tree(TextModel::kPart), traits_, symbol);
}

void TextEncoder::write_length(SymbolWriter& out, Symbol part, std::size_t length) {
  note_capped(TextModel::kLastPart, part);
  out.choose(tree(TextModel::kLength), traits_,
             [&](std::size_t) { return spell_residual(static_cast<std::int64_t>(length)); });
}

void TextEncoder::write_part(SymbolWriter& out, const Part& chosen, std::size_t at) {
  write_symbol(out, chosen.symbol, at);
  if (chosen.symbol == part::kWord) {
    look_after(TextModel::kWord, at);
    out.choose(tree(TextModel::kWord), traits_,
               [&](std::size_t) { return spell_word(chosen.source, word::kFirstClass); });
    note_word(chosen.source);
  } else if (chosen.symbol == part::kMatch) {
    out.bits(chosen.source, bits::width_of(texts_.past().size()));
    write_length(out, part::kMatch, chosen.size - part::kShortestMatch);
  }
  note_capped(TextModel::kLastPart, chosen.symbol);
}

void TextEncoder::write_runs(SymbolWriter& out, std::size_t begin, std::size_t end) {
  for (std::size_t at = begin; at < end;) {
    const std::size_t count = std::min(end - at, part::kMaxRun);
    const std::size_t symbol =
        (at + count == text_.size() ? part::kFirstLastRun : part::kFirstRun) + count - 1;
    write_symbol(out, symbol, at);
    for (std::size_t done = 0; done < count; ++done, ++at) {
      look_after(TextModel::kLetter, at);
      note(TextModel::kRunDone, done);
      note(TextModel::kRunLeft, count - done);
      out.choose(tree(TextModel::kLetter), traits_, [&](std::size_t relative) {
        return Spelling{
            static_cast<std::uint8_t>(text_[at] - relative * traits_[TextModel::kLetterAbove][0])};
      });
    }
    note_capped(TextModel::kLastPart, symbol);
  }
}

Symbol TextEncoder::write_parts(SymbolWriter& out) {
  for (std::size_t index = 0; index < model_.pieces.size(); ++index) {
    pieces_[index] = spell_piece(model_.pieces[index], sheet_, row_, piece_buffers_[index]);
  }
  const auto [symbol, kept] = find_prefix();
  const Symbol opened = write_opening(out, symbol);
  begin_parts(opened);
  std::size_t written = kept;
  std::size_t at = kept;
  while (at < text_.size()) {
    const bool may_start = at == written || bits::is_boundary(text_, at);
    if (may_start && is_suffix(at) && (at == written || at + 1 < text_.size())) break;
    Part chosen = may_start ? find_part(at) : Part();
    // One character is not worth breaking a run of letters for.
    if (chosen.symbol == part::kWord && chosen.size == 1 && at != written) chosen = {};
    if (const Part stay = find_stay(at);
        stay.size + (chosen.symbol == part::kMatch ? kMatchHandicap : 0) > chosen.size && stay.size != 0)
      chosen = stay;
    if (may_start && at + part::kShortestMatch <= text_.size()) {
      match_starts_[match_place(at)] = static_cast<std::uint32_t>(texts_.past().size() + at);
    }
    if (chosen.size != 0) {
      write_runs(out, written, at);
      write_part(out, chosen, at);
      written = at + chosen.size;
    }
    at += std::max<std::size_t>(chosen.size, 1);
  }
  write_runs(out, written, at);
  if (at == written || at < text_.size()) write_symbol(out, part::kFirstSuffix + text_.size() - at, at);
  return opened;
}

}  // namespace kestrel::page_codec
