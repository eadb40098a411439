#include "format/wire/relay_answer.h"

#include <algorithm>
#include <utility>

#include "base/record/assert.h"
#include "format/wire/packet.h"

namespace kestrel::wire {
namespace {

/// "KRL2", when written.
constexpr std::uint32_t kRelayAnswerMark = 0x324c524b;
constexpr PacketName kPastLastName = PacketName{1} << 56U;

}  // namespace

std::optional<PacketName> name_of(ByteView datagram) {
  const std::optional<AirPacket> packet = peek_packet(datagram);
  if (!packet) return std::nullopt;
  return PacketName{packet->id.sender} << 48U | PacketName{packet->channel} << 40U |
         static_cast<PacketName>(packet->id.flow) << 32U | packet->id.number;
}

bool RelayAnswer::names(PacketName name) const {
  const auto range = std::ranges::upper_bound(repeated, name, {}, &NameRange::end);
  return range != repeated.end() && range->first <= name;
}

Bytes write_relay_answer(const RelayAnswer& answer) {
  Bytes datagram;
  Writer out(datagram);
  out.fixed(kRelayAnswerMark);
  out.fixed(answer.start);
  out.varint(answer.serial);
  out.fixed(answer.channels.bits());
  out.fixed(answer.left_out.bits());
  answer.further.write(out);
  out.varint(answer.repeated.size());
  for (PacketName before = 0; const auto& [first, end] : answer.repeated) {
    KESTREL_ASSERT(before <= first && first < end);
    out.varint(first - std::exchange(before, end));
    out.varint(end - first);
  }
  return datagram;
}

std::optional<RelayAnswer> read_relay_answer(ByteView datagram) try {
  if (datagram.empty()) return std::nullopt;
  Reader in(datagram);
  if (in.fixed<std::uint32_t>() != kRelayAnswerMark) return std::nullopt;
  const auto channels = [&] { return ChannelSet::from_bits(in.fixed<std::uint16_t>()); };
  RelayAnswer answer{in.fixed<std::uint64_t>(), in.varint(), channels(), channels(), FurtherRelays::read(in)};
  answer.repeated.resize(in.bounded(in.remaining()));
  for (PacketName before = 0; auto& [first, end] : answer.repeated) {
    first = before + in.bounded<PacketName>(kPastLastName - before);
    end = before = first + in.bounded<PacketName>(kPastLastName - first);
  }
  return answer;
} catch (const FormatError&) {
  return std::nullopt;
}

}  // namespace kestrel::wire
