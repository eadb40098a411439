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
  void read_streams(Time now);

  Lineage lineage_;
  repair::ReportReceiver receiver_;
  BySection<std::set<Version>> whole_;
};

}  // namespace kestrel::lab::simulate
