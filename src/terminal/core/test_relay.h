// Stands between the rig's broadcaster and its terminal, and changes the frames in blocks of reports.
#pragma once

#include "format/repair/air_receiver.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {

using wire::traffic_of;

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
      const wire::Flow flow = wire::peek_packet(datagram).value().id.flow;
      return flow <= wire::Flow::kSealSums || (drops_repair && flow == wire::Flow::kLongSums);
    };
    rig.tap = [this](ByteView datagram) {
      if (wire::is_for_second_port(datagram))
        receiver_.receive(datagram, rig_.now, [this](const wire::Block& block) { relay(block); });
    };
  }

  bool drops_repair = false;

 private:
  void relay(const wire::Block& block) {
    if (block.label.traffic != wire::Traffic::kReport || rig_.loss >= 1) return;
    Bytes payload;
    for (Reader in(block.payload); !in.done();) {
      wire::Frame frame = wire::read_frame(in).value();
      if (keeps_(frame)) wire::write_frame(payload, frame);
    }
    for (const Bytes& packet : encoder_.write(block.label, payload)) rig_.terminal->receive(packet, rig_.now);
  }

  Rig& rig_;
  std::function<bool(wire::Frame&)> keeps_;
  repair::AirReceiver receiver_;
  wire::SealWriter encoder_;
};

}  // namespace kestrel::terminal_testing
