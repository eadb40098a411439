// Keeps the old values that each version replaced, and airs them within a fixed share of the air.
#pragma once

#include <deque>

#include "base/record/layout.h"
#include "server/broadcast/executor.h"

namespace kestrel::broadcast {

/// Each old value airs once as soon as it can, and again in a loop while there is air to spare. If a group's
/// old values come faster than they can air, it keeps them for as long as it can still air them in time, and
/// then starts afresh. So some snapshots are served, where keeping up with all would serve none.
class History {
 public:
  explicit History(Executor executor) : executor_(std::move(executor)) {}

  void committed(const Schema& schema, const Layout& layout, Version version, const Changes& changes,
                 const Replaced& replaced, Instant now);

  /// `air` is in bytes a second. The `urgent` groups come first: terminals have no old pages of those to
  /// read.
  void replan(Instant now, Duration life, double air, GroupSet urgent, bool sending);

  /// The next frame, of about `target_bytes`, or nothing if none is due.
  std::optional<Bytes> next(Instant now, std::size_t target_bytes);
  /// By group: the values that versions up to this one replaced will not air.
  [[nodiscard]] std::vector<Version> kept_after() const;

 private:
  /// One part of the old values of one version.
  struct Entry {
    Version version = 0;
    Instant committed;
    std::uint32_t part = 0;
    std::uint32_t parts = 1;
    Bytes undo;
  };
  /// A place in a series. Every version up to `version` has been covered, and `part` parts of the next.
  struct Cursor {
    Version version = 0;
    std::uint32_t part = 0;
    Instant passed;  ///< When it last reached the end.
  };
  struct Series {
    Version after = 0;
    Version through = 0;
    std::deque<Entry> entries;
    bool recording = true;
    std::size_t unaired_bytes = 0;
    Cursor fresh;
    Cursor loop;
    std::size_t looped_bytes = 0;
  };
  struct Coding {
    Version version = 0;
    Instant committed;
    GroupSet groups = 0;
    std::optional<Job<std::vector<std::vector<Bytes>>>> parts;  ///< By group. None if nothing changed.
  };

  void collect();
  [[nodiscard]] std::vector<GroupIndex> by_urgency() const;
  /// Writes what follows the cursor, up to `through`, and moves it on.
  Bytes write(GroupIndex group, Cursor& cursor, Version through, std::size_t target_bytes, Instant now);
  std::optional<Bytes> next_fresh(Instant now, std::size_t target_bytes);
  std::optional<Bytes> next_looped(Instant now, std::size_t target_bytes);

  Executor executor_;
  std::shared_ptr<const Schema> schema_;
  std::deque<Coding> codings_;
  std::vector<Series> groups_;
  Version latest_ = 0;
  GroupSet urgent_ = 0;
  double air_ = 0;
  Instant planned_;
};

}  // namespace kestrel::broadcast
