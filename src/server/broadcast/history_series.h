// The old values of one zone of a group, and the passes that air them.
#pragma once

#include <deque>
#include <tuple>

#include "base/record/layout.h"
#include "server/broadcast/meter.h"

namespace kestrel::broadcast {

/// From `first` up to `end`.
struct PageRun {
  PageNumber first = 0;
  PageNumber end = 0;

  bool operator==(const PageRun&) const = default;
};

class HistorySeries {
 public:
  enum Pass : std::uint8_t {
    kFresh,   ///< Within seconds, for reads that are open.
    kReplay,  ///< After a fixed delay, for reads that have opened since. It costs less than a loop.
    kLoop,    ///< Round and round, which serves any read sooner.
  };
  static constexpr std::array kPasses = {kFresh, kReplay, kLoop};

  /// It has no old values up to `version`.
  HistorySeries(GroupIndex group, Version version) : group_(group) { restart(version); }

  /// Takes what a version replaced in some pages. If that is not the next version, it starts afresh.
  void add(Version version, PageRun pages, std::vector<Bytes> parts);
  /// Lets go of the versions up to this one. A pass that is among them goes on from there.
  void drop_through(Version version);
  void restart(Version version);
  /// Takes a pass back to just after this version, or as near as it can.
  void rewind(Pass pass, Version version);

  /// The next frame of a pass, of about `target_bytes` and up to `through`. Empty if its versions have no
  /// pages.
  Bytes write(Pass pass, Version through, std::size_t target_bytes, Instant now);

  struct Cursor {
    Version version = 0;     ///< Every version up to this has been covered,
    std::uint32_t part = 0;  ///< and this many parts of the next.
    Instant passed;          ///< When it last reached its end.
    bool funded = false;     ///< Whether the pass has any air.

    void skip_to(Version later) {
      if (later > version) std::tie(version, part) = std::pair(later, 0U);
    }
  };
  std::array<Cursor, kPasses.size()> cursors;
  Meter rate{std::chrono::seconds(15)};  ///< Of the bytes that are added.
  double looped = 0;                     ///< The air that its loop has had, over its weight.

  /// No pass will air this version or an earlier one.
  [[nodiscard]] Version airs_after() const;
  [[nodiscard]] Version through() const { return through_; }

 private:
  /// One part of the old values of one version.
  struct Entry {
    Version version = 0;
    std::uint32_t part = 0;
    std::uint32_t parts = 1;
    Bytes undo;
  };
  /// The pages that the series has from a version on.
  struct Extent {
    Version from = 0;
    PageRun pages;
  };

  GroupIndex group_;
  Version after_ = 0;  ///< It holds the versions after this one, up to `through_`.
  Version through_ = 0;
  std::deque<Entry> entries_;
  std::deque<Extent> extents_;
};

}  // namespace kestrel::broadcast
