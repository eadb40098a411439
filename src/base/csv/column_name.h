// Compares the names of columns as a person would.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace kestrel::csv {

/// Western European letters in lower case, with one space for each run of spaces, dashes, underscores and
/// line breaks.
std::string folded_name(std::string_view name);

/// Folded, and without what decorates it: "Qty (Quantity)", "Qty*", "#Qty" and "<QTY>" all give "qty". A
/// remark that changes the unit, as in "Shares (%)" or "Shares (000s)", stays.
std::string bare_name(std::string_view name);

/// For names that are otherwise the same: whether case tells their units apart, as it does pence in "GBp"
/// from pounds in "GBP", or "(m)" from "(M)".
bool differ_in_unit(std::string_view one, std::string_view other);

/// Whether two headers differ only in spaces, dashes, underscores and the case of letters outside a unit.
bool same_header(std::string_view one, std::string_view other);

/// What the brackets at the end of a name hold, as "GBP" in "Price (GBP)". It may be empty.
std::string_view symbol_in(std::string_view name);

/// Whether a unit is known as a fraction or a multiple of another, as "GBp" and "000s" are.
bool is_scaled_unit(std::string_view unit);

/// The columns that have one of `names`, decorated or not, from left to right.
std::vector<std::size_t> columns_called(std::span<const std::string> header,
                                        std::span<const std::string_view> names);

/// The header with each repeat numbered: Bid, Ask, Bid_2, Ask_2. Empty names stay empty.
std::vector<std::string> distinct_names(std::span<const std::string> header);

}  // namespace kestrel::csv
