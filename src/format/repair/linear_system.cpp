#include "format/repair/linear_system.h"

#include <algorithm>

#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

/// Shorter rows would be added a byte at a time.
constexpr std::size_t kColumnsAtOnce = 64;

bool is_nonzero(std::uint8_t coefficient) { return coefficient != 0; }

/// No equation changes the coefficient at another's pivot. So all the factors are known at the start, and the
/// equations, which are seldom in the processor's cache, can be read side by side.
template <typename Equation>
void clear_pivots(Equation& given, const std::vector<Equation>& equations) {
  for (const Equation& equation : equations) {
    if (given.coefficients[equation.pivot] != 0)
      given.sum.resize(std::max(given.sum.size(), equation.sum.size()));
  }
  Bytes factors;
  std::vector<const std::uint8_t*> coefficients;
  std::vector<const std::uint8_t*> sums;
  factors.reserve(equations.size());
  coefficients.reserve(equations.size());
  sums.reserve(equations.size());
  for (const Equation& equation : equations) {
    const std::uint8_t factor = given.coefficients[equation.pivot];
    if (factor == 0 || equation.sum.size() < given.sum.size()) {
      given.add(factor, equation);
    } else {
      factors.push_back(factor);
      coefficients.push_back(equation.coefficients.data());
      sums.push_back(equation.sum.data());
    }
  }
  wire::add_multiples(factors, coefficients, given.coefficients);
  wire::add_multiples(factors, sums, given.sum);
}

}  // namespace

void LinearSystem::Equation::add(std::uint8_t factor, const Equation& other) {
  if (factor == 0) return;
  if (sum.size() < other.sum.size()) sum.resize(other.sum.size());
  wire::add_multiple(factor, other.coefficients, coefficients);
  wire::add_multiple(factor, other.sum, sum);
}

std::size_t LinearSystem::width() const { return (columns_.size() / kColumnsAtOnce + 1) * kColumnsAtOnce; }

std::size_t LinearSystem::column_of(Unknown unknown) const {
  return std::ranges::lower_bound(columns_, unknown) - columns_.begin();
}

void LinearSystem::open_column(Unknown unknown) {
  const auto column = static_cast<std::ptrdiff_t>(column_of(unknown));
  if (column < std::ssize(columns_) && columns_[column] == unknown) return;
  columns_.insert(columns_.begin() + column, unknown);
  for (Equation& equation : equations_) {
    equation.coefficients.resize(width());
    std::shift_right(equation.coefficients.begin() + column, equation.coefficients.end(), 1);
    equation.coefficients[column] = 0;
    if (std::cmp_greater_equal(equation.pivot, column)) ++equation.pivot;
  }
}

void LinearSystem::close_columns(std::size_t first, std::size_t count) {
  const auto erase = [&](auto& vector) {
    const auto from = vector.begin() + static_cast<std::ptrdiff_t>(first);
    vector.erase(from, from + static_cast<std::ptrdiff_t>(count));
  };
  erase(columns_);
  for (Equation& equation : equations_) {
    erase(equation.coefficients);
    equation.coefficients.resize(width());
    if (equation.pivot > first) equation.pivot -= count;
  }
  if (equations_.empty()) *this = {};
}

std::vector<LinearSystem::Solution> LinearSystem::add(std::span<const Term> terms, Bytes sum) {
  for (const Term& term : terms) open_column(term.first);
  Equation given{.coefficients = Bytes(width()), .sum = std::move(sum)};
  for (const auto& [unknown, coefficient] : terms) given.coefficients[column_of(unknown)] = coefficient;
  clear_pivots(given, equations_);
  const auto pivot = std::ranges::find_if(given.coefficients, is_nonzero);
  if (pivot == given.coefficients.end()) return {};

  Equation scaled{static_cast<std::size_t>(pivot - given.coefficients.begin()), Bytes(width()),
                  Bytes(given.sum.size())};
  scaled.add(wire::field_inverse(*pivot), given);
  for (Equation& equation : equations_) equation.add(equation.coefficients[scaled.pivot], scaled);
  equations_.push_back(std::move(scaled));
  return take_solved();
}

std::vector<LinearSystem::Solution> LinearSystem::take_solved() {
  const auto solved = std::ranges::partition(equations_, [&](const Equation& equation) {
    // The last columns are the likeliest not to be zero.
    return std::any_of(equation.coefficients.rend() - std::ssize(columns_),
                       equation.coefficients.rend() - static_cast<std::ptrdiff_t>(equation.pivot + 1),
                       is_nonzero);
  });
  std::vector<Solution> solutions;
  for (Equation& equation : solved) solutions.emplace_back(columns_[equation.pivot], std::move(equation.sum));
  equations_.erase(solved.begin(), solved.end());
  std::ranges::sort(solutions, {}, &Solution::first);
  for (const Solution& solution : solutions) {
    if (!columns_.empty()) close_columns(column_of(solution.first), 1);
  }
  return solutions;
}

void LinearSystem::forget_before(std::uint64_t row) {
  const std::size_t count = column_of({row, 0});
  if (count == 0) return;
  std::erase_if(equations_, [&](const Equation& equation) { return equation.pivot < count; });
  close_columns(0, count);
}

bool LinearSystem::involves(std::uint64_t row) const {
  // Every row asks, and is nearly always later than all of these.
  if (columns_.empty() || row > columns_.back().row) return false;
  const std::size_t column = column_of({row, 0});
  return column < columns_.size() && columns_[column].row == row;
}

bool LinearSystem::depends_only_on(std::uint64_t row, std::uint64_t from) const {
  const auto older = static_cast<std::ptrdiff_t>(column_of({from, 0}));
  return std::ranges::any_of(equations_, [&](const Equation& equation) {
    return columns_[equation.pivot].row == row &&
           std::count_if(equation.coefficients.begin(), equation.coefficients.begin() + older, is_nonzero) <=
               1;
  });
}

std::size_t LinearSystem::memory_bytes() const {
  if (equations_.empty()) return 0;
  return columns_.capacity() * sizeof(Unknown) +
         equations_.size() * (sizeof(Equation) + equations_.back().sum.size() + width());
}

}  // namespace kestrel::repair
