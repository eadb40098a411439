#include "server/broadcast/bookmark.h"

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

constexpr Duration kWaitUnit = std::chrono::milliseconds(100);
/// No bookmark of release 0.2.0 starts with this.
constexpr std::uint8_t kForm = 0;

}  // namespace

Bookmark Bookmark::read(ByteView bytes) {
  Bookmark bookmark;
  Reader in(bytes);
  if (in.done() || in.fixed<std::uint8_t>() != kForm) return bookmark;
  for (Turn& turn : bookmark.turns) {
    turn.page = in.bounded<PageNumber>(kMaxPages);
    for (Duration& wait : turn.waits) wait = in.bounded<std::uint32_t>() * kWaitUnit;
  }
  bookmark.old_values = in.varint();
  return bookmark;
}

Bytes Bookmark::write() const {
  Bytes bytes{kForm};
  Writer out(bytes);
  for (const Turn& turn : turns) {
    out.varint(turn.page);
    for (const Duration wait : turn.waits) out.varint(std::min<std::uint64_t>(wait / kWaitUnit, UINT32_MAX));
  }
  out.varint(old_values);
  return bytes;
}

}  // namespace kestrel::broadcast
