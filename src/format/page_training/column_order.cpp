#include "format/page_training/column_order.h"

#include <set>
#include <utility>

#include "format/page_codec/residual.h"

namespace kestrel::page_training {
namespace {

constexpr std::size_t kMaxCategories = 150;

using Ranking = std::multimap<double, int>;

struct TextSummary {
  bool is_category = false;
  double rank = 0;  ///< Categories with more values, and shorter texts, come sooner.
};

TextSummary summarize(std::span<const SamplePage> pages, int column) {
  std::set<std::string_view> distinct;
  double values = 1;
  double characters = 0;
  for (const SamplePage& page : pages) {
    const Column& cells = *page.columns[column];
    for (std::size_t slot = 0; slot < cells.size() && distinct.size() <= kMaxCategories; ++slot) {
      distinct.insert(cells.text(slot));
    }
    values += static_cast<double>(std::ranges::count(cells.present, 1));
    characters += static_cast<double>(cells.characters.size());
  }
  const bool is_category = distinct.size() <= kMaxCategories;
  return {is_category, is_category ? -static_cast<double>(distinct.size()) : characters / values};
}

/// A rough size of each of the column's numbers, coded alone.
double mean_level(std::span<const SamplePage> pages, int column) {
  double levels = 0;
  double count = 1;
  for (const SamplePage& page : pages) {
    const Column& cells = *page.columns[column];
    unsigned outright = 0;
    unsigned from_above = 0;
    std::int64_t above = 0;
    for (const std::size_t slot : page.sheet.slots) {
      if (cells.present[slot] == 0) continue;
      const std::int64_t number = cells.numbers[slot];
      outright += page_codec::level_of(bits::magnitude_of(number));
      from_above +=
          page_codec::level_of(bits::magnitude_of(wrapping_subtract(number, std::exchange(above, number))));
      ++count;
    }
    levels += std::min(outright, from_above);
  }
  return levels / count;
}

std::vector<int> joined(std::initializer_list<const Ranking*> rankings) {
  std::vector<int> order;
  for (const Ranking* ranking : rankings) {
    for (const auto& [rank, column] : *ranking) order.push_back(column);
  }
  return order;
}

}  // namespace

std::vector<std::vector<int>> column_orders(std::span<const SamplePage> pages) {
  Ranking categories;
  Ranking numbers_as_declared;
  Ranking numbers_by_size;
  Ranking texts;
  for (int column = 0; column < std::ssize(pages.front().columns); ++column) {
    if (pages.front().columns[column]->textual) {
      const TextSummary summary = summarize(pages, column);
      (summary.is_category ? categories : texts).emplace(summary.rank, column);
    } else {
      numbers_as_declared.emplace(column, column);
      numbers_by_size.emplace(mean_level(pages, column), column);
    }
  }
  std::vector<std::vector<int>> orders = {joined({&categories, &numbers_as_declared, &texts}),
                                          joined({&categories, &numbers_by_size, &texts})};
  if (orders[0] == orders[1]) orders.pop_back();
  return orders;
}

}  // namespace kestrel::page_training
