#include "lab/bench/check/model.h"

#include "lab/workload/csv_rows.h"

namespace kestrel::lab::check {

Model::Model(const std::filesystem::path& workload, const workload::Layout& layout,
             std::span<const workload::Digest> keys, const std::set<std::size_t>& followed,
             std::span<const std::size_t> numbers)
    : layout_(layout), columns_(layout.field_count()), key_columns_(columns_), number_columns_(columns_) {
  for (const std::size_t field : followed) key_columns_.at(field) = static_cast<std::uint32_t>(columns_++);
  for (const std::size_t field : numbers) number_columns_.at(field) = static_cast<std::uint32_t>(columns_++);
  for (const workload::Digest key : keys) rows_.try_emplace(key, rows_.size());
  cells_.resize(rows_.size() * columns_);
  std::vector<std::size_t> fields;
  std::size_t key_column = 0;
  const auto read_header = [&](workload::CsvRow names) {
    for (const std::string& name : names) fields.push_back(layout_.index_of(name));
    key_column = std::ranges::find(fields, layout_.key_field()) - fields.begin();
    if (key_column == fields.size()) throw InputError("the header lacks the key");
  };
  workload::read_csv(workload / "records.csv", read_header, [&](workload::CsvRow cells) {
    if (cells.size() != fields.size()) throw InputError("the row is not as long as the header");
    const auto found = rows_.find(workload::digest_text(cells[key_column]));
    if (found == rows_.end()) return;
    std::vector<Change> changes;
    changes.reserve(columns_);
    for (std::size_t column = 0; column < cells.size(); ++column)
      add_change(changes, found->second, fields[column], cells[column]);
    apply(changes);
  });
}

void Model::add_change(std::vector<Change>& changes, std::uint32_t row, std::size_t field,
                       std::string_view spelling) const {
  changes.push_back({row, static_cast<std::uint32_t>(field), layout_.digest(field, spelling)});
  if (key_columns_[field] != 0)
    changes.push_back(
        {row, key_columns_[field], spelling.empty() ? workload::kNoValue : workload::digest_text(spelling)});
  if (number_columns_[field] != 0 && !spelling.empty())
    changes.push_back(
        {row, number_columns_[field], static_cast<workload::Digest>(layout_.digits(field, spelling))});
}

std::vector<Model::Change> Model::changes_in(const workload::UpdateBatch& batch) const {
  std::vector<Change> changes;
  for (const workload::UpdateBatch::Set& update : batch.sets) {
    const auto found = rows_.find(workload::digest_text(update.key));
    if (found == rows_.end()) continue;
    for (const auto& [name, spelling] : update.fields)
      add_change(changes, found->second, layout_.index_of(name), spelling);
    add_change(changes, found->second, layout_.key_field(), update.key);
  }
  for (const std::string_view key : batch.deletions) {
    if (const auto found = rows_.find(workload::digest_text(key)); found != rows_.end())
      changes.push_back({found->second, kDelisting});
  }
  return changes;
}

void Model::apply(std::span<const Change> changes) {
  for (const Change& change : changes) {
    workload::Digest* row = &cells_[change.row * columns_];
    if (change.column == kDelisting) {
      std::fill_n(row, columns_, workload::kNoValue);
    } else {
      row[change.column] = change.value;
    }
  }
}

workload::Digest Model::record(workload::Digest key, std::span<const std::uint32_t> fields) const {
  const workload::Digest* row = row_of(key);
  if (row[layout_.key_field()] == workload::kNoValue) return workload::digest_absent(key);
  workload::Digest digest = workload::digest_listed(key);
  for (const std::size_t field : fields) digest += workload::digest_field(field, row[field]);
  return digest;
}

workload::Digest Model::follow(workload::Digest key, std::size_t field) const {
  return row_of(key)[key_columns_[field]];
}

}  // namespace kestrel::lab::check
