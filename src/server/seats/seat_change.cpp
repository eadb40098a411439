#include "server/seats/seat_change.h"

#include <utility>

namespace kestrel::seats {
namespace {

constexpr std::uint64_t kEncrypts = 1;
constexpr std::uint64_t kTakesDayBack = 2;

}  // namespace

void write_grant(Writer& out, const Grant& grant, Seat before) {
  out.varint(grant.seat - before);
  out.varint(grant.channels.bits());
  out.varint(Day{grant.last_day + 1});
}

Grant read_grant(Reader& in, Seat before) {
  const Seat step = in.bounded<Seat>(cipher::kLastSeat - before);
  if (step == 0) throw FormatError("a seat comes twice");
  return {before + step, ChannelSet::from_bits(in.bounded<std::uint16_t>()), in.bounded<Day>() - 1};
}

Bytes encode_seat_change(const SeatChange& change) {
  Bytes bytes;
  Writer out(bytes);
  out.varint(change.number);
  out.varint(change.master ? 1 : 0);
  if (change.master) out.raw(*change.master);
  out.raw(change.seed);
  out.varint((change.encrypts ? kEncrypts : 0) | (change.back_to ? kTakesDayBack : 0));
  if (change.back_to) out.varint(*change.back_to);
  out.varint(change.key_rate);
  for (Seat before = 0; const Grant& grant : change.grants)
    write_grant(out, grant, std::exchange(before, grant.seat));
  return bytes;
}

SeatChange decode_seat_change(ByteView bytes) {
  Reader in(bytes);
  SeatChange change{.number = in.varint()};
  if (in.bounded(1) == 1) change.master = cipher::read_secret(in);
  change.seed = cipher::read_secret(in);
  const std::uint64_t flags = in.bounded(kEncrypts | kTakesDayBack);
  change.encrypts = (flags & kEncrypts) != 0;
  if ((flags & kTakesDayBack) != 0) change.back_to = in.bounded<Day>();
  change.key_rate = in.bounded<std::uint32_t>(kMostKeyRate);
  if (change.key_rate == 0) throw FormatError("the keys have no air");
  for (Seat before = 0; !in.done(); before = change.grants.back().seat)
    change.grants.push_back(read_grant(in, before));
  return change;
}

}  // namespace kestrel::seats
