// Decodes one column of text down a segment in each lane.
#pragma once

#include "format/page_codec/residual.h"
#include "format/page_codec/symbol_reader.h"
#include "format/page_codec/text_cursor.h"
#include "format/page_codec/text_edits.h"

namespace kestrel::page_codec {

template <typename Engine>
class TextDecoder : TextCursor<Engine::kWidth> {
  static constexpr std::size_t kWidth = Engine::kWidth;
  using Cursor = TextCursor<kWidth>;
  using Cursor::above;
  using Cursor::model_;
  using Cursor::note_capped;
  using Cursor::row_;
  using Cursor::texts_;
  using Cursor::traits_;
  using Cursor::tree;
  using In = SymbolReader<Engine>;
  using Set = LaneSet<kWidth>;
  using Traits = Lanes<std::uint8_t, kWidth>;

 public:
  TextDecoder(const TextModel& model, LaneSheet<kWidth>& sheet) : Cursor(model, sheet) {}

  /// Rows come in order, and after the same row of every column that the model refers to. Other lanes get a
  /// cell without a value. Adds the size of each value to `given`. Throws FormatError.
  void decode(In& in, int row, Set lanes, Lanes<std::uint32_t, kWidth>& given) {
    Engine::run([&] {
      this->open(row, lanes);
      read_openings(in, lanes);
      const Set built = lanes.where([&](std::size_t lane) { return openings_[lane] > opening::kAlternate; });
      if (!built.empty()) build(in, built);
      this->close(openings_, lanes);
      const auto& sizes = texts_.cells(row).sizes;
      std::uint32_t longest = 0;
      each_lane<kWidth>([&](std::size_t lane) {
        const std::uint32_t size = sizes[lane];
        given[lane] += openings_[lane] != opening::kAbsent ? size : 0;
        longest = std::max(longest, size);
      });
      require(longest <= kMaxRecordBytes);
    });
  }

  /// The check digit that follows a lane's latest text, or else 0. Only rows that are wanted pay for it.
  [[nodiscard]] char check(std::size_t lane) const {
    if (model_.check == CheckRule::kNone || unchecked_[lane] != 0) return 0;
    return check_digit(model_.check, texts_.text(row_, lane));
  }

 private:
  /// The lanes that are in the middle of a cell, by the kind of symbol that each needs next.
  struct Waiting {
    Set parts;
    Set letters;
    Set words;
  };

  static void require(bool holds) {
    if (!holds) [[unlikely]]
      refuse();
  }
  [[noreturn, gnu::noinline]] static void refuse() { throw FormatError("a text is misspelled"); }

  template <typename Item>
  static Set between(Set lanes, const Lanes<Item, kWidth>& items, Item first, Item end) {
    const Item count = end - first;
    return lanes.where([&](std::size_t lane) { return static_cast<Item>(items[lane] - first) < count; });
  }

  void read_openings(In& in, Set lanes) {
    in.read(tree(TextModel::kOpening), traits_, lanes);
    if (model_.check != CheckRule::kNone) {
      each_lane<kWidth>(
          [&](std::size_t lane) { unchecked_[lane] = in.symbols[lane] == opening::kUnchecked; });
      for (const std::size_t lane : lanes.where([&](std::size_t at) { return unchecked_[at] != 0; }))
        in.symbols[lane] = in.read(tree(TextModel::kOpening), traits_, lane);
    }
    // No model has a whole value as high as 255, so a larger symbol is refused with that.
    each_lane<kWidth>([&](std::size_t lane) { openings_[lane] = std::min<Symbol>(+in.symbols[lane], 255); });
  }

  void build(In& in, Set lanes) {
    copy(openings_, traits_[TextModel::kOpened]);
    const Set edited = between<std::uint8_t>(lanes, openings_, opening::kAgain, opening::kFirstDrop);
    const Set spelled = between<std::uint8_t>(lanes, openings_, opening::kFirstDrop, opening::kUnchecked);
    for (const std::size_t lane : lanes - edited - spelled) {
      const auto index = static_cast<std::size_t>(openings_[lane] - opening::kFirstWhole);
      require(index < model_.wholes.size());
      texts_.append_padded(model_.wholes[index], lane);
    }
    if (!edited.empty()) edit(in, edited);
    if (!spelled.empty()) spell(in, spelled);
  }

  void copy_row(int row, std::size_t from, std::size_t count, std::size_t lane) {
    const auto& cells = texts_.cells(row);
    require(count <= cells.sizes[lane] && from <= cells.sizes[lane] - count);
    texts_.repeat(cells.begins[lane] + from, count, lane);
  }

