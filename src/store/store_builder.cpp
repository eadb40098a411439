#include "store/store_builder.h"

#include <algorithm>

#include "record/limits.h"
#include "store/record_checks.h"

namespace kestrel {
namespace {

constexpr std::size_t kChunkBytes = 1 << 20;
/// A packed value takes 3 bytes more than it counts for, at most.
constexpr std::size_t kMostPackedBytes = kMaxRecordBytes + 3 * kMaxFields;

}  // namespace

void StoreBuilder::add(const Row& row, std::size_t line) {
  if (row.empty() || !has_value(row[kKeyField])) throw InputError("a record has no key");
  for (std::size_t field = 0; field < row.size(); ++field) check_value_type(schema_, field, row[field]);
  const auto& key = std::get<std::string>(row[kKeyField]);
  check_key_size(key);
  check_record_size(row);

  if (chunks_.empty() || chunks_.back().size() + kMostPackedBytes > kChunkBytes) {
    chunks_.emplace_back().reserve(kChunkBytes);
  }
  Bytes& chunk = chunks_.back();
  const std::size_t start = chunk.size();
  Writer out(chunk);
  out.raw(as_bytes(key));
  for (std::size_t field = kKeyField + 1; field < row.size(); ++field) write_value(out, row[field]);
  rows_.push_back({as_text(chunk).substr(start, key.size()),
                   static_cast<std::uint32_t>(chunk.size() - start - key.size()), line});
}

Store StoreBuilder::finish() {
  if (rows_.empty()) return Store(schema_);
  sort_and_drop_repeats();
  if (rows_.size() > kMaxPages * kLoadedSlotsPerPage)
    throw InputError("the feed has no room for so many keys");
  std::vector<std::shared_ptr<Page>> pages;
  for (std::size_t begin = 0; begin < rows_.size(); begin += kLoadedSlotsPerPage) {
    pages.push_back(build_page(begin, std::min(rows_.size(), begin + kLoadedSlotsPerPage)));
  }
  rows_ = std::vector<PackedRow>();
  chunks_.clear();
  return {schema_, 0, std::move(pages)};
}

void StoreBuilder::sort_and_drop_repeats() {
  std::ranges::stable_sort(rows_, {}, &PackedRow::key);
  std::size_t last = 0;
  for (std::size_t index = 1; index < rows_.size(); ++index) {
    const PackedRow& row = rows_[index];
    if (row.key == rows_[last].key) {
      repeated_keys_.push_back({std::string(row.key), rows_[last].line, row.line});
    } else {
      ++last;
    }
    rows_[last] = row;
  }
  rows_.resize(last + 1);
}

std::shared_ptr<Page> StoreBuilder::build_page(std::size_t begin, std::size_t end) const {
  auto page = std::make_shared<Page>();
  if (begin > 0) page->range.lower = bound_between(rows_[begin - 1].key, rows_[begin].key);
  if (end < rows_.size()) page->range.upper = bound_between(rows_[end - 1].key, rows_[end].key);
  page->changed_at.resize(schema_.groups.size());

  const auto rows = std::span(rows_).subspan(begin, end - begin);
  std::vector<Reader> values;
  for (const PackedRow& row : rows)
    values.emplace_back(as_bytes({row.key.data() + row.key.size(), row.value_bytes}));
  for (std::size_t field = 0; field < schema_.fields.size(); ++field) {
    Column column(holds_text(schema_, field));
    column.present.reserve(rows.size());
    column.numbers.reserve(rows.size());
    for (std::size_t slot = 0; slot < rows.size(); ++slot) {
      if (field == kKeyField) {
        column.set(slot, std::string(rows[slot].key));
      } else {
        column.set(slot, values[slot].done() ? Value() : read_value(values[slot]));
      }
    }
    page->columns.push_back(share_column(std::move(column)));
  }
  return page;
}

}  // namespace kestrel
