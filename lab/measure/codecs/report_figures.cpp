#include "lab/measure/codecs/report_figures.h"

#include <fmt/core.h>

#include "format/report_codec/section_codec.h"
#include "format/report_codec/undo_codec.h"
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

double coded_bytes(const Schema& schema, std::vector<report_codec::Undo> undo) {
  double bytes = 0;
  for (GroupIndex group = 0; report_codec::Undo & old : undo) {
    for (const Bytes& part : report_codec::encode_undo(schema, group++, std::move(old)))
      bytes += static_cast<double>(part.size());
  }
  return bytes;
}

struct Tally {
  void commit(store::Store& store, const store::Plan& plan) {
    const Schema& schema = store.schema();
    const auto encode = [&](const report_codec::Forms& forms) {
      return report_codec::encode_report(schema, plan.changes, plan.previous, nullptr, forms);
    };
    Bytes report;
    encoding += seconds_taken([&] { report = encode({}); });
    decoding += seconds_taken([&] { report_codec::decode_report(schema, report, decoded); });
    check_round_trip(plan, decoded);
    bytes += static_cast<double>(report.size());
    shortest_bytes += static_cast<double>(encode({.shortest = true}).size());
    const Replaced replaced = store.apply(decoded);
    const Layout layout(schema);
    old_bytes += coded_bytes(schema, report_codec::undo_of(layout, {decoded, replaced}, layout.all_groups()));
    implied_bytes +=
        coded_bytes(schema, report_codec::undo_of(layout, {decoded, replaced}, layout.all_groups(), true));
  }

  double bytes = 0;
  double shortest_bytes = 0;
  double old_bytes = 0;
  double implied_bytes = 0;
  double encoding = 0;
  double decoding = 0;
  Changes decoded;
};

}  // namespace

void print_report_figures(store::Store& store, const std::filesystem::path& workload, Duration interval,
                          Duration length) {
  updater::Updater updater(workload);
  Tally tally;
  for (Duration due = interval; !updater.done() && due <= length; due += interval)
    tally.commit(store, updater.plan_until(store, due));
  const auto updates = static_cast<double>(updater.records_updated());
  if (updates == 0) return;
  fmt::print(
      "\n{} updates: {:.2f} bytes each ({:.2f} in their shortest forms), {:.0f} ns to encode, {:.0f} ns to "
      "decode\nOld values: {:.2f} bytes each, and {:.2f} more in a complete repeat\n\n",
      updates, tally.bytes / updates, tally.shortest_bytes / updates, tally.encoding * 1e9 / updates,
      tally.decoding * 1e9 / updates, tally.old_bytes / updates, tally.implied_bytes / updates);
}

}  // namespace kestrel::lab::codecs
