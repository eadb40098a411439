// The layout that key ranges are compared with: a new key takes the lowest free id, and nothing ever moves.
#pragma once

#include <set>
#include <unordered_map>

#include "record/batch.h"
#include "store/page.h"

namespace kestrel::lab::store_year {

class DenseIds {
 public:
  /// A kSet must list a new key with all its fields, in order.
  void apply(const Command& command) {
    if (command.kind == Command::Kind::kDelete) {
      const std::size_t id = ids_.extract(command.key).mapped();
      rows_[id].clear();
      free_.insert(id);
      return;
    }
    if (free_.empty()) {
      free_.insert(rows_.size());
      rows_.emplace_back();
    }
    Row& row = rows_[ids_[command.key] = free_.extract(free_.begin()).value()];
    row.emplace_back(command.key);
    for (const auto& [field, value] : command.fields) row.push_back(value);
  }

  /// Every slot is used, since no room need be left for keys to come.
  [[nodiscard]] std::vector<PagePointer> pages(const Schema& schema) const {
    std::vector<PagePointer> all;
    for (std::size_t first = 0; first < rows_.size(); first += kSlotsPerPage) {
      auto page = std::make_shared<Page>();
      for (std::size_t field = 0; field < schema.fields.size(); ++field) {
        Column column(holds_text(schema, field));
        for (std::size_t id = first; id < std::min(rows_.size(), first + kSlotsPerPage); ++id) {
          column.set(id - first, rows_[id].empty() ? Value() : rows_[id][field]);
        }
        page->columns.push_back(share_column(std::move(column)));
      }
      all.push_back(std::move(page));
    }
    return all;
  }

 private:
  std::vector<Row> rows_;
  std::unordered_map<std::string, std::size_t> ids_;
  std::set<std::size_t> free_;
};

}  // namespace kestrel::lab::store_year
