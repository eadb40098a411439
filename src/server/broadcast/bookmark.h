// The sender's place in the schedule, which it commits now and then so that any successor can go on from
// there.
#pragma once

#include <vector>

#include "base/record/bytes.h"

namespace kestrel::broadcast {

/// When each page last aired, to a quarter of a second. docs/log-format.md describes its bytes.
class Bookmark {
 public:
  struct Run {
    GroupIndex group = 0;
    PageNumber first = 0;
    PageNumber end = 0;
    Instant aired;
  };

  explicit Bookmark(Instant made) : made_(made) {}
  /// `made` is by this machine's clock. Throws FormatError.
  static Bookmark read(ByteView bytes, Instant made);

  /// Call in order of group, then of page.
  void add(GroupIndex group, PageNumber page, Instant aired);
  [[nodiscard]] Bytes write() const;
  [[nodiscard]] const std::vector<Run>& runs() const { return runs_; }

 private:
  Instant made_;
  std::vector<Run> runs_;
};

}  // namespace kestrel::broadcast
