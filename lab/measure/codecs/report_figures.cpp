#include "lab/measure/codecs/report_figures.h"

#include <fmt/core.h>

#include "format/report_codec/change_codec.h"
#include "lab/measure/codecs/history_figures.h"
#include "lab/measure/codecs/stopwatch.h"
#include "lab/workload/updates.h"
#include "server/store/planner.h"

namespace kestrel::lab::codecs {
namespace {

Batch batch_of(const Schema& schema, const workload::UpdateBatch& updates) {
  Batch batch;
  for (const workload::UpdateBatch::Set& set : updates.sets) {
    Command& command = batch.commands.emplace_back(Command{.key = std::string(set.key)});
    for (const auto& [name, spelling] : set.fields) {
      const std::optional<FieldIndex> field = schema.find(name);
      if (!field) throw InputError(fmt::format("an update names the unknown field {}", name));
      if (*field != kKeyField)
        command.fields.emplace_back(*field, parse_value(schema.fields[*field], spelling));
    }
  }
  for (const std::string_view key : updates.deletions)
    batch.commands.push_back({Command::Kind::kDelete, std::string(key)});
  return batch;
}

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
  workload::UpdateStream stream(workload);
  Tally tally;
  HistoryFigures history(store.schema());
  const workload::UpdateBatch* updates = stream.next();
  for (Duration due = interval; updates != nullptr && due <= length; due += interval) {
    store::Plan plan;
    {
      store::Planner planner(store);
      for (; updates != nullptr && updates->at < due; updates = stream.next()) {
        planner.add(batch_of(store.schema(), *updates));
        tally.updates += static_cast<double>(updates->records());
      }
      plan = planner.plan();
    }
    tally.add(store.schema(), plan);
    history.add(plan.changes, store.apply(plan.changes), due);
  }
  if (tally.updates == 0) return;
  fmt::print(
      "\n{} updates: {:.2f} bytes each ({:.2f} without differences), {:.0f} ns to encode, {:.0f} ns to "
      "decode\n\n",
      tally.updates, tally.bytes / tally.updates, tally.absolute_bytes / tally.updates,
      tally.encoding * 1e9 / tally.updates, tally.decoding * 1e9 / tally.updates);
  history.print();
}

}  // namespace kestrel::lab::codecs
