// Where a tape's follower stands, with all that it takes to tell what a restore withdraws from it.
#pragma once

#include "base/record/tape.h"

namespace kestrel::runtime {

/// Its text is the id of its place, if the follower was given every entry up to that and all are of one
/// lineage. Otherwise more parts follow, each after a dash.
class TapePosition {
 public:
  /// Its text has at most so many holes, and so many of the latest openings.
  static constexpr std::size_t kMostMarks = 32;
  /// It remembers so many holes itself, and so is more exact than one that is parsed from its text.
  static constexpr std::size_t kMostHoles = 4096;

  /// Throws InputError.
  static TapePosition parse(std::string_view text);
  [[nodiscard]] std::string text() const;

  /// The last entry that was given or passed over.
  [[nodiscard]] TapeId place() const { return place_; }
  /// The last entry that the follower's history has of each lineage that it knows of, latest first.
  [[nodiscard]] std::vector<TapeId> ends() const;

  /// Moves on past entries that were given.
  void advance(TapeId place) { place_ = place; }
  /// Moves on past entries that were not.
  void pass_over(TapeId place);
  /// Takes back every entry after that number, and returns how many of them had been given. Where holes have
  /// been joined it cannot count a part of them, so it goes further back. Call adopt() next.
  std::uint64_t take_back_after(std::uint64_t number);
  /// Takes the first entry of each lineage, in a history that has the place's number.
  void adopt(std::span<const TapeId> openings);

 private:
  /// Numbers whose entries were not given. Holes that have been joined have some that were.
  struct Hole {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    std::uint64_t given = 0;
  };

  [[nodiscard]] std::uint64_t given() const;
  [[nodiscard]] bool is_sound() const;
  /// Adds a later hole, and joins two if there are then more than `most`.
  static void add_hole(std::vector<Hole>& holes, const Hole& added, std::size_t most);

  TapeId place_;
  std::vector<TapeId> openings_;
  std::vector<Hole> holes_;
  std::vector<Hole> written_holes_;  ///< The same, joined for its text.
};

}  // namespace kestrel::runtime
