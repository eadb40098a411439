#include "lab/workload/generate/workload.h"

#include "lab/workload/generate/brief.h"
#include "lab/workload/generate/consolidated.h"
#include "lab/workload/generate/hostile.h"
#include "lab/workload/generate/link.h"
#include "lab/workload/generate/market.h"
#include "lab/workload/generate/market_fields.h"
#include "lab/workload/generate/reads.h"
#include "lab/workload/generate/registry.h"
#include "lab/workload/generate/sealed.h"
#include "lab/workload/generate/vault.h"
#include "lab/workload/generate/wide.h"
#include "lab/workload/valuation.h"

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
    case Dataset::kMemo:
    case Dataset::kRaggedMemo:
      return brief_source(scenario);
    case Dataset::kVault:
      return vault_source(scenario);
    case Dataset::kSealed:
      return sealed_source(scenario);
    default:
      return market_source(scenario);
  }
}

std::string_view valuation_rules_of(Dataset dataset) {
  switch (dataset) {
    case Dataset::kWide:
      return R"({"price": ["traded", "buy"], "name": "title", "default_currency": "EUR", "default_multiplier": 1})";
    case Dataset::kRegistry:
      return R"({"price": ["staff"], "name": "name", "default_currency": "EUR", "default_multiplier": 1})";
    case Dataset::kBrief:
    case Dataset::kMemo:
    case Dataset::kRaggedMemo:
      return R"({"price": ["last", "bid"], "name": "detail_1", "default_currency": "USD", "default_multiplier": 1})";
    case Dataset::kHostile:
    case Dataset::kVault:
    case Dataset::kSealed:
      throw InputError("this workload has no prices to value");
    default:
      return kMarketValuation;
  }
}

const std::filesystem::path& made(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  return folder;
}

}  // namespace

WorkloadWriter::WorkloadWriter(const Scenario& scenario, const std::filesystem::path& folder)
    : scenario_(scenario), source_(source_of(scenario)), updates_(made(folder) / "updates.jsonl") {
  std::vector<Readable> records;
  write_text_file(folder / "schema.json", [&](TextFile& out) { source_->write_schema(out); });
  write_text_file(folder / "link.json", [&](TextFile& out) { write_link(out, scenario); });
  write_text_file(folder / "records.csv", [&](TextFile& out) { records = source_->write_records(out); });
  write_text_file(folder / "popularity.csv",
                  [&](TextFile& out) { write_popularity(out, scenario, records); });
  write_text_file(folder / "reads.jsonl", [&](TextFile& out) {
    write_reads(out, scenario, {&records, 1}, source_->read_fields());
  });
}

void WorkloadWriter::write_updates_until(std::chrono::milliseconds end) {
  for (; at_ms_ < end.count(); at_ms_ += kBatchIntervalMs) {
    const double interval_share = scenario_.update_rate(at_ms_) * kBatchIntervalMs / 1000;
    due_ += interval_share;
    // A large batch is paid off a little at a time, so that the feed does not fall silent after it.
    const double wanted = std::max(due_, interval_share / 2);
    if (wanted >= 1)
      due_ -= static_cast<double>(source_->write_updates(updates_, at_ms_, static_cast<std::size_t>(wanted)));
  }
  updates_.finish();
}

void write_workload(const Scenario& scenario, const std::filesystem::path& folder) {
  if (scenario.dataset == Dataset::kConsolidated) return write_consolidated(scenario, made(folder));
  WorkloadWriter(scenario, folder)
      .write_updates_until(std::chrono::seconds(scenario.seconds + scenario.tail_seconds));
}

void write_valuation_rules(const Scenario& scenario, const std::filesystem::path& folder) {
  const std::string_view rules = valuation_rules_of(scenario.dataset);
  write_text_file(workload::valuation_file(made(folder)), [&](TextFile& out) { out.print("{}\n", rules); });
}

}  // namespace kestrel::lab::generate
