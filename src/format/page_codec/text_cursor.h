// What the encoder and the decoder of a text column both keep track of, so that their contexts agree.
#pragma once

#include "format/bits/text_tokens.h"
#include "format/page_codec/followers.h"
#include "format/page_codec/text_model.h"

namespace kestrel::page_codec {

/// A number added to the digits of an earlier row.
struct TextStep {
  int back = 1;
  std::size_t place = 0;
  std::int64_t amount = 0;

  bool operator==(const TextStep&) const = default;
};

/// The row above, less `dropped` characters, and then the end of row `source` from `from` on.
struct TextEdit {
  std::size_t dropped;
  int source;
  std::size_t from;
};

template <std::size_t Width>
class TextCursor {
 protected:
  using Traits = Lanes<std::uint8_t, Width>;
  using Cells = typename TextColumn<Width>::Cells;

  TextCursor(const TextModel& model, LaneSheet<Width>& sheet)
      : model_(model),
        sheet_(sheet),
        texts_(sheet.start_text(model.column)),
        own_traits_(sheet.layout.trait(model.column, 0)),
        followers_(model.habits.follow_bytes == 0 ? 0 : Width) {}

  [[nodiscard]] const ContextTree& tree(TextModel::Role role) const { return model_.trees[role]; }
  [[nodiscard]] std::string_view above(std::size_t lane = 0) const { return texts_.text(row_ - 1, lane); }
  void note(TextModel::LocalTrait trait, std::size_t value, std::size_t lane = 0) {
    traits_[trait][lane] = static_cast<std::uint8_t>(value);
  }
  void note_capped(TextModel::LocalTrait trait, std::size_t value, std::size_t lane = 0) {
    note(trait, std::min<std::size_t>(value, 254), lane);
  }

  void open(int row, LaneSet<Width> lanes) {
    row_ = row;
    Traits* const traits = traits_ = sheet_.traits(row);
    if (model_.habits.follow_bytes != 0) {
      for (const std::size_t lane : lanes) follower_rows_[lane] = find_follower(lane);
    }
    each_lane<Width>([&](std::size_t lane) {
      traits[TextModel::kCanFollow][lane] = follower_rows_[lane] != 0 ? 1 : 0;
      traits[TextModel::kLastStep][lane] = last_step_symbols_[lane];
    });
  }

  /// Only if the lane has a follower.
  [[nodiscard]] TextEdit followed_edit(std::size_t lane = 0) const {
    const int follower = follower_rows_[lane];
    const std::string_view before = texts_.text(follower - 1, lane);
    const std::size_t kept = bits::common_prefix(before, texts_.text(follower, lane));
    return {before.size() - kept, follower, kept};
  }

  void begin_parts() {
    for (const auto trait : {TextModel::kLastPart, TextModel::kLastWord, TextModel::kSecondLastWord})
      fill(traits_[trait], 255);
  }

  void note_word(std::size_t word, std::size_t lane = 0) {
    note(TextModel::kSecondLastWord, traits_[TextModel::kLastWord][lane], lane);
    note_capped(TextModel::kLastWord, word, lane);
    note(TextModel::kLastPart, part::kWord, lane);
  }

  /// Sets the traits that a role's tree asks about, for whatever comes after each draft.
  void look_after_drafts(TextModel::Role role, LaneSet<Width> lanes) {
    if (model_.positions_asked[role]) note_positions();
    if (model_.letters_asked[role]) note_letters(lanes);
  }

  void note_positions() {
    const auto& sizes_above = texts_.cells(row_ - 1).sizes;
    const auto& texts = texts_;
    Traits* const traits = traits_;
    each_lane<Width>([&](std::size_t lane) {
      const auto size = static_cast<std::int32_t>(texts.ends[lane] - texts.begins[lane]);
      const std::int32_t room = static_cast<std::int32_t>(sizes_above[lane]) - size;
      traits[TextModel::kPosition][lane] = std::min(size, 254);
      traits[TextModel::kRoomAbove][lane] = std::min(std::max(room, -64), 191) + 64;
    });
  }

