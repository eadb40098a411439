// The forms of cells: figures, currencies, and what a layout keeps of a cell or a row.
#pragma once

#include "terminal/valuation/amount.h"
#include "terminal/valuation/sheet.h"

namespace kestrel::valuation {

/// The shapes that stand for any cell of their kind.
inline constexpr std::string_view kBlank = "<blank>";
inline constexpr std::string_view kZero = "<zero>";
inline constexpr std::string_view kNumber = "<number>";
inline constexpr std::string_view kNegative = "<negative>";
inline constexpr std::string_view kDate = "<date>";
inline constexpr std::string_view kOneDate = "<one date>";       ///< The same in every row.
inline constexpr std::string_view kSameQuantity = "<quantity>";  ///< Equal to the row's quantity.

/// In capitals, but a small last letter marks a minor unit and stays. GBp is GBX.
std::string currency_code(std::string_view text);
/// Whether it has three letters.
bool is_currency_code(std::string_view text);
/// A rough figure, which tells a rate from a split or a multiplier and values nothing. It is 0 for rarer
/// codes, such as ALL and AMD, which are left to be tickers.
double units_per_dollar(std::string_view code);
inline bool is_currency(std::string_view code) { return units_per_dollar(code) > 0; }
/// The code for a code or a sign, "$" for a dollar with no country, and otherwise nothing.
std::string currency_of_mark(std::string_view mark);
/// The first that the text names, by its code or its sign.
std::string currency_named_in(std::string_view text);
/// `stated` may be "$".
bool is_same_currency(std::string_view stated, std::string_view code);

struct Figure {
  Amount amount;
  std::string unit;  ///< A currency before it, or whatever short text follows it.
};

std::optional<Figure> figure_in(std::string_view cell, char decimal_mark);
/// Under either decimal mark, and with no unit but a currency or a percent sign.
std::optional<Amount> any_number_in(std::string_view cell);
/// Whether the two decimal marks make two numbers of it, as of 1.500.
bool reads_two_ways(std::string_view cell);
/// Whether digits are missing before its point, as in a spreadsheet's 1.23E+06 for 1234567.
bool is_shortened(std::string_view cell);
bool has_number(const Row& row);
/// A spreadsheet's, such as #REF!. It hides a figure, which a blank does not.
inline bool is_error(std::string_view cell) {
  return cell.starts_with('#') || cell.starts_with('?') || cell.starts_with("..");
}
/// Empty, or only dashes.
bool is_blank(std::string_view cell);

/// Without differences of case and spacing.
std::string folded(std::string_view cell);
/// Its runs of letters and digits, folded.
std::vector<std::string> words_of(std::string_view text);
/// One of the shapes above, or else the cell folded. Amounts and dates may change from file to file.
std::string shape_of(std::string_view cell);
/// The row's words, with dates and numbers left to vary, and then <number> or <zero> if it has figures. The
/// cell in the column `symbol` stays as it is.
std::string wording_of(const Row& row, std::optional<std::size_t> symbol = {});

}  // namespace kestrel::valuation
