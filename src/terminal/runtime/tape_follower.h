// What a tape's follower asks a terminal, and what it makes of the answers. It owns no watch and no clock.
#pragma once

#include "terminal/runtime/tape_end.h"
#include "terminal/runtime/tape_position.h"

namespace kestrel::runtime {

/// In each lineage that it meets, it first learns how much of its history the feed still has. For that it
/// reads the tape's openings, and seeks the tape's end if nothing has been appended since a restore.
class TapeFollower {
 public:
  enum class Asks : std::uint8_t {
    kEntries,   ///< As many as the caller likes, with their values.
    kNextId,    ///< That of one entry.
    kOpenings,  ///< The ids of as many as the caller likes.
  };
  struct Question {
    Asks asks = Asks::kEntries;
    TapeId after;
  };
  /// What to tell the caller. The entries are a run of those that were taken, with no hole.
  struct News {
    std::size_t first = 0;
    std::size_t count = 0;
    std::uint64_t lost = 0;
    std::uint64_t withdrawn = 0;
  };

  /// It begins with so many of the newest entries, or with the oldest.
  explicit TapeFollower(std::optional<std::uint64_t> last);
  explicit TapeFollower(const TapePosition& position) : position_(position), start_(position) {}

  [[nodiscard]] Question question() const;
  /// Takes the ids that answer the question, at a version of that lineage. If it gives news, later answers to
  /// the same question will do for the next calls. Otherwise ask the question afresh.
  std::optional<News> take(Lineage lineage, std::span<const TapeId> ids, bool more);

  [[nodiscard]] const TapePosition& position() const { return position_; }
  /// Goes on from an earlier position, or without one from where it began.
  void go_back(std::optional<TapePosition> position);

 private:
  enum class Stage : std::uint8_t { kSeekingStart, kReadingOpenings, kSeekingFork, kFollowing };

  [[nodiscard]] bool knows(Lineage lineage) const;
  void seek_start(std::optional<TapeId> next);
  void read_openings(std::optional<TapeId> sighted);
  void take_openings(std::span<const TapeId> ids, bool more);
  /// Finds what the follower's history shares with the feed's, as far as the openings tell.
  void compare_histories();
  void seek_fork(std::optional<TapeId> next);
  void go_on_after(std::uint64_t number);
  std::optional<News> take_entries(std::span<const TapeId> ids);

  Stage stage_ = Stage::kFollowing;
  TapePosition position_;
  std::optional<TapePosition> start_;  ///< Where it began. Unless that was named, its first news settles it.
  std::optional<std::uint64_t> last_;  ///< Until it has found them.
  TapeEnd end_;
  /// Entries up to this number were there before it began, so its first news counts none of them as lost.
  std::uint64_t unowed_ = 0;
  std::uint64_t withdrawn_ = 0;  ///< Yet to be told.

  std::optional<Lineage> lineage_;  ///< Of the last answer.
  std::vector<TapeId> openings_;    ///< Of that lineage's history.
  std::optional<TapeId> sighted_;   ///< An entry whose opening those lacked.
  /// While it seeks the fork: the histories share the first, and nothing after the second.
  TapeId shared_;
  std::uint64_t most_shared_ = 0;
  std::uint64_t tried_ = 0;  ///< The number that it asks for.
};

}  // namespace kestrel::runtime
