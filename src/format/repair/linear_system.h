// Solves for the missing rows of one class, as equations come in.
#pragma once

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
  using Solution = std::pair<Unknown, Bytes>;

  /// Says that the terms add up to `sum`, and gives the unknowns that this settles, oldest first. A sum that
  /// is shorter than the others goes on with zeros.
  std::vector<Solution> add(std::span<const Term> terms, Bytes sum);
  /// Gives up on the earlier rows, and keeps all that is known of the others alone.
  void forget_before(std::uint64_t row);

  /// Those that are in an equation, oldest first.
  [[nodiscard]] const std::vector<Unknown>& unknowns() const { return columns_; }
  [[nodiscard]] bool involves(std::uint64_t row) const;
  /// Whether an equation gives this row once the unknowns from the row `from` on are known.
  [[nodiscard]] bool depends_only_on(std::uint64_t row, std::uint64_t from) const;
  [[nodiscard]] std::size_t equations() const { return equations_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Equation {
    std::size_t pivot = 0;  ///< Its first coefficient, which is 1 here and 0 in every other equation.
    Bytes coefficients;     ///< By column, and then zeros up to the system's width.
    Bytes sum;

    void add(std::uint8_t factor, const Equation& other);
  };

  [[nodiscard]] std::size_t width() const;
  /// Where it is, or would be.
  [[nodiscard]] std::size_t column_of(Unknown unknown) const;
  void open_column(Unknown unknown);
  /// For columns that are zero in every equation.
  void close_columns(std::size_t first, std::size_t count);
  std::vector<Solution> take_solved();

  std::vector<Unknown> columns_;  ///< Oldest first.
  std::vector<Equation> equations_;
};

}  // namespace kestrel::repair
