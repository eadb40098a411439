#include "lab/measure/grid/air_account.h"

#include <array>

#include "format/wire/packet.h"

namespace kestrel::lab::grid {

void AirAccount::add(ByteView datagram) {
  constexpr std::array kFlowNames{"seals",     "seal_sums", "report_rows",   "short_sums",
                                  "long_sums", "manifests", "manifest_sums", "bulk"};
  const auto flow = static_cast<std::size_t>(wire::peek_packet(datagram).value().id.flow);
  flows_[kFlowNames.at(flow)] += static_cast<double>(wire::air_bytes(datagram));
}

void AirAccount::mark(const updater::SimulatedAir& air) {
  status_ = air.status();
  from_ = std::exchange(to_, {air.elapsed(), flows_, {}});
  for (const auto& [use, bytes] : status_.bytes_sent) {
    if (use != "reports" && use != "repair" && use != "lost_rows")
      to_.frames[std::string(use)] = static_cast<double>(bytes);
  }
}

check::Result AirAccount::figures(double scale) const {
  const auto rates = [&](ByName Totals::*part) {
    check::Result result;
    for (ByName before = from_.*part; const auto& [name, bytes] : to_.*part)
      result[name] = std::lround((bytes - before[name]) / seconds(to_.at - from_.at) / scale / 1000);
    return result;
  };
  check::Result result = {{"flows_kb_s", rates(&Totals::flows)},
                          {"frames_kb_s", rates(&Totals::frames)},
                          {"forecast_wait_s", seconds(status_.outlook.record_wait)}};
  for (const wire::DiskPlan& disk : status_.disks) {
    result["disks"].push_back({{"groups", disk.groups},
                               {"mb", static_cast<double>(disk.bytes) / scale / 1e6},
                               {"period_s", seconds(disk.period)}});
  }
  return result;
}

}  // namespace kestrel::lab::grid
