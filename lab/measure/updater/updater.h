// A workload's records and updates, in a store with no server around it.
#pragma once

#include "lab/workload/updates.h"
#include "server/store/planner.h"
#include "tools/importer/record_set.h"

namespace kestrel::lab::updater {

/// The schema has the groups that `create` would choose.
std::pair<Schema, importer::RecordSet> read_records(const std::filesystem::path& workload,
                                                    std::size_t cache_bytes);
store::Store build_store(const Schema& schema, const importer::RecordSet& records);

class Updater {
 public:
  explicit Updater(const std::filesystem::path& workload) : stream_(workload), next_(stream_.next()) {}

  std::vector<Batch> batches_until(const Schema& schema, Duration time);
  /// One version, of the updates that come before this time.
  store::Plan plan_until(const store::Store& store, Duration time);
  [[nodiscard]] bool done() const { return next_ == nullptr; }
  [[nodiscard]] std::size_t records_updated() const { return records_updated_; }

 private:
  workload::UpdateStream stream_;
  const workload::UpdateBatch* next_;
  std::size_t records_updated_ = 0;
};

}  // namespace kestrel::lab::updater
