// What a file's prices mean, which no file shows. A draft leaves each part open until its operator gives it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/record/schema.h"

namespace kestrel::drafting {

/// The prices are in whole units of the currency that the file names, if it names any.
inline constexpr std::string_view kAsGiven = "as-given";

/// An empty member is open.
struct PriceTerms {
  std::vector<std::string> multiplier;  ///< A field, a number for the records that have none, or both.
  std::string currency;                 ///< A field, a code for every price, or kAsGiven.
  std::vector<std::string> no_price;    ///< Numbers that stand for no price, or just "none".
};

/// Puts the fields and numbers of PriceTerms::multiplier into the rules. Throws InputError.
void set_multiplier(nlohmann::ordered_json& rules, const std::vector<std::string>& given,
                    const Schema& schema);
/// The numbers among PriceTerms::no_price. Throws InputError.
std::vector<std::string> marks_of(const PriceTerms& terms);
/// Adds a question to the rules for each open term.
void leave_open(nlohmann::ordered_json& rules, const PriceTerms& terms);

/// A line for each question that the rules still have. Empty if there is none.
std::string open_questions(const std::string& rules);

}  // namespace kestrel::drafting
