#include "server/sequencer/controls.h"

#include "base/record/commit.h"

namespace kestrel::sequencer {
namespace {

enum Tag : std::uint8_t { kEnd, kKeySerial, kPublishersWithoutRights, kClocks, kPublishers, kHeldToRestore };

}  // namespace

void write_controls(Writer& out, const Controls& controls) {
  if (controls.key_serial != 0) {
    out.varint(kKeySerial);
    out.varint(controls.key_serial);
  }
  if (!controls.publishers.empty()) {
    out.varint(kPublishers);
    write_roster(out, controls.publishers);
  }
  if (controls.clocks != ClockRecord()) {
    out.varint(kClocks);
    write_clock_record(out, controls.clocks);
  }
  if (!controls.held_to_restore.empty()) {
    out.varint(kHeldToRestore);
    write_names(out, controls.held_to_restore);
  }
  out.varint(kEnd);
}

Controls read_controls(Reader& in) {
  Controls controls;
  while (true) {
    switch (in.varint()) {
      case kEnd:
        return controls;
      case kKeySerial:
        controls.key_serial = in.bounded<std::uint32_t>();
        break;
      case kPublishersWithoutRights:
        controls.publishers = read_roster(in, false);
        break;
      case kPublishers:
        controls.publishers = read_roster(in);
        break;
      case kClocks:
        controls.clocks = read_clock_record(in);
        break;
      case kHeldToRestore:
        controls.held_to_restore = read_names(in);
        break;
      default:
        throw FormatError("it holds a control that only a later release knows");
    }
  }
}

}  // namespace kestrel::sequencer
