#include "server/sequencer/controls.h"

#include "base/record/commit.h"

namespace kestrel::sequencer {
namespace {

enum Tag : std::uint8_t {
  kEnd,
  kKeySerial,
  kRosterWithoutRights,
  kClocks,
  kRoster,
  kHeldToRestore,
  kPublishers,
  kFrozen
};

}  // namespace

void write_controls(Writer& out, const Controls& controls) {
  if (controls.key_serial != 0) {
    out.varint(kKeySerial);
    out.varint(controls.key_serial);
  }
  if (!controls.publishers.is_open()) {
    out.varint(kPublishers);
    publishers::write_table(out, controls.publishers);
  }
  if (controls.clocks != ClockRecord()) {
    out.varint(kClocks);
    write_clock_record(out, controls.clocks);
  }
  if (controls.is_frozen) out.varint(kFrozen);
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
      case kRosterWithoutRights:
        controls.publishers = publishers::read_earlier_roster(in, false);
        break;
      case kRoster:
        controls.publishers = publishers::read_earlier_roster(in, true);
        break;
      case kPublishers:
        controls.publishers = publishers::read_table(in);
        break;
      case kClocks:
        controls.clocks = read_clock_record(in);
        break;
      case kFrozen:
        controls.is_frozen = true;
        break;
      case kHeldToRestore:
        read_names(in);  // Only 0.4.0 used these.
        break;
      default:
        throw FormatError("it holds a control that only a later release knows");
    }
  }
}

}  // namespace kestrel::sequencer
