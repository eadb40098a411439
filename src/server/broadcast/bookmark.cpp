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
    for (TurnMeter::Wait& wait : turn.waits) {
      wait.length = in.bounded<std::uint32_t>() * kWaitUnit;
      if (const auto page = in.bounded<PageNumber>(kMaxPages); page != 0) wait.page = page - 1;
    }
  }
  bookmark.old_values = in.varint();
  return bookmark;
}

Bytes Bookmark::write() const {
  Bytes bytes{kForm};
  Writer out(bytes);
  for (const Turn& turn : turns) {
    out.varint(turn.page);
    for (const TurnMeter::Wait& wait : turn.waits) {
      out.varint(std::min<std::uint64_t>(wait.length / kWaitUnit, UINT32_MAX));
      out.varint(wait.page ? *wait.page + 1 : 0);
    }
  }
  out.varint(old_values);
  return bytes;
}

}  // namespace kestrel::broadcast