  void edit(In& in, Set lanes) {
    const Set stated = between<std::uint8_t>(lanes, openings_, opening::kFirstStep, opening::kFirstDrop);
    if (!stated.empty()) in.read(tree(TextModel::kStep), traits_, stated);
    for (const std::size_t lane : stated) {
      const std::size_t which = openings_[lane] - opening::kFirstStep;
      this->last_step_symbols_[lane] = static_cast<std::uint8_t>(in.symbols[lane]);
      this->last_steps_[lane] = {static_cast<int>(1 + which / opening::kStepPlaces),
                                 which % opening::kStepPlaces, read_residual(in, in.symbols[lane], lane)};
    }
    const Set following = lanes.where([&](std::size_t lane) { return openings_[lane] == opening::kFollow; });
    for (const std::size_t lane : following) follow(lane);
    for (const std::size_t lane : lanes - following) take_step(lane);
  }

  static std::int64_t read_residual(In& in, Symbol symbol, std::size_t lane) {
    require(symbol < kResidualSymbols);
    return residual_of(symbol, in.bits(residual_bits(symbol), lane));
  }

  void follow(std::size_t lane) {
    require(this->follower_rows_[lane] != 0);
    const TextEdit edit = this->followed_edit(lane);
    copy_row(row_ - 1, 0, above(lane).size() - edit.dropped, lane);
    copy_row(edit.source, edit.from, texts_.cells(edit.source).sizes[lane] - edit.from, lane);
  }

  void take_step(std::size_t lane) {
    const TextStep step = this->last_steps_[lane];
    const auto& source = texts_.cells(row_ - step.back);
    texts_.repeat(source.begins[lane], source.sizes[lane], lane);
    require(add_to_digits(texts_.draft(lane), step.place, step.amount));
  }

  /// Lanes soon come to need different kinds of symbol. Each turn serves the kind that most are waiting for.
  void spell(In& in, Set lanes) {
    keep_prefixes(lanes);
    this->begin_parts();
    fill(least_ends_, 0);
    for (Waiting waiting{lanes};;) {
      const std::size_t parts = waiting.parts.size();
      const std::size_t letters = waiting.letters.size();
      const std::size_t words = waiting.words.size();
      if (parts + letters + words == 0) return;
      if (letters >= std::max(parts, words)) {
        read_letters(in, waiting);
      } else if (words >= parts) {
        read_words(in, waiting);
      } else {
        read_parts(in, waiting);
      }
    }
  }

  void keep_prefixes(Set lanes) {
    for (const std::size_t lane :
         lanes.where([&](std::size_t at) { return openings_[at] != opening::kFirstKeep; })) {
      std::size_t kept = openings_[lane] - opening::kFirstKeep;
      if (openings_[lane] < opening::kFirstKeep)
        kept = drop_tokens(above(lane), openings_[lane] - opening::kFirstDrop);
      copy_row(row_ - 1, 0, kept, lane);
    }
  }

  void read_after_drafts(In& in, TextModel::Role role, Set lanes) {
    this->look_after_drafts(role, lanes);
    in.read(tree(role), traits_, lanes);
  }

  void read_parts(In& in, Waiting& waiting) {
    const Set lanes = std::exchange(waiting.parts, {});
    read_after_drafts(in, TextModel::kPart, lanes);
    for (const std::size_t lane : lanes) {
      // A part that adds nothing could be repeated for ever.
      require(std::exchange(least_ends_[lane], texts_.ends[lane] + 1) <= texts_.ends[lane]);
      parts_[lane] = in.symbols[lane];
    }
    const Set words = between<Symbol>(lanes, parts_, part::kWord, part::kMatch);
    const Set runs = between<Symbol>(lanes, parts_, part::kFirstRun, part::kFirstStay) |
                     between<Symbol>(lanes, parts_, part::kFirstLastRun, part::kRaw);
    const Set copies = between<Symbol>(lanes, parts_, part::kFirstStay, part::kFirstLastRun);
    for (const std::size_t lane : runs) begin_run(lane);
    for (const std::size_t lane : copies) copy_from_above(lane);
    for (const std::size_t lane : lanes - words - runs - copies) read_other_part(in, lane);
    waiting.words = waiting.words | words;
    waiting.letters = waiting.letters | runs;
    end_parts(lanes - words - runs, waiting);
  }

