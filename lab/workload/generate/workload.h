// Writes a workload folder.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

/// For a reader that does not know how many updates it will need.
class WorkloadWriter {
 public:
  /// Writes every file, and leaves updates.jsonl empty.
  WorkloadWriter(const Scenario& scenario, const std::filesystem::path& folder);

  /// Appends whole lines.
  void write_updates_until(std::chrono::milliseconds end);

 private:
  Scenario scenario_;
  std::unique_ptr<Source> source_;
  TextFile updates_;
  std::int64_t at_ms_ = 0;
  double due_ = 0;
};

/// Equal scenarios give equal files.
void write_workload(const Scenario& scenario, const std::filesystem::path& folder);
/// Adds the rules that have the bench value its first portfolios. Throws InputError for a market with no
/// prices.
void write_valuation_rules(const Scenario& scenario, const std::filesystem::path& folder);

}  // namespace kestrel::lab::generate