  void note_letters(LaneSet<Width> lanes) {
    const Cells& upper = texts_.cells(row_ - 1);
    const auto& texts = texts_;
    Traits* const traits = traits_;
    for (const std::size_t lane : lanes) {
      const char* const characters = texts.characters(lane);
      const std::uint32_t size = texts.ends[lane] - texts.begins[lane];
      const char* const end = characters + texts.ends[lane];
      const char over = characters[upper.begins[lane] + size];
      traits[TextModel::kLastLetter][lane] = end[-1] & -static_cast<int>(size >= 1);
      traits[TextModel::kSecondLastLetter][lane] = end[-2] & -static_cast<int>(size >= 2);
      traits[TextModel::kLetterAbove][lane] = over & -static_cast<int>(size < upper.sizes[lane]);
    }
  }

  /// Ends the row, whose text is the draft unless it repeats an earlier one.
  void close(const Traits& openings, LaneSet<Width> lanes) {
    Cells& cells = texts_.cells(row_);
    const Cells& upper = texts_.cells(row_ - 1);
    const Cells& two_up = texts_.cells(row_ - 2);
    auto& texts = texts_;
    Traits* const own = traits_ + own_traits_;
    each_lane<Width>([&](std::size_t lane) {
      const std::uint8_t opened = openings[lane];
      const auto pick = [opened](auto built, auto alternate, auto same) {
        const auto repeated = opened == opening::kAlternate ? alternate : same;
        return opened > opening::kAlternate ? built : repeated;
      };
      const std::uint8_t label = std::max<std::uint8_t>(opened, opening::kUnchecked) - opening::kUnchecked;
      const bool same = either(opened <= opening::kSame, both(label != 0, label == upper.labels[lane]));
      const std::uint32_t size =
          pick(texts.ends[lane] - texts.begins[lane], two_up.sizes[lane], upper.sizes[lane]);
      cells.begins[lane] = pick(texts.begins[lane], two_up.begins[lane], upper.begins[lane]);
      cells.sizes[lane] = size;
      cells.labels[lane] = pick(label, two_up.labels[lane], upper.labels[lane]);
      texts.begins[lane] = texts.ends[lane];
      own[kOutcome][lane] = opened;
      own[kChange][lane] = same ? 0 : 1;
      own[kGrain][lane] = std::min(size, 255U);
    });
    if (model_.level_asked) note_levels(openings, lanes);
  }

  const TextModel& model_;
  LaneSheet<Width>& sheet_;
  TextColumn<Width>& texts_;
  int own_traits_;
  int row_ = 0;
  Traits* traits_ = nullptr;
  std::array<TextStep, Width> last_steps_;
  Traits last_step_symbols_{};
  Traits follower_rows_{};  ///< The row after the last one that ended like the one above, or else 0.

 private:
  /// Labels come first, and then printable characters.
  void note_levels(const Traits& openings, LaneSet<Width> lanes) {
    const Cells& cells = texts_.cells(row_);
    const auto is_spelled = [&](std::size_t lane) {
      return both(cells.labels[lane] == 0, cells.sizes[lane] != 0);
    };
    Traits& levels = traits_[own_traits_ + kLevel];
    for (const std::size_t lane : lanes.where(is_spelled)) levels[lane] = texts_.text(row_, lane).front();
    each_lane<Width>([&](std::size_t lane) {
      const std::uint8_t printable =
          std::min<std::uint8_t>(std::max<std::uint8_t>(+levels[lane], ' '), 127) - ' ';
      const std::uint8_t level =
          is_spelled(lane) ? opening::kMaxWholes + 2 + printable : cells.labels[lane] + 1;
      levels[lane] = openings[lane] == opening::kAbsent ? 0 : level;
    });
  }

  std::uint8_t find_follower(std::size_t lane) {
    const unsigned shift = 64 - 8 * model_.habits.follow_bytes;
    const std::uint64_t ending = texts_.ending(row_ - 1, lane) >> shift;
    const int follower = followers_.exchange(ending, row_, lane);
    return follower & -static_cast<int>(texts_.ending(follower - 1, lane) >> shift == ending);
  }

  Followers followers_;
};

}  // namespace kestrel::page_codec
