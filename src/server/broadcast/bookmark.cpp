#include "server/broadcast/bookmark.h"

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

constexpr Duration kWaitUnit = std::chrono::milliseconds(100);
/// No bookmark of release 0.2.0 starts with this.
constexpr std::uint8_t kForm = 0;

Duration read_wait(Reader& in) { return in.bounded<std::uint32_t>() * kWaitUnit; }
void write_wait(Writer& out, Duration wait) {
  out.varint(std::min<std::uint64_t>(wait / kWaitUnit, UINT32_MAX));
}

}  // namespace

Bookmark Bookmark::read(ByteView bytes) {
  Bookmark bookmark;
  Reader in(bytes);
  if (in.done() || in.fixed<std::uint8_t>() != kForm) return bookmark;
  for (Turn& turn : bookmark.turns) {
    turn.page = in.bounded<PageNumber>(kMaxPages);
    for (TurnMeter::Wait& wait : turn.waits) {
      wait.length = read_wait(in);
      if (const auto page = in.bounded<PageNumber>(kMaxPages); page != 0) wait.page = page - 1;
    }
  }
  bookmark.old_values = in.varint();
  bookmark.row_wait = read_wait(in);
  return bookmark;
}

Bytes Bookmark::write() const {
  Bytes bytes{kForm};
  Writer out(bytes);
  for (const Turn& turn : turns) {
    out.varint(turn.page);
    for (const TurnMeter::Wait& wait : turn.waits) {
      write_wait(out, wait.length);
      out.varint(wait.page ? *wait.page + 1 : 0);
    }
  }
  out.varint(old_values);
  write_wait(out, row_wait);
  return bytes;
}

}  // namespace kestrel::broadcast
