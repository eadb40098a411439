// What was learned about one column of text or bytes, and the symbols that spell its cells.
#pragma once

#include <bitset>

#include "format/page_codec/check_digit.h"
#include "format/page_codec/known_cells.h"
#include "format/page_codec/text_piece.h"
#include "format/page_codec/words.h"

namespace kestrel::page_codec {

/// A cell's first symbol. "Above" is the nearest earlier row that has a value.
namespace opening {
inline constexpr std::size_t kStepPlaces = 16;
inline constexpr std::size_t kMaxDropped = 16;
inline constexpr std::size_t kMaxKept = 48;

inline constexpr Symbol kAbsent = 0;
inline constexpr Symbol kSame = 1;       ///< As above.
inline constexpr Symbol kAlternate = 2;  ///< As two rows up.
inline constexpr Symbol kAgain = 3;      ///< The last step once more.
inline constexpr Symbol kFollow = 4;     ///< The edit that followed when a row last ended like the one above.
/// Adds a number, which follows, to the digits of one of the two rows above, at a place counted from the end.
inline constexpr Symbol kFirstStep = 5;
inline constexpr Symbol kFirstDrop =
    kFirstStep + 2 * kStepPlaces;  ///< The row above less some tokens, then parts.
inline constexpr Symbol kFirstKeep = kFirstDrop + kMaxDropped;  ///< Its first characters, then parts.
inline constexpr Symbol kUnchecked =
    kFirstKeep + kMaxKept;                             ///< No check digit here. Another opening follows.
inline constexpr Symbol kFirstWhole = kUnchecked + 1;  ///< A frequent value.
inline constexpr std::size_t kMaxWholes = 255 - kFirstWhole;
}  // namespace opening

/// The symbols that add to a cell. Those from kFirstSuffix on also end it.
namespace part {
inline constexpr std::size_t kMaxPieces = 16;
inline constexpr std::size_t kMaxRun = 32;
inline constexpr std::size_t kMaxStay = 256;
inline constexpr std::size_t kShortestMatch = 5;

inline constexpr Symbol kWord = 0;   ///< One or more listed words follow.
inline constexpr Symbol kMatch = 1;  ///< Earlier text of this page. Its place and length follow.
inline constexpr Symbol kFirstPiece = 2;
inline constexpr Symbol kFirstRun = kFirstPiece + kMaxPieces;  ///< One or more letters, which follow.
inline constexpr Symbol kFirstStay =
    kFirstRun + kMaxRun;  ///< One or more characters, as in the same place above.
inline constexpr Symbol kFirstSuffix = kFirstStay + kMaxStay;  ///< None or more of the last characters above.
inline constexpr Symbol kFirstLastRun = kFirstSuffix + kMaxRun;
inline constexpr Symbol kRaw = kFirstLastRun + kMaxRun;  ///< A length, and the bytes as plain bits.
inline constexpr Symbol kRawAsAbove = kRaw + 1;          ///< The same, with the length of the row above.
}  // namespace part

/// The symbols that follow part::kWord.
namespace word {
inline constexpr Symbol kEnd = 0;        ///< The cell ends.
inline constexpr Symbol kOtherPart = 1;  ///< A part follows.
inline constexpr Symbol kFirstClass = 2;
}  // namespace word

/// Which spellings the encoder tries. Each costs a column that gains nothing from it.
struct TextHabits {
  bool raw = false;
  bool steps = true;
  bool matches = true;
  bool suffixes = true;
  bool prefixes = true;
  bool stays = true;
  unsigned follow_bytes = 0;  ///< How much of two rows' ends must agree for kFollow, up to 8. 0: never.
};

struct TextModel {
  enum Role : std::uint8_t { kOpening, kPart, kLetter, kWord, kStep, kLength, kRoles };
  /// An opening prefers kSame or a whole value. A letter stands as it is, or less the one above it.
  static constexpr std::array<std::size_t, kRoles> kChoices = {2, 1, 2, 1, 1, 1};

  enum LocalTrait : std::uint8_t {
    kCanFollow,
    kLastStep,
    kOpened,
    kLastPart,
    kLastWord,
    kSecondLastWord,
    kPosition,
    kRoomAbove,  ///< How much longer the row above is.
    kLastLetter,
    kSecondLastLetter,
    kLetterAbove,
    kRunDone,
    kRunLeft,
  };

  /// How many of them have been set by the time that each role's symbol is coded.
  static constexpr std::array<std::size_t, kRoles> kKnownTraits = {kOpened,  kRunDone,  kRunLeft + 1,
                                                                   kRunDone, kLastPart, kRunDone};

  int column = 0;
  TextHabits habits;
  CheckRule check = CheckRule::kNone;
  Lexicon wholes;
  bool prose = false;  ///< Spaces before words are implied.

  Lexicon words;                                ///< Written apart from the rest, with those of other columns.
  std::shared_ptr<const WordList> field_words;  ///< If it has these, it has none of its own.
  std::vector<Piece> pieces;
  std::array<ContextTree, kRoles> trees;

  // A coder leaves out the traits that no tree asks about. These are not written.
  bool level_asked = true;
  std::bitset<kRoles> positions_asked = UINT8_MAX;
  std::bitset<kRoles> letters_asked = UINT8_MAX;

  [[nodiscard]] const Lexicon& listed() const { return field_words ? field_words->words : words; }
  [[nodiscard]] std::size_t heap_bytes() const;
};

static_assert(TextModel::kRunLeft < kLocalTraits);

void write_model(Writer& out, const TextModel& model);
/// Throws FormatError.
TextModel read_text_model(Reader& in, const KnownCells& known);

}  // namespace kestrel::page_codec
