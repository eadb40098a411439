// Every word that the proposer knows. A word that is missing is no bug: the total is unconfirmed anyway, and
// its owner sees the column or the line. A test caps the lists, so a new word must replace another.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace kestrel::proposer {

/// Entries are parted by spaces. One that ends in * may be any part of a word, and _ joins two words.
struct Words {
  static constexpr std::size_t kMostEntries = 64;

  /// A bit for each letter from A to Z that the text has, in either case.
  static constexpr std::uint32_t letters_in(std::string_view text) {
    std::uint32_t letters = 0;
    for (const char byte : text) {
      const auto place = static_cast<unsigned>((byte | ' ') - 'a');
      letters |= place <= 'z' - 'a' ? 1U << place : 0;
    }
    return letters;
  }

  consteval explicit Words(std::string_view all) : entries(all) {
    for (; !all.empty(); all.remove_prefix(std::min(all.find(' '), all.size() - 1) + 1))
      entries_letters.at(count++) = letters_in(all.substr(0, all.find(' ')));
  }

  std::string_view entries;
  std::size_t count = 0;
  std::array<std::uint32_t, kMostEntries> entries_letters{};

  /// Whether the text has one of them.
  [[nodiscard]] bool in(std::string_view text) const;
  /// Whether the text is one of them, and no more.
  [[nodiscard]] bool are(std::string_view text) const;
};

// Headers.
inline constexpr Words kSymbolWords{"symbo* ticker* key isin instrument code"};
inline constexpr Words kQuantityWords{
    "quantit* qty shares units stück* stk nominal* anzahl bestand aantal antal cantidad quantidade"};
inline constexpr Words kLooseQuantityWords{"volume volym position pos holding* amount"};
inline constexpr Words kNetWords{"net total held current"};
inline constexpr Words kPriceWords{"price last ltp mark kurs* cours koers* precio"};
inline constexpr Words kValueWords{"value val wert* valor* waarde"};
inline constexpr Words kCostWords{
    "cost avg average paid purchase buy* book einstand* invested target open trade limit entry loan level "
    "par fair"};
inline constexpr Words kGainWords{
    "gain* loss change chg chng p_l pnl profit return unrealized yield dividend*"};
inline constexpr Words kNameWords{"name* descr* company bezeichnung"};
inline constexpr Words kNotOwnWords{"account fund underlying base"};
inline constexpr Words kCurrencyWords{"currency ccy währung* valuta divisa"};
inline constexpr Words kMultiplierWords{"mult multiplier contract_size"};
inline constexpr Words kSideWords{
    "side action dir direction type typ tipo opération position l_s b_s buy_sell long_short"};
inline constexpr Words kTradeWords{"trades trade_date settlement action run_date proceeds"};

// Values and lines.
inline constexpr Words kBuyWords{"buy long bot kauf achat compra"};
inline constexpr Words kSellWords{"sell sold short sld verkauf vente venta"};
inline constexpr Words kClosingWords{"close_long close_short short_cover"};
inline constexpr Words kTotalWords{"total* summe gesamt* all_accounts"};
inline constexpr Words kCashWords{"cash money_market"};
inline constexpr Words kDebtWords{"loan debit owed"};
inline constexpr Words kDetailWords{"lot"};
inline constexpr Words kCoinWords{"btc eth sol xrp ltc"};

inline constexpr Words kPageWords{"page"};
inline constexpr Words kRowWords{"positions holdings"};
inline constexpr Words kBondWords{"bond* fixed_income"};
inline constexpr Words kContractWords{"option* future*"};

/// These make a question open.
inline constexpr Words kWarningWords{
    "short* sold sell sale closed watch* wish* model paper pending order* filled* cancel* vest vested "
    "vesting "
    "unvested grant* "
    "pledge* loan debit option* call put strike expir* future* forward* warrant* rights pref* pfd bond* "
    "coupon "
    "crypto* thousand* million* 000s lots page top filter* partial exclu* not"};

inline constexpr std::array kAllWords = {
    kSymbolWords,   kQuantityWords, kLooseQuantityWords, kNetWords,    kPriceWords,    kValueWords,
    kCostWords,     kGainWords,     kNameWords,          kNotOwnWords, kCurrencyWords, kMultiplierWords,
    kSideWords,     kTradeWords,    kBuyWords,           kSellWords,   kClosingWords,  kTotalWords,
    kCashWords,     kDetailWords,   kCoinWords,          kPageWords,   kRowWords,      kBondWords,
    kContractWords, kDebtWords,     kWarningWords};

}  // namespace kestrel::proposer
