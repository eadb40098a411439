#include "codec/column_order.h"

#include <set>
#include <utility>

#include "codec/residual.h"

namespace kestrel::codec {
namespace {

constexpr std::size_t kMaxCategories = 150;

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

/// A rough size of `column` once `other` is known. A column tells nothing about itself.
double levels_given(std::span<const SamplePage> pages, int column, int other) {
  double levels = 0;
  for (const SamplePage& page : pages) {
    const Column& own = *page.columns[column];
    const Column& known = *page.columns[other];
    std::array<unsigned, 3> sums{};
    std::int64_t above = 0;
    std::int64_t gap_above = 0;
    for (const std::size_t slot : page.sheet.slots) {
      if (own.present[slot] == 0) continue;
      const std::int64_t number = own.numbers[slot];
      const std::int64_t gap = wrapping_subtract(number, column == other ? 0 : known.numbers[slot]);
      sums[0] += level_of(magnitude_of(wrapping_subtract(number, std::exchange(above, number))));
      sums[1] += level_of(magnitude_of(gap));
      sums[2] += level_of(magnitude_of(wrapping_subtract(gap, std::exchange(gap_above, gap))));
    }
    levels += std::ranges::min(sums);
  }
  return levels;
}

/// Next comes the column that has least to gain by waiting.
std::vector<int> order_numbers(std::span<const SamplePage> pages, std::vector<int> waiting) {
  std::map<int, std::map<int, double>> levels;
  std::map<int, double> least_so_far;
  for (const int column : waiting) {
    for (const int other : waiting) levels[column][other] = levels_given(pages, column, other);
    least_so_far[column] = levels[column][column];
  }
  std::vector<int> order;
  while (!waiting.empty()) {
    // What a column loses by going now, less the most that it saves another.
    const auto regret = [&](int column) {
      double loss = 0;
      double help = 0;
      for (const int other : waiting) {
        loss = std::max(loss, least_so_far[column] - levels[column][other]);
        help = std::max(help, least_so_far[other] - levels[other][column]);
      }
      return loss - help / 2;
    };
    const auto next = std::ranges::min_element(waiting, {}, regret);
    order.push_back(*next);
    waiting.erase(next);
    for (const int column : waiting)
      least_so_far[column] = std::min(least_so_far[column], levels[column][order.back()]);
  }
  return order;
}

}  // namespace

std::vector<int> order_columns(std::span<const SamplePage> pages) {
  std::vector<int> numbers;
  std::multimap<double, int> categories;
  std::multimap<double, int> texts;
  for (int column = 0; column < std::ssize(pages.front().columns); ++column) {
    if (pages.front().columns[column]->textual) {
      const TextSummary summary = summarize(pages, column);
      (summary.is_category ? categories : texts).emplace(summary.rank, column);
    } else {
      numbers.push_back(column);
    }
  }
  std::vector<int> order;
  for (const auto& [rank, column] : categories) order.push_back(column);
  const std::size_t affordable = std::max<std::size_t>(1, 20'000 / (numbers.size() * numbers.size() + 1));
  std::ranges::copy(order_numbers(pages.first(std::min(pages.size(), affordable)), numbers),
                    std::back_inserter(order));
  for (const auto& [rank, column] : texts) order.push_back(column);
  return order;
}

}  // namespace kestrel::codec
