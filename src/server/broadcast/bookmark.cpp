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

Bookmark::Turn read_turn(Reader& in, PageNumber most) {
  Bookmark::Turn turn{in.bounded<PageNumber>(most)};
  for (TurnMeter::Wait& wait : turn.waits) {
    wait.length = read_wait(in);
    if (const auto page = in.bounded<PageNumber>(most); page != 0) wait.page = page - 1;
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
  auto& [quick, flat, live] = bookmark.turns;
  Reader in(bytes);
  if (in.done() || in.fixed<std::uint8_t>() != kForm) return bookmark;
  quick = read_turn(in, kMaxPages);
  flat = read_turn(in, kMaxPages);
  bookmark.old_values = in.varint();
  bookmark.row_wait = read_wait(in);
  if (in.done()) return bookmark;
  bookmark.table = in.fixed<std::uint32_t>();
  live = read_turn(in, UINT32_MAX);
  return bookmark;
}

Bookmark Bookmark::without_waits() const {
  Bookmark place = *this;
  for (Turn& turn : place.turns) turn.waits = {};
  place.row_wait = {};
  return place;
}

Bytes Bookmark::write() const {
  const auto& [quick, flat, live] = turns;
  Bytes bytes{kForm};
  Writer out(bytes);
  write_turn(out, quick);
  write_turn(out, flat);
  out.varint(old_values);
  write_wait(out, row_wait);
  if (table == 0) return bytes;
  out.fixed(table);
  write_turn(out, live);
  return bytes;
}

}  // namespace kestrel::broadcast
