#include "lab/store_year/store_timing.h"

#include <fmt/core.h>
#include <malloc.h>

#include <random>

#include "checkpoint/checkpoint.h"
#include "import/read_records.h"
#include "os/clock.h"
#include "os/file.h"
#include "os/scratch_folder.h"
#include "store/planner.h"
#include "store/store_builder.h"

namespace kestrel::lab::store_year {
namespace {

constexpr std::size_t kVersions = 200;
constexpr std::size_t kUpdatesPerVersion = 5000;
constexpr std::size_t kFieldsPerUpdate = 5;

template <typename Work>
double seconds_for(Work work) {
  const Instant start = local_now();
  work();
  return seconds(local_now() - start);
}

double heap_megabytes() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd) / 1e6; }

/// Keys are drawn uniformly, which is the worst case for the processor's caches.
Batch random_updates(const RecordSet& records, const Schema& schema, std::mt19937_64& random) {
  Batch batch;
  while (batch.commands.size() < kUpdatesPerVersion) {
    Command& command =
        batch.commands.emplace_back(Command{.key = std::string(records.key(random() % records.size()))});
    for (auto field = schema.fields.size() - 1; field > 0 && command.fields.size() < kFieldsPerUpdate;
         --field) {
      const auto number = static_cast<std::int64_t>(random() % 1'000'000);
      command.fields.emplace_back(field,
                                  holds_text(schema, field) ? Value(std::to_string(number)) : Value(number));
    }
  }
  return batch;
}

void time_updates(Store& store, const RecordSet& records) {
  std::mt19937_64 random(1);
  double planning = 0;
  double applying = 0;
  for (std::size_t version = 0; version < kVersions; ++version) {
    const Batch batch = random_updates(records, store.schema(), random);
    Plan plan;
    planning += seconds_for([&] {
      Planner planner(store);
      planner.add(batch);
      plan = planner.plan();
    });
    applying += seconds_for([&] { store.apply(plan.changes); });
    const Command& last = batch.commands.back();
    for (const auto& [field, value] : last.fields) {
      if (store.row(store.find(last.key).value())[field] != value)
        throw std::logic_error("an update was lost");
    }
  }
  const double microseconds_each = 1e6 / (kVersions * kUpdatesPerVersion);
  fmt::print("update: {:.2f} us to plan, {:.2f} us to apply\n", planning * microseconds_each,
             applying * microseconds_each);
}

void time_checkpoint(const Store& store) {
  const ScratchFolder folder;
  const std::filesystem::path file = folder.path() / "checkpoint";
  std::optional<Store> copy;
  const double snapshot = seconds_for([&] { copy = store; });
  const double writing = seconds_for([&] { write_checkpoint(file, {.store = *copy}); });
  const double reading = seconds_for([&] { copy = read_checkpoint(file).store; });
  for (RecordId id = 0; id < record_id(store.page_count(), 0); ++id) {
    if (copy->row(id) != store.row(id)) throw std::logic_error("a checkpoint changed a record");
  }
  fmt::print("checkpoint: {:.1f} MB, {:.2f} ms to snapshot, {:.2f} s to write, {:.2f} s to load\n",
             static_cast<double>(std::filesystem::file_size(file)) / 1e6, snapshot * 1e3, writing, reading);
}

}  // namespace

void time_store(const std::filesystem::path& workload) {
  const Schema schema = schema_from_json(as_text(read_file(workload / "schema.json")));
  const RecordSet records = read_records(workload / "records.csv", schema).records;
  if (records.size() == 0) throw InputError("the workload has no records");
  const double heap_before = heap_megabytes();
  StoreBuilder builder(schema);
  for (std::size_t index = 0; index < records.size(); ++index) builder.add(records.row(index));
  Store store = builder.finish();
  fmt::print("store: {} records in {:.0f} MB\n", store.record_count(), heap_megabytes() - heap_before);
  time_checkpoint(store);
  time_updates(store, records);
}

}  // namespace kestrel::lab::store_year
