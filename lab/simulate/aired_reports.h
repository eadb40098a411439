// Which reports a terminal beside the uplink has had, whole or through repair.
#pragma once

#include <set>

#include "format/repair/report_receiver.h"
#include "lab/simulate/world.h"

namespace kestrel::lab::simulate {

/// For one lineage, and those that inherit all of it. It shares no counting with the servers' monitors.
class AiredReports {
 public:
  explicit AiredReports(Lineage lineage) : lineage_(lineage) {}

  void hear(const wire::Block& block, Time now);
  /// Takes it if it is a row or a sum of the reports.
  void hear(ByteView datagram, Time now);
  [[nodiscard]] bool has_repaired(Version version) const;

 private:
  /// One that does not wait for replays, and one that does. Both have listened all along.
  enum Kind : std::uint8_t { kImpatient, kPatient, kKinds };
  struct Terminal {
    repair::ReportReceiver receiver;
    BySection<std::set<Version>> sections;  ///< Those that wait for the other.
  };

  void read_streams(Terminal& terminal, Time now);

  Lineage lineage_;
  std::array<Terminal, kKinds> terminals_;
  std::set<Version> whole_;
};

}  // namespace kestrel::lab::simulate
