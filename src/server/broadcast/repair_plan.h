// How much of the air and of a terminal's cache repair gets, under the present load.
#pragma once

#include <cmath>

#include "base/record/section.h"
#include "server/broadcast/air_settings.h"
#include "server/broadcast/repair_source.h"

namespace kestrel::broadcast {

/// Rates are in bytes a second.
struct RepairLoad {
  double link = 1;
  BySection<double> reports{};  ///< The higher of their recent rate and their rate over the window.
  Duration first_read_wait{};
  Duration interval{};          ///< Between blocks of reports.
  BySection<double> lasting{};  ///< The reports' rate without gusts. What leaves a window never comes back.
  double market_bytes = INFINITY;   ///< What it takes to air every page once.
  double usual_reports = INFINITY;  ///< Both sections' rate over the last minutes.
  BySection<double>
      latest{};  ///< Their rate over a fraction of a second. A window must grow as soon as a gust begins.
};

/// Repair shrinks as reports grow, and as first reads come to need the air, but never stops. Once reports
/// would fill the air it has a reserve, which admission leaves to it. The first section is served first. Air
/// that the pages have no use for makes it quicker than the settings ask.
BySection<RepairPlan> plan_repair(const AirSettings& settings, const RepairLoad& load);

}  // namespace kestrel::broadcast
