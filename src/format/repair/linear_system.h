// Solves for the missing rows of one class, as equations come in.
#pragma once

#include <functional>
#include <map>

#include "base/record/bytes.h"

namespace kestrel::repair {

/// The start of a row, up to and including its last missing byte. A row that is still growing may be the
/// subject of several.
struct Unknown {
  std::uint64_t row = 0;
  std::size_t bytes = 0;

  auto operator<=>(const Unknown&) const = default;
};

/// Gauss-Jordan elimination over GF(256), a step for each equation, so that no work is left for the end.
class LinearSystem {
 public:
  using Term = std::pair<Unknown, std::uint8_t>;
  using Solved = std::function<void(Unknown, ByteView)>;

  /// Says that the terms add up to `sum`, and reports each unknown that this settles.
  void add(std::span<const Term> terms, Bytes sum, const Solved& solved);

  /// Those that are in an equation, oldest first.
  [[nodiscard]] std::vector<Unknown> unknowns() const;
  [[nodiscard]] bool involves(std::uint64_t row) const;
  [[nodiscard]] std::size_t equations() const { return equations_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Equation {
    std::size_t pivot = 0;  ///< Its coefficient is 1 here and 0 in every other equation.
    Bytes coefficients;     ///< By column. Those past the end are 0.
    Bytes sum;

    [[nodiscard]] std::uint8_t at(std::size_t column) const {
      return column < coefficients.size() ? coefficients[column] : 0;
    }
    void add(std::uint8_t factor, const Equation& other);
  };

  std::size_t column_of(Unknown unknown);
  void report_solved(const Solved& solved);

  std::map<Unknown, std::size_t> columns_;  ///< Only those that are unsolved.
  std::vector<Unknown> by_column_;
  std::vector<Equation> equations_;
};

}  // namespace kestrel::repair
