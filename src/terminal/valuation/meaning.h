// What kind of thing a column holds, as far as its header tells.
#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel::holdings_file {

/// An unknown header is never taken to be harmless. If a word is missing from the lists, the user is asked
/// about its column.
enum class Meaning : std::uint8_t {
  kUnknown,
  kHolder,    ///< An account, a broker or a strategy. Its positions add to the others'.
  kPurchase,  ///< Which lot, or when it was bought.
  kCost,      ///< What a lot cost.
  kMarket,    ///< The market's price or value, which a list of trades would not give.
  kFigure,    ///< Another amount, a ratio or the row's number.
  kCount,     ///< A quantity, or a part of one.
  kRemark,    ///< A note, or a lot's standing for tax.
  kIgnored,   ///< The user said so.
};

Meaning meaning_of(std::string_view header_cell);

/// Whether the header is that of free text.
bool names_note(std::string_view header_cell);
/// Whether the header names what describes an instrument or a row, and cannot change what is held: an
/// identifier, a sector, a date or a market statistic.
bool names_detail(std::string_view header_cell);
/// Those of them that are somebody's opinion of an instrument, or a quality of it that is kept as a code.
bool names_attribute(std::string_view header_cell);
/// Whether the header may name what a line or one unit of it is worth now.
bool names_price_or_value(std::string_view header_cell);
/// Those of them that are the value of a whole line.
bool names_value(std::string_view header_cell);
/// Whether the header names what was paid, in all or on average.
bool names_cost(std::string_view header_cell);
/// Whether the header names a gain or a loss in money, other than one day's.
bool names_gain(std::string_view header_cell);
/// Whether the header names a line's share of the whole, as it is now.
bool names_weight(std::string_view header_cell);
/// Says only what part of a holding is somebody's, as "My Share" and "Ownership %" do.
bool names_stake(std::string_view header_cell);
/// Says only that its cells are parts, as "Share %" does. They may be of a holding or of the portfolio.
bool names_part(std::string_view header_cell);
/// Whether the header names one of a day's prices without the word, as Bid and Open do.
bool names_quote(std::string_view header_cell);

/// Whether the header names a sign, or asks whether a line is long.
bool names_sign(std::string_view header_cell);

/// Whether the header limits a quantity to what is in some state, such as available or pledged.
bool names_state(std::string_view header_cell);

}  // namespace kestrel::holdings_file