  void end_parts(Set lanes, Waiting& waiting) {
    if (lanes.empty()) return;
    const Set going_on = between<Symbol>(lanes, parts_, 0, part::kFirstSuffix);
    for (const std::size_t lane : going_on) note_capped(TextModel::kLastPart, parts_[lane], lane);
    waiting.parts = waiting.parts | going_on;
  }

  void begin_run(std::size_t lane) {
    static_assert((part::kFirstLastRun - part::kFirstRun) % part::kMaxRun == 0);
    const std::size_t count = (parts_[lane] - part::kFirstRun) % part::kMaxRun + 1;
    texts_.reserve(count, lane);
    this->note(TextModel::kRunDone, 0, lane);
    this->note(TextModel::kRunLeft, count, lane);
  }

  void copy_from_above(std::size_t lane) {
    const bool suffix = parts_[lane] >= part::kFirstSuffix;
    const std::size_t count = parts_[lane] - (suffix ? part::kFirstSuffix : part::kFirstStay - 1);
    copy_row(row_ - 1, suffix ? above(lane).size() - count : texts_.draft(lane).size(), count, lane);
  }

  void read_other_part(In& in, std::size_t lane) {
    const Symbol symbol = parts_[lane];
    if (symbol >= part::kRaw) {
      const std::size_t count = symbol == part::kRaw ? read_length(in, lane) : above(lane).size();
      in.raw({texts_.extend(count, lane), count}, lane);
    } else if (symbol == part::kMatch) {
      const std::size_t past = texts_.past(lane).size();
      const std::size_t from = in.bits(bits::width_of(past), lane);
      const std::size_t count = part::kShortestMatch + read_length(in, lane);
      require(from + count <= past);
      texts_.repeat(from, count, lane);
    } else {
      const std::size_t index = symbol - part::kFirstPiece;
      require(index < model_.pieces.size());
      PieceBuffer buffer;
      texts_.append_padded(spell_piece(model_.pieces[index], this->sheet_, row_, buffer, lane), lane);
    }
  }

  std::size_t read_length(In& in, std::size_t lane) {
    note_capped(TextModel::kLastPart, parts_[lane], lane);
    const auto length =
        static_cast<std::size_t>(read_residual(in, in.read(tree(TextModel::kLength), traits_, lane), lane));
    require(length <= kMaxRecordBytes);
    return length;
  }

  void read_letters(In& in, Waiting& waiting) {
    const Set lanes = waiting.letters;
    read_after_drafts(in, TextModel::kLetter, lanes);
    Traits* const traits = traits_;
    auto& texts = texts_;
    Traits letters;
    each_lane<kWidth>([&](std::size_t lane) {
      letters[lane] = in.symbols[lane] + (traits[TextModel::kLetterAbove][lane] & -in.choices[lane]);
      // The counts of a lane that is not in a run mean nothing.
      ++traits[TextModel::kRunDone][lane];
      --traits[TextModel::kRunLeft][lane];
    });
    for (const std::size_t lane : lanes) texts.characters(lane)[texts.ends[lane]++] = letters[lane];
    const Set ended = lanes.where([&](std::size_t lane) { return traits[TextModel::kRunLeft][lane] == 0; });
    waiting.letters = lanes - ended;
    end_parts(ended, waiting);
  }

  void read_words(In& in, Waiting& waiting) {
    const Set lanes = waiting.words;
    read_after_drafts(in, TextModel::kWord, lanes);
    waiting.words = between<Symbol>(lanes, in.symbols, word::kFirstClass, kAlphabetSize);
    end_parts(between<Symbol>(lanes, in.symbols, word::kOtherPart, word::kFirstClass), waiting);
    const bool prose = model_.prose;
    for (const std::size_t lane : waiting.words) {
      const std::size_t word_class = in.symbols[lane] - word::kFirstClass;
      require(word_class < kWordClasses);
      const std::size_t index =
          kWordClassList[word_class].first + in.bits(kWordClassList[word_class].bit_count, lane);
      require(index < model_.listed().size());
      const std::string_view word = model_.listed()[index];
      const bool spaced =
          both(both(prose, texts_.ends[lane] != texts_.begins[lane]),
               implies_space(*(texts_.characters(lane) + texts_.ends[lane] - 1), word.front()));
      texts_.append_padded(word, lane, spaced);
      this->note_word(index, lane);
    }
  }

  Traits openings_{};
  Traits unchecked_{};
  Lanes<Symbol, kWidth> parts_{};              ///< The part that each lane is in.
  Lanes<std::uint32_t, kWidth> least_ends_{};  ///< How far each draft must have come before its next part.
};

}  // namespace kestrel::page_codec
