#include "lab/measure/codecs/report_figures.h"

#include <fmt/core.h>

#include "format/report_codec/change_codec.h"
#include "lab/measure/codecs/history_figures.h"
#include "lab/measure/codecs/stopwatch.h"
#include "lab/measure/updater/updater.h"

namespace kestrel::lab::codecs {
namespace {

void check_round_trip(const store::Plan& plan, Changes decoded) {
  for (std::size_t at = 0; at < std::min(decoded.edits.size(), plan.previous.size()); ++at) {
    Value value = plan.previous[at];
    decoded.edits[at].apply_to(value);
    decoded.edits[at] = {decoded.edits[at].id, decoded.edits[at].field, false, value};
  }
  if (decoded != plan.changes) throw std::runtime_error("a report did not come back as it went in");
}

struct Tally {
  void add(const Schema& schema, const store::Plan& plan) {
    Bytes report;
    encoding +=
        seconds_taken([&] { report = report_codec::encode_changes(schema, plan.changes, plan.previous); });
    decoding += seconds_taken([&] { report_codec::decode_changes(schema, report, decoded); });
    check_round_trip(plan, decoded);
    bytes += static_cast<double>(report.size());
    absolute_bytes += static_cast<double>(report_codec::encode_changes(schema, plan.changes).size());
  }

  double updates = 0;
  double bytes = 0;
  double absolute_bytes = 0;
  double encoding = 0;
  double decoding = 0;
  Changes decoded;
};

}  // namespace

void print_report_figures(store::Store& store, const std::filesystem::path& workload, Duration interval,
                          Duration length) {
  updater::Updater updater(workload);
  Tally tally;
  HistoryFigures history(store.schema());
  for (Duration due = interval; !updater.done() && due <= length; due += interval) {
    const store::Plan plan = updater.plan_until(store, due);
    tally.add(store.schema(), plan);
    history.add(plan.changes, store.apply(plan.changes), due);
  }
  tally.updates = static_cast<double>(updater.records_updated());
  if (tally.updates == 0) return;
  fmt::print(
      "\n{} updates: {:.2f} bytes each ({:.2f} without differences), {:.0f} ns to encode, {:.0f} ns to "
      "decode\n\n",
      tally.updates, tally.bytes / tally.updates, tally.absolute_bytes / tally.updates,
      tally.encoding * 1e9 / tally.updates, tally.decoding * 1e9 / tally.updates);
  history.print();
}

}  // namespace kestrel::lab::codecs
