#include "lab/workload/generate/workload.h"

#include "lab/workload/generate/brief.h"
#include "lab/workload/generate/hostile.h"
#include "lab/workload/generate/link.h"
#include "lab/workload/generate/market.h"
#include "lab/workload/generate/reads.h"
#include "lab/workload/generate/registry.h"
#include "lab/workload/generate/sealed.h"
#include "lab/workload/generate/wide.h"

namespace kestrel::lab::generate {
namespace {

std::unique_ptr<Source> source_of(const Scenario& scenario) {
  switch (scenario.dataset) {
    case Dataset::kHostile:
      return hostile_source(scenario);
    case Dataset::kWide:
      return wide_source(scenario);
    case Dataset::kRegistry:
      return registry_source(scenario);
    case Dataset::kBrief:
      return brief_source(scenario);
    case Dataset::kSealed:
      return sealed_source(scenario);
    default:
      return market_source(scenario);
  }
}

void write_updates(TextFile& out, const Scenario& scenario, Source& source) {
  const std::int64_t end_ms = std::int64_t{scenario.seconds + scenario.tail_seconds} * 1000;
  double due = 0;
  for (std::int64_t at_ms = 0; at_ms < end_ms; at_ms += kBatchIntervalMs) {
    const double interval_share = scenario.update_rate(at_ms) * kBatchIntervalMs / 1000;
    due += interval_share;
    // A large batch is paid off a little at a time, so that the feed does not fall silent after it.
    const double wanted = std::max(due, interval_share / 2);
    if (wanted >= 1)
      due -= static_cast<double>(source.write_updates(out, at_ms, static_cast<std::size_t>(wanted)));
  }
}

}  // namespace

void write_workload(const Scenario& scenario, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  const auto write = [&](const char* name, const auto& fill) {
    TextFile file(folder / name);
    fill(file);
    file.finish();
  };
  const std::unique_ptr<Source> source = source_of(scenario);
  std::vector<Readable> records;
  write("schema.json", [&](TextFile& out) { source->write_schema(out); });
  write("link.json", [&](TextFile& out) { write_link(out, scenario); });
  write("records.csv", [&](TextFile& out) { records = source->write_records(out); });
  write("popularity.csv", [&](TextFile& out) { write_popularity(out, scenario, records); });
  write("reads.jsonl", [&](TextFile& out) { write_reads(out, scenario, records, source->read_fields()); });
  write("updates.jsonl", [&](TextFile& out) { write_updates(out, scenario, *source); });
}

}  // namespace kestrel::lab::generate
