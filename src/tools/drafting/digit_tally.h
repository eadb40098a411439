// How many digits a column of numbers needs.
#pragma once

#include "base/record/schema.h"

namespace kestrel::drafting {

/// A number with a point and no thousands marks, and not a code such as 007 or 12345E10.
bool is_plain_number(std::string_view text);

class DigitTally {
 public:
  /// Takes a plain number. Anything else ends the tally.
  void add(std::string_view text);
  /// Every cell so far was a number.
  [[nodiscard]] bool holds() const { return holds_; }

  /// It rounds nothing but a float's noise, unless 64 bits cannot hold the rest. None if they cannot hold
  /// the largest number together with nine digits of the smallest.
  [[nodiscard]] std::optional<Field> field(const std::string& name) const;
  /// The most decimals that any cell has.
  [[nodiscard]] std::int64_t written_scale() const { return written_scale_; }

 private:
  bool holds_ = true;
  std::int64_t whole_digits_ = 0;
  std::int64_t written_scale_ = 0;
  std::int64_t wanted_scale_ = 0;  ///< Holds every cell, less its noise.
  std::int64_t least_scale_ = 0;   ///< Holds the leading digits of every cell.
};

}  // namespace kestrel::drafting
