#include "server/store/page.h"

#include <algorithm>

#include "server/store/prefetch.h"

namespace kestrel::store {

std::size_t Page::record_count() const { return kSlotsPerPage - std::ranges::count(key_tags, 0); }

std::optional<std::size_t> Page::find(std::string_view wanted) const {
  const std::uint8_t tag = key_tag(wanted);
  for (std::size_t slot = next_tagged(tag); slot < kSlotsPerPage; slot = next_tagged(tag, slot + 1)) {
    if (key(slot) == wanted) return slot;
  }
  return std::nullopt;
}

Row Page::row(std::size_t slot) const {
  Row values;
  if (!holds(slot)) return values;
  prefetch_row(*this, slot);
  values.reserve(columns.size());
  for (const auto& column : columns) values.push_back(column->get(slot));
  return values;
}

std::uint8_t key_tag(std::string_view key) { return key_tag(quick_hash(key)); }

const std::shared_ptr<const Column>& blank_column(bool textual, std::size_t rows) {
  static const auto kBlanks = [] {
    std::array<std::shared_ptr<const Column>, 2 * (kSlotsPerPage + 1)> blanks;
    for (std::size_t index = 0; index < blanks.size(); ++index) {
      auto column = std::make_shared<Column>(index % 2 == 1);
      column->grow(index / 2);
      blanks[index] = std::move(column);
    }
    return blanks;
  }();
  return kBlanks.at(2 * rows + (textual ? 1 : 0));
}

std::shared_ptr<const Column> share_column(Column column) {
  if (std::ranges::find(column.present, 1) == column.present.end()) {
    return blank_column(column.textual, column.size());
  }
  column.present.shrink_to_fit();
  column.numbers.shrink_to_fit();
  column.characters.shrink_to_fit();
  return std::make_shared<Column>(std::move(column));
}

std::string bound_between(std::string_view below, std::string_view above) {
  const auto shared = std::ranges::mismatch(below, above).in2 - above.begin();
  return std::string(above.substr(0, shared + 1));
}

}  // namespace kestrel::store
