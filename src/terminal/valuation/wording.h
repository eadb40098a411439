// What the words in a holdings file's cells mean. Nothing here knows one broker from another.
#pragma once

#include <initializer_list>
#include <string>
#include <vector>

namespace kestrel::holdings_file {

using Choices = std::initializer_list<std::string_view>;

bool is_one_of(std::string_view text, Choices choices);
/// Runs of letters and digits, in lower case.
std::vector<std::string> words_of(std::string_view text);
/// The words with nothing between them, so that "Long/Short" and "LongShort" are alike.
std::string squeezed(std::string_view text);
bool mentions(std::string_view text, Choices words);

/// Empty, or a placeholder such as "--".
bool is_blank(std::string_view cell);
bool has_digit(std::string_view text);
/// Has no digit but 0, and no letter.
bool is_zero(std::string_view text);
/// An amount of nothing, in any currency.
bool is_zero_amount(std::string_view text);
/// One word with no small letters.
bool looks_like_ticker(std::string_view text);
/// An ISIN or a CUSIP.
bool is_security_number(const std::string& symbol);
/// A CUSIP numbers an issuer's shares and letters its debts, and the ISINs of Eurobonds start with XS.
bool is_number_of_debt(const std::string& number);

/// Starts or ends with a word such as "total".
bool labels_total(std::string_view text);
/// A word such as "All" or "Combined", where the other rows name an account or a lot.
bool labels_whole(std::string_view text);
bool labels_cash(std::string_view text);
/// Gives an amount of cash in a few words, as "Cash balance: 500" does.
bool states_cash(std::string_view text);
/// Names a kind of asset or account, as the title of a group of rows does.
bool labels_section(std::string_view text);
/// Names an option, a future or another contract on something else.
bool labels_contract(std::string_view text);
/// As "ETF Option" does. An "Option ETF" is a fund.
bool ends_with_contract_on_fund(const std::vector<std::string>& words);
/// Names a bond or the like, which is often priced in percent.
bool labels_debt(std::string_view text);
/// A word in small letters for what an issuer has besides its shares, bonds and options: a right or a
/// preferred share.
bool labels_other_security(std::string_view word);
/// "Sold" in small letters, in any of the languages that are known.
bool is_sold_word(std::string_view word);
/// A word in small letters for a kind of account, a side or a tax term.
bool is_account_word(std::string_view word);
/// Names only what is held outright and priced by the unit, or the kind of account or row that has it.
bool labels_plain_holding(std::string_view text);
/// As a title, says that its rows are not held.
bool labels_unheld(std::string_view text);
/// Names a portfolio that exists only on paper.
bool labels_imagined(std::string_view text);
/// Speaks of short positions, and not of a term or a fund.
bool labels_shorts(std::string_view text);
/// Has the word for positions, which most of Europe's languages share.
bool mentions_positions(std::string_view text);
/// Names trades, orders or payments.
bool labels_activity(std::string_view text);
bool is_sentence(std::string_view text);
/// Reads as a sentence, a comment or a footer, and not as the name of a security.
bool is_remark(std::string_view text);

/// The dates in a title, and its words such as "opening" and "March". Empty if it has none.
std::string moment_in(std::string_view text);

/// The currency that most of an exchange's listings trade in. Empty if the exchange is not known.
std::string_view home_currency(std::string_view exchange);
/// Whether it is the code of a widely traded currency, in capitals.
bool is_common_currency(std::string_view text);
/// In capitals, except for a minor unit such as USd. Pence, written GBp, become GBX.
std::string currency_code(std::string_view text);
/// The one currency that the text names by code or sign, "$" for unnamed dollars, or else nothing.
std::string currency_in(std::string_view text);
/// The text without a currency's code or sign.
std::string without_currency(std::string_view text);
/// A number without the word for pieces after it: "5,5 Stück" gives "5,5".
std::string_view without_unit(std::string_view text);

}  // namespace kestrel::holdings_file
