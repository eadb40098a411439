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

Bookmark::Turn read_turn(Reader& in) {
  Bookmark::Turn turn{in.bounded<PageNumber>(kMaxPages)};
  for (TurnMeter::Wait& wait : turn.waits) {
    wait.length = read_wait(in);
    if (const auto page = in.bounded<PageNumber>(kMaxPages); page != 0) wait.page = page - 1;
  }
  return turn;
}

void write_turn(Writer& out, const Bookmark::Turn& turn) {
  out.varint(turn.page);
  for (const TurnMeter::Wait& wait : turn.waits) {
    write_wait(out, wait.length);
    out.varint(wait.page ? *wait.page + 1 : 0);
  }
}

}  // namespace

Bookmark Bookmark::read(ByteView bytes) {
  Bookmark bookmark;
  auto& [quick, flat] = bookmark.turns;
  Reader in(bytes);
  if (in.done() || in.fixed<std::uint8_t>() != kForm) return bookmark;
  quick = read_turn(in);
  flat = read_turn(in);
  bookmark.old_values = in.varint();
  bookmark.row_wait = read_wait(in);
  // Releases up to 0.6.0 may go on with the place of their live code.
  return bookmark;
}

Bookmark Bookmark::without_waits() const {
  Bookmark place = *this;
  for (Turn& turn : place.turns) turn.waits = {};
  place.row_wait = {};
  return place;
}

Bytes Bookmark::write() const {
  const auto& [quick, flat] = turns;
  Bytes bytes{kForm};
  Writer out(bytes);
  write_turn(out, quick);
  write_turn(out, flat);
  out.varint(old_values);
  write_wait(out, row_wait);
  return bytes;
}

}  // namespace kestrel::broadcast
