// A workload's valuation.json, and what the bench and its checker must agree on about a valuation.
#pragma once

#include <optional>
#include <string>

#include "lab/workload/layout.h"

namespace kestrel::lab::workload {

/// The fields that the rules name, as schema.json numbers them.
struct ValuationRules {
  std::vector<std::size_t> prices;  ///< In order of choice.
  std::optional<std::size_t> multiplier;
  std::optional<std::size_t> currency;
  std::optional<std::size_t> name;
  std::string default_currency;

  /// Those that a total is worked out from.
  [[nodiscard]] std::vector<std::size_t> numbers() const;
};

inline std::filesystem::path valuation_file(const std::filesystem::path& workload) {
  return workload / "valuation.json";
}

/// Gives nothing if the workload has no such file. Throws InputError.
std::optional<ValuationRules> read_valuation_rules(const std::filesystem::path& workload,
                                                   const Layout& layout);

/// How many of an instrument every portfolio holds. One position in five is short.
inline std::int64_t quantity_of(Digest key) {
  const auto size = static_cast<std::int64_t>(key % 999) + 1;
  return key / 999 % 5 == 0 ? -size : size;
}

/// Of a line or a total. `amount` is a plain decimal number, whose trailing zeros do not count.
inline Digest digest_worth(Digest currency, std::string_view amount) {
  if (amount.find('.') != std::string_view::npos) amount = amount.substr(0, amount.find_last_not_of('0') + 1);
  if (amount.ends_with('.')) amount.remove_suffix(1);
  return combine(currency, digest_text(amount));
}

}  // namespace kestrel::lab::workload
