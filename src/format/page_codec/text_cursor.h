// What the encoder and the decoder of a text column both keep track of, so that their contexts agree.
#pragma once

#include <utility>

#include "format/bits/text_tokens.h"
#include "format/page_codec/text_model.h"

namespace kestrel::page_codec {

class TextCursor {
 protected:
  /// A number added to the digits of an earlier row.
  struct Step {
    int back = 1;
    std::size_t place = 0;
    std::int64_t amount = 0;

    bool operator==(const Step&) const = default;
  };

  /// The row above, less `dropped` characters, and then the end of row `source` from `from` on.
  struct Edit {
    std::size_t dropped;
    int source;
    std::size_t from;
  };

  TextCursor(const TextModel& model, Sheet& sheet)
      : model_(model),
        sheet_(sheet),
        texts_(sheet.text(model.column)),
        own_traits_(sheet.layout.trait(model.column, 0)) {
    texts_.clear();
  }

  [[nodiscard]] const ContextTree& tree(TextModel::Role role) const { return model_.trees[role]; }
  [[nodiscard]] std::string_view above() const { return texts_.text(row_ - 1); }
  void note(TextModel::LocalTrait trait, std::size_t value) {
    traits_[trait] = static_cast<std::uint8_t>(value);
  }

  void note_capped(TextModel::LocalTrait trait, std::size_t value) {
    note(trait, std::min<std::size_t>(value, 254));
  }

  void open(int row) {
    row_ = row;
    traits_ = sheet_.traits(row);
    follower_ = model_.habits.follow_bytes == 0 ? 0 : find_follower();
    note(TextModel::kCanFollow, follower_ != 0 ? 1 : 0);
    note(TextModel::kLastStep, last_step_symbol_);
  }

  /// Only if `follower_` is not zero.
  [[nodiscard]] Edit followed_edit() const {
    const std::string_view before = texts_.text(follower_ - 1);
    const std::size_t kept = bits::common_prefix(before, texts_.text(follower_));
    return {before.size() - kept, follower_, kept};
  }

  void begin_parts(Symbol opened) {
    note(TextModel::kOpened, opened);
    note(TextModel::kLastPart, 255);
    note(TextModel::kLastWord, 255);
    note(TextModel::kSecondLastWord, 255);
  }

  void note_word(std::size_t word) {
    note(TextModel::kSecondLastWord, traits_[TextModel::kLastWord]);
    note_capped(TextModel::kLastWord, word);
    note(TextModel::kLastPart, part::kWord);
  }

  /// Sets the traits for whatever comes after `so_far`.
  void look_after(std::string_view so_far) {
    const std::size_t size = so_far.size();
    const std::string_view upper = above();
    note_capped(TextModel::kPosition, size);
    note(TextModel::kRoomAbove,
         std::clamp<std::ptrdiff_t>(std::ssize(upper) - std::ssize(so_far), -64, 191) + 64);
    note(TextModel::kLastLetter, size >= 1 ? so_far[size - 1] : 0);
    note(TextModel::kSecondLastLetter, size >= 2 ? so_far[size - 2] : 0);
    note(TextModel::kLetterAbove, size < upper.size() ? upper[size] : 0);
  }

  void look_in_run(std::string_view so_far, std::size_t done, std::size_t count) {
    look_after(so_far);
    note(TextModel::kRunDone, done);
    note(TextModel::kRunLeft, count - done);
  }

  /// Ends the row, whose text is the draft unless it repeats an earlier one.
  void close(Symbol opened) {
    const bool whole = opened >= opening::kFirstWhole;
    const auto label = static_cast<std::uint8_t>(whole ? opened - opening::kFirstWhole + 1 : 0);
    const bool same = opened <= opening::kSame || (whole && label == texts_.cell(row_ - 1).label);
    if (opened <= opening::kAlternate) {
      texts_.finish_as(row_, row_ - (same ? 1 : 2));
    } else {
      texts_.finish(row_, label);
    }
    const TextColumn::Cell& cell = texts_.cell(row_);
    const bool present = opened != opening::kAbsent;
    const std::array<std::uint8_t, kCellTraits> traits = {
        static_cast<std::uint8_t>(opened), static_cast<std::uint8_t>(present ? level_of(cell) : 0),
        static_cast<std::uint8_t>(same ? 0 : 1), static_cast<std::uint8_t>(std::min(cell.size, 255U))};
    std::memcpy(traits_ + own_traits_, traits.data(), traits.size());
  }

  const TextModel& model_;
  Sheet& sheet_;
  TextColumn& texts_;
  int own_traits_;
  int row_ = 0;
  std::uint8_t* traits_ = nullptr;
  Step last_step_;
  Symbol last_step_symbol_ = 0;
  int follower_ = 0;  ///< The row after the last one that ended like the one above, or else 0.

 private:
  /// Labels come first, and then printable characters.
  [[nodiscard]] std::size_t level_of(const TextColumn::Cell& cell) const {
    if (cell.label != 0 || cell.size == 0) return cell.label + 1;
    const auto first = static_cast<std::uint8_t>(texts_.text(row_).front());
    return opening::kMaxWholes + 2 + std::clamp<std::size_t>(first, ' ', 127) - ' ';
  }

  int find_follower() {
    const unsigned shift = 64 - 8 * model_.habits.follow_bytes;
    const std::uint64_t ending = texts_.ending(row_ - 1) >> shift;
    std::uint8_t& entry = followers_[ending * 0x9E3779B97F4A7C15U >> 56U];
    const int follower = std::exchange(entry, static_cast<std::uint8_t>(row_));
    return texts_.ending(follower - 1) >> shift == ending ? follower : 0;
  }

  std::array<std::uint8_t, 256> followers_{};
};

}  // namespace kestrel::page_codec
