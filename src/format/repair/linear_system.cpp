#include "format/repair/linear_system.h"

#include <algorithm>

#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

/// Shorter rows would be added a byte at a time.
constexpr std::size_t kColumnsAtOnce = 64;

bool is_nonzero(std::uint8_t coefficient) { return coefficient != 0; }

}  // namespace

void LinearSystem::Equation::add(std::uint8_t factor, const Equation& other) {
  if (factor == 0) return;
  coefficients.resize(std::max(coefficients.size(), other.coefficients.size()));
  wire::add_multiple(factor, other.coefficients, coefficients);
  wire::add_multiple(factor, other.sum, sum);
}

std::size_t LinearSystem::column_of(Unknown unknown) {
  const auto [found, added] = columns_.try_emplace(unknown, by_column_.size());
  if (added) by_column_.push_back(unknown);
  return found->second;
}

void LinearSystem::add(std::span<const Term> terms, Bytes sum, const Solved& solved) {
  Equation given{.sum = std::move(sum)};
  for (const auto& [unknown, coefficient] : terms) {
    const std::size_t column = column_of(unknown);
    given.coefficients.resize(
        std::max(given.coefficients.size(), (column / kColumnsAtOnce + 1) * kColumnsAtOnce));
    given.coefficients[column] = coefficient;
  }
  for (const Equation& equation : equations_) given.add(given.at(equation.pivot), equation);
  const auto pivot = std::ranges::find_if(given.coefficients, is_nonzero);
  if (pivot == given.coefficients.end()) return;

  Equation scaled{.pivot = static_cast<std::size_t>(pivot - given.coefficients.begin()),
                  .sum = Bytes(given.sum.size())};
  scaled.add(wire::field_inverse(*pivot), given);
  for (Equation& equation : equations_) equation.add(equation.at(scaled.pivot), scaled);
  equations_.push_back(std::move(scaled));
  report_solved(solved);
}

void LinearSystem::report_solved(const Solved& solved) {
  std::erase_if(equations_, [&](const Equation& equation) {
    // Every coefficient before the pivot is zero, and the last columns are the likeliest not to be.
    const auto last = std::find_if(equation.coefficients.rbegin(), equation.coefficients.rend(), is_nonzero);
    if (&*last != &equation.coefficients[equation.pivot]) return false;
    const Unknown unknown = by_column_[equation.pivot];
    columns_.erase(unknown);
    solved(unknown, ByteView(equation.sum).first(unknown.bytes));
    return true;
  });
  if (equations_.empty()) *this = {};
}

std::vector<Unknown> LinearSystem::unknowns() const {
  std::vector<Unknown> unknowns;
  unknowns.reserve(columns_.size());
  for (const auto& [unknown, column] : columns_) unknowns.push_back(unknown);
  return unknowns;
}

bool LinearSystem::involves(std::uint64_t row) const {
  const auto found = columns_.lower_bound({row, 0});
  return found != columns_.end() && found->first.row == row;
}

std::size_t LinearSystem::memory_bytes() const {
  constexpr std::size_t kBytesPerColumn = 80;
  if (equations_.empty()) return 0;
  return by_column_.size() * kBytesPerColumn +
         equations_.size() *
             (sizeof(Equation) + equations_.back().sum.size() + by_column_.size() + kColumnsAtOnce);
}

}  // namespace kestrel::repair
