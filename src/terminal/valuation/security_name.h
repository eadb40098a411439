// The name of a security: its issuer, up to the legal form, and what is said of the security after that.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

inline constexpr std::size_t kLongestName = 200;

/// From the least doubtful to the most.
enum class Reading : std::uint8_t { kShare, kUnknown, kOtherUnit, kContract };

/// The text outlives it.
class Name {
 public:
  Name(std::string_view text, const Entry& entry);

  [[nodiscard]] Reading reading() const;
  /// Whether it spells a bond out, and does not only have figures.
  [[nodiscard]] bool is_debt() const;
  [[nodiscard]] bool is_fund() const { return is_fund_; }
  /// A word that companies have too, such as Fidelity, Fund or Treasury, is not enough alone.
  [[nodiscard]] bool is_surely_fund() const;
  /// Whether a listing is itself a debt or a preferred share, and not its issuer's common share.
  [[nodiscard]] bool is_listed_debt_or_preferred() const;
  [[nodiscard]] bool is_company() const { return tail_ > 0 && !is_fund_; }
  /// A fund may be called Short, but a company is not.
  [[nodiscard]] bool says_not_long() const;
  /// Whether a warrant, a right or a preferred share has a ticker of its own, as BBB.WS and BBB-PA are.
  [[nodiscard]] bool has_own_ticker(const std::string& symbol) const;
  /// A preferred share nearly always has a longer ticker than its issuer's. Its price may be the share's by
  /// chance.
  [[nodiscard]] bool is_preferred_under_short_ticker() const;
  /// These trade in dollars, and often under the ticker that the share has at home.
  [[nodiscard]] bool is_american_receipt() const;

 private:
  [[nodiscard]] bool has(Choices words) const;
  /// An exchange-traded or a mutual fund, which issues no bonds.
  [[nodiscard]] bool is_open_fund() const;
  /// Words in brackets that start with a small letter are the owner's note.
  [[nodiscard]] bool has_unknown_remark() const;
  /// One bond has one maturity, and a fund of them has "20+ Year", "1-3 Month" or "Short-Term".
  [[nodiscard]] bool spans_maturities() const;
  /// A geared fund is named for the ticker that it follows. Its own stands first, or is set apart.
  [[nodiscard]] bool follows_symbol() const;
  /// As "Bull Alpha X5" does under Alpha's ticker. A fund's own ticker mostly starts as its name does.
  [[nodiscard]] bool gears_issuer() const;
  /// A few words for securities are also in the names of companies.
  [[nodiscard]] bool is_issuers(std::size_t at) const;
  [[nodiscard]] Reading reading_of(std::size_t at) const;
  /// The issuer's name may go on, as in "Corp of America", and a share that is called one may say where it is
  /// from.
  [[nodiscard]] bool has_plain_tail() const;
  /// A coupon, a maturity or a strike. A name may have one whole number, and a share its par value.
  [[nodiscard]] bool has_terms() const;

  std::string_view text_;
  std::string symbol_;
  std::vector<std::string> words_;
  std::size_t tail_ = 0;
  bool is_face_value_;
  bool is_numbered_;
  bool says_fund_ = false;
  bool is_fund_ = false;
};

/// Whether a feed's name for an instrument says that it is a fund, or itself a debt or a preferred share.
bool names_fund(std::string_view text, const valuation::Holding& holding);
/// Whether it ends with a legal form, and has nothing of a fund's. Inc may stand for Income.
bool names_company(std::string_view text);
/// Whether it is like a fund's, as the names of some companies are too.
bool may_name_fund(std::string_view text);

}  // namespace kestrel::holdings_file
