// Stands between the rig's broadcaster and its terminal, and changes the frames in blocks of reports.
#pragma once

#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {

inline wire::Traffic traffic_of(ByteView datagram) {
  return wire::traffic_of(std::get<wire::AirPacket>(wire::read_packet(datagram)).block);
}

class FrameRelay {
 public:
  /// `keeps` may change a frame, and says whether it is to be passed on.
  FrameRelay(Rig& rig, std::function<bool(wire::Frame&)> keeps)
      : rig_(rig),
        keeps_(std::move(keeps)),
        receiver_(Rig::kFeed, rig.settings.root_key, 0),
        encoder_(Rig::kFeed, wire::certify(rig.root, Rig::kFeed, wire::KeySeed{2}, 1), 1500) {
    rig.loss = 0;
    rig.drops = [this](ByteView datagram) {
      const bool is_row = std::get<wire::AirPacket>(wire::read_packet(datagram)).shape.data == 0;
      return (drops_repair && traffic_of(datagram) == wire::Traffic::kRepair) ||
             (traffic_of(datagram) == wire::Traffic::kReport && !is_row);
    };
    rig.tap = [this](ByteView datagram) { relay(datagram); };
  }

  bool drops_repair = false;

 private:
  void relay(ByteView datagram) {
    const wire::Received received = receiver_.receive(datagram, rig_.now);
    const auto* block = std::get_if<wire::Block>(&received);
    if (block == nullptr || block->label.traffic != wire::Traffic::kReport || rig_.loss >= 1) return;
    Bytes payload;
    for (Reader in(block->payload); !in.done();) {
      wire::Frame frame = wire::read_frame(in).value();
      if (keeps_(frame)) wire::write_frame(payload, frame);
    }
    for (const Bytes& packet : encoder_.encode(block->label, payload, 0))
      rig_.terminal->receive(packet, rig_.now);
  }

  Rig& rig_;
  std::function<bool(wire::Frame&)> keeps_;
  wire::BlockReceiver receiver_;
  wire::BlockEncoder encoder_;
};

}  // namespace kestrel::terminal_testing
