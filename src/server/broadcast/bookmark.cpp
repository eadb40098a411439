#include "server/broadcast/bookmark.h"

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(250);

}  // namespace

void Bookmark::add(GroupIndex group, PageNumber page, Instant aired) {
  aired = made_ - std::max(made_ - aired, Duration::zero()) / kTick * kTick;
  if (runs_.empty() || runs_.back().group != group || runs_.back().end != page || runs_.back().aired != aired)
    runs_.push_back({group, page, page, aired});
  ++runs_.back().end;
}

Bytes Bookmark::write() const {
  Bytes bytes;
  Writer out(bytes);
  Run last;
  for (const Run& run : runs_) {
    const bool jumps = run.group != last.group || run.first != last.end;
    out.varint(std::uint64_t{run.end - run.first} * 2 + (jumps ? 1 : 0));
    if (jumps) {
      out.varint(run.group);
      out.varint(run.first);
    }
    out.varint((made_ - run.aired) / kTick);
    last = run;
  }
  return bytes;
}

Bookmark Bookmark::read(ByteView bytes, Instant made) {
  Bookmark bookmark(made);
  Run run;
  for (Reader in(bytes); !in.done();) {
    const auto code = in.bounded<PageNumber>(2 * kMaxPages + 1);
    if (code % 2 == 1) {
      run.group = in.bounded<GroupIndex>(kMaxGroups - 1);
      run.end = in.bounded<PageNumber>(kMaxPages);
    }
    run.first = std::exchange(run.end, run.end + code / 2);
    if (run.end > kMaxPages) throw FormatError("a bookmark names a page that cannot exist");
    run.aired = made - kTick * in.bounded<std::uint32_t>();
    bookmark.runs_.push_back(run);
  }
  return bookmark;
}

}  // namespace kestrel::broadcast
