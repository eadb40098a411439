// The old values that air apart from the reports, kept for the snapshots that may need them.
#pragma once

#include <functional>
#include <map>

#include "format/wire/frames.h"

namespace kestrel::core {

/// The versions whose old values, in one group, are all in hand.
class Coverage {
 public:
  /// Call in order of `after`.
  void add(Version after, Version through);
  /// The highest version up to which everything after `after` is covered.
  [[nodiscard]] Version reach(Version after) const;

 private:
  std::vector<std::pair<Version, Version>> spans_;  ///< After and through, in order and apart.
};

class OldValues {
 public:
  /// The rings have every report after `ring_tail`, so later versions need no complete frame.
  void take(const wire::HistoryFrame& frame, Version ring_tail = 0);
  /// Lets go of those that no later version than this replaced, and takes no more of them.
  void drop_through(Version version);
  /// Lets the oldest go until the rest take at most `bytes`.
  void shrink_to(std::size_t bytes);

  /// With `complete`, only the versions for which it has what their reports could undo too.
  [[nodiscard]] Coverage coverage(GroupIndex group, bool complete = false) const;
  /// Visits the coded old values of one group, for the versions after `after` and up to `through`. They may
  /// come in any order, and more than once.
  void each(GroupIndex group, Version after, Version through,
            const std::function<void(Version, ByteView undo)>& visit) const;

  /// Whether the feed has been heard to air complete frames.
  [[nodiscard]] bool can_bridge() const { return can_bridge_; }
  /// Those whose old values the last frame had.
  [[nodiscard]] GroupSet groups_on_air() const { return groups_on_air_; }
  /// Rises whenever more versions are covered.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }
  /// The last version for which it has heard any value.
  [[nodiscard]] Version latest_entry() const { return latest_entry_; }

 private:
  /// The frames that cover one run of versions. Only a large version has more than one.
  struct Run {
    GroupSet groups = 0;
    std::uint32_t parts = 0;
    std::map<std::uint32_t, Bytes> frames;

    [[nodiscard]] bool covers(GroupIndex group) const {
      return frames.size() == parts && (groups & only(group)) != 0;
    }
  };
  struct Span {
    Version after = 0;
    Version through = 0;
    bool complete = false;

    auto operator<=>(const Span&) const = default;
  };
  using Runs = std::map<Span, Run>;

  /// Has the run that ends where a frame begins cover its versions too, if the two are alike.
  bool lengthen(const wire::HistoryFrame& frame);
  Runs::iterator erase(Runs::iterator run);

  Runs runs_;
  Version dropped_ = 0;
  GroupSet groups_on_air_ = 0;
  bool can_bridge_ = false;
  std::size_t bytes_ = 0;
  std::uint64_t generation_ = 0;
  Version latest_entry_ = 0;
};

}  // namespace kestrel::core
