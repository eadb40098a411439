#include "lab/measure/updater/updater.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/os/file.h"
#include "base/record/schema_json.h"
#include "lab/workload/valuation.h"
#include "server/store/store_builder.h"
#include "tools/drafting/draft_source.h"
#include "tools/importer/choose_groups.h"
#include "tools/importer/source_reader.h"

namespace kestrel::lab::updater {
namespace {

Batch batch_of(const Schema& schema, const workload::UpdateBatch& updates) {
  Batch batch;
  for (const workload::UpdateBatch::Set& set : updates.sets) {
    Command command{.key = std::string(set.key)};
    for (const auto& [name, spelling] : set.fields) {
      const std::optional<FieldIndex> field = schema.find(name);
      if (!field) throw InputError(fmt::format("an update names the unknown field {}", name));
      if (*field != kKeyField)
        command.fields.emplace_back(*field, parse_value(schema.fields[*field], spelling));
    }
    batch.commands.push_back(command);
  }
  for (const std::string_view key : updates.deletions)
    batch.commands.push_back({Command::Kind::kDelete, std::string(key)});
  return batch;
}

}  // namespace

std::pair<Schema, importer::RecordSet> read_records(const std::filesystem::path& workload,
                                                    std::size_t cache_bytes) {
  nlohmann::ordered_json whole = parse_schema_object(as_text(os::read_file(workload / "schema.json")));
  if (const std::filesystem::path rules = workload::valuation_file(workload); exists(rules))
    whole["valuation"] = parse_schema_object(as_text(os::read_file(rules)));
  const std::string json = whole.dump();
  const Schema declared = schema_from_json(json);
  const importer::InputFile file(workload / "records.csv");
  importer::RecordSet records =
      importer::read_file(file, drafting::draft_source(file, declared, {}, {}).source, declared).records;
  Schema schema = importer::schema_for_records(json, records, cache_bytes);
  return {std::move(schema), std::move(records)};
}

store::Store build_store(const Schema& schema, const importer::RecordSet& records) {
  store::StoreBuilder builder(schema);
  for (std::size_t index = 0; index < records.size(); ++index) builder.add(records.row(index));
  return builder.finish();
}

std::vector<Batch> Updater::batches_until(const Schema& schema, Duration time) {
  std::vector<Batch> batches;
  for (; next_ != nullptr && next_->at < time; next_ = stream_.next()) {
    batches.push_back(batch_of(schema, *next_));
    records_updated_ += next_->records();
  }
  return batches;
}

store::Plan Updater::plan_until(const store::Store& store, Duration time) {
  store::Planner planner(store);
  for (const Batch& batch : batches_until(store.schema(), time)) planner.add(batch);
  return planner.plan();
}

}  // namespace kestrel::lab::updater
