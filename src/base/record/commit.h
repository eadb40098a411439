// One committed version, as the log holds it and the air carries it.
#pragma once

#include <string>

#include "base/record/bytes.h"

namespace kestrel {
inline namespace record {

struct Commit {
  Version version = 0;
  FeedTime time;
  std::uint32_t schema_version = 1;
  bool mark = false;
  std::vector<std::string> silent_publishers;  ///< All that are past their silence deadline at this version.
  Bytes changes;                               ///< From encode_changes. Empty if nothing changed.

  bool operator==(const Commit&) const = default;
};

inline void write_commit(Writer& out, const Commit& commit) {
  out.varint(commit.version);
  out.fixed(commit.time.time_since_epoch().count());
  out.varint(commit.schema_version);
  out.varint(commit.mark ? 1 : 0);
  out.varint(commit.silent_publishers.size());
  for (const std::string& name : commit.silent_publishers) out.text(name);
  out.sized(commit.changes);
}

/// From 1970 to 2188, so that sums and differences of times cannot overflow.
inline FeedTime read_feed_time(Reader& in) {
  const auto count = in.fixed<std::int64_t>();
  if (count < 0 || count > INT64_MAX / 4 * 3) throw FormatError("a time is out of range");
  return FeedTime(Duration(count));
}

inline Commit read_commit(Reader& in) {
  Commit commit;
  commit.version = in.varint();
  commit.time = read_feed_time(in);
  commit.schema_version = in.bounded<std::uint32_t>();
  commit.mark = in.bounded(1) == 1;
  for (auto left = in.bounded(in.remaining()); left > 0; --left)
    commit.silent_publishers.emplace_back(in.text());
  const ByteView changes = in.sized();
  commit.changes.assign(changes.begin(), changes.end());
  return commit;
}

}  // namespace record
}  // namespace kestrel
