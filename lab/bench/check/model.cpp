#include "lab/bench/check/model.h"

#include "lab/workload/csv_rows.h"

namespace kestrel::lab::check {

Model::Model(const std::filesystem::path& workload, const workload::Layout& layout,
             std::set<std::size_t> followed)
    : layout_(layout), followed_(std::move(followed)) {
  std::vector<std::size_t> fields;
  std::size_t key_column = 0;
  workload::read_csv(workload / "records.csv", [&](workload::CsvRow cells) {
    if (fields.empty()) {
      for (const std::string& name : cells) fields.push_back(layout_.index_of(name));
      key_column = std::ranges::find(fields, layout_.key_field()) - fields.begin();
      if (key_column == fields.size()) throw InputError("the header lacks the key");
      return;
    }
    if (cells.size() != fields.size()) throw InputError("the row is not as long as the header");
    Row& row = list(cells[key_column]);
    for (std::size_t column = 0; column < cells.size(); ++column) set(row, fields[column], cells[column]);
  });
}

Model::Row& Model::list(std::string_view key) {
  Row& row = rows_.try_emplace(workload::digest_text(key), layout_.field_count()).first->second;
  set(row, layout_.key_field(), key);
  return row;
}

void Model::set(Row& row, std::size_t field, std::string_view spelling) {
  row[field] = layout_.digest(field, spelling);
  if (!spelling.empty() && followed_.contains(field))
    key_of_value_[row[field]] = workload::digest_text(spelling);
}

void Model::apply(const workload::UpdateBatch& batch) {
  for (const workload::UpdateBatch::Set& update : batch.sets) {
    Row& row = list(update.key);
    for (const auto& [name, spelling] : update.fields) set(row, layout_.index_of(name), spelling);
  }
  for (const std::string_view key : batch.deletions) rows_.erase(workload::digest_text(key));
}

workload::Digest Model::record(workload::Digest key, std::span<const std::uint32_t> fields) const {
  const auto found = rows_.find(key);
  if (found == rows_.end()) return workload::digest_absent(key);
  workload::Digest digest = workload::digest_listed(key);
  for (const std::size_t field : fields) digest += workload::digest_field(field, found->second[field]);
  return digest;
}

workload::Digest Model::follow(workload::Digest key, std::size_t field) const {
  const auto found = rows_.find(key);
  if (found == rows_.end() || found->second[field] == workload::kNoValue) return workload::kNoValue;
  return key_of_value_.at(found->second[field]);
}

}  // namespace kestrel::lab::check
