#include "server/store/page.h"

#include <algorithm>

#include "server/store/prefetch.h"

namespace kestrel::store {
namespace {

/// Where this thread keeps the last column like this one, if every row has the same short value.
std::shared_ptr<const Column>* place_of_uniform(const Column& column) {
  constexpr std::size_t kLongestText = 32;
  thread_local std::array<std::shared_ptr<const Column>, 251> recent;
  const ValueView value = ValueView::in(column, 0);
  for (std::size_t row = 1; row < column.size(); ++row) {
    if (ValueView::in(column, row) != value) return nullptr;
  }
  const std::uint64_t hash = quick_hash(value.text()) ^ static_cast<std::uint64_t>(column.numbers.front());
  return value.text().size() <= kLongestText ? &recent[hash % recent.size()] : nullptr;
}

}  // namespace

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
  std::shared_ptr<const Column>* const kept = place_of_uniform(column);
  if (kept != nullptr && *kept && **kept == column) return *kept;
  column.present.shrink_to_fit();
  column.numbers.shrink_to_fit();
  column.characters.shrink_to_fit();
  std::shared_ptr<const Column> shared = std::make_shared<Column>(std::move(column));
  if (kept != nullptr) *kept = shared;
  return shared;
}

std::string bound_between(std::string_view below, std::string_view above) {
  const auto shared = std::ranges::mismatch(below, above).in2 - above.begin();
  return std::string(above.substr(0, shared + 1));
}

}  // namespace kestrel::store
