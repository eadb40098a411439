// The words that are known to change nothing about what is held. A text is understood only if all of its
// words are, so a word that is missing here costs a question and never a wrong total.
#pragma once

#include <string_view>

namespace kestrel::holdings_file {

/// Whether each word of a header or a label is one of those that describe prices, costs, gains, times and
/// instruments. "Unrealized P/L" is understood, and "Realized P/L" and "Lot Size" are not.
bool is_plain_header(std::string_view header_cell);

/// Whether the header of a second count says only where, whence or in what state units are held, or counts
/// a plan or the market. "Pledged Qty" is understood, and "Sold Qty" is not.
bool is_plain_count(std::string_view header_cell);
/// Whether a header is only a participle that is not known to be harmless, such as "Gifted".
bool is_unknown_event(std::string_view header_cell);
/// Whether any word of a header says what a percentage below it measures.
bool has_known_word(std::string_view header_cell);

/// Whether a title says only whose holdings these are, of what kind, and of when.
bool is_plain_title(std::string_view title);
/// Whether a note on the quantities says only when or how exactly they were counted.
bool is_plain_remark(std::string_view text);

/// Whether a note on a line says only why, when or whence it was bought, what sort of share it is, or what
/// its owner thinks of it.
bool is_plain_note(std::string_view text);
/// Whether a note starts by saying that the line was parted with: "donated in May", "transferred out".
bool tells_of_event(std::string_view note);
/// The same, or it has a word that may reverse its sense: "Want to own".
bool may_turn_line(std::string_view note);
/// Whether a sentence with this word, in small letters, is taken for one of the notices that every statement
/// has.
bool marks_notice(std::string_view word);

// These take one word of a security's name, in small letters.

/// Inc, plc or AG, with which an issuer's name ends.
bool is_legal_form(std::string_view word);
/// Whether it may follow that in the name of an ordinary share.
bool describes_share(const std::string& word);
/// Whether the figures after it are a share's par value, or the number of shares in a receipt.
bool introduces_par_value(const std::string& word);
/// A fund's name may leave out that it is one, and start with one of these.
bool is_fund_house(std::string_view word);

/// Those of them that have no shares or debts under their own name.
bool is_fund_brand(std::string_view word);
/// Whether it names what stands for a share or a fund in another market, at a ratio of its own.
bool names_wrapper(std::string_view word);

}  // namespace kestrel::holdings_file
