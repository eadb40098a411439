// What the feed said of each key when it was first seen, or last became another. Files are checked against
// this, so that a price that moves while it is watched never takes its line out of the total.
#pragma once

#include <deque>
#include <set>
#include <unordered_map>
#include <utility>

#include "terminal/valuation/amount.h"

namespace kestrel::valuation {

struct Quote {
  bool listed = false;
  std::optional<double> price;
  std::string currency;
  std::optional<Amount> multiplier;
  std::optional<std::string> name;  ///< Nothing until it has aired.
  bool is_unreadable = false;  ///< Its channel is not heard or not paid for, so the feed may well list it.
  bool is_in_minor_unit = false;
};

/// It notes what it was asked and did not know. Whoever owns it then fetches that, and asks again.
class Market {
 public:
  explicit Market(bool has_names = false, const std::vector<std::string>& identifiers = {});

  /// What a column of symbols can be said to be. None if the feed has no identifiers, so that all are keys.
  [[nodiscard]] const std::vector<std::string>& meanings() const { return meanings_; }

  /// An unknown key is wanted, and is given as not listed meanwhile.
  const Quote& need(const std::string& key);
  /// The same for a key that no total waits for.
  const Quote& wish(const std::string& key);
  /// Notes nothing.
  [[nodiscard]] bool knows(const std::string& key) const { return known(key) != nullptr; }
  [[nodiscard]] bool knows_none() const { return knows_none_; }
  [[nodiscard]] bool lists(const std::string& key) const {
    const Quote* quote = known(key);
    return quote != nullptr && quote->listed;
  }
  [[nodiscard]] bool may_list(const std::string& key) const {
    const Quote* quote = known(key);
    return quote != nullptr && (quote->listed || quote->is_unreadable);
  }
  /// Empty if the feed has none, or if it is awaited.
  std::string_view name(const std::string& key);

  /// Says whether a file might now be read otherwise.
  bool learn(const std::string& key, Quote quote);
  void forget_questions();
  /// Each once, in the order of asking.
  [[nodiscard]] const std::vector<std::string>& wanted() const { return wanted_; }
  [[nodiscard]] const std::set<std::string>& wished() const { return wished_; }
  /// The keys whose names are awaited.
  [[nodiscard]] const std::set<std::string>& unnamed() const { return unnamed_; }
  [[nodiscard]] bool awaits_names() const { return !unnamed_.empty(); }

 private:
  struct Entry {
    std::string key;
    Quote quote;
    bool is_known = false;
    std::size_t wanted_in = 0;  ///< The last round of questions in which it was.
  };

  [[nodiscard]] std::optional<std::size_t> place_of(const std::string& key) const;
  /// Makes it if need be.
  Entry& entry_of(const std::string& key);
  [[nodiscard]] const Quote* known(const std::string& key) const;

  bool has_names_;
  std::vector<std::string> meanings_;
  std::deque<Entry> entries_;  ///< In the order in which they were first met.
  std::unordered_map<std::string, std::size_t> places_;
  mutable std::size_t last_place_ = 0;
  bool knows_none_ = true;
  std::size_t round_ = 1;
  std::vector<std::string> wanted_;
  std::set<std::string> wished_;
  std::set<std::string> unnamed_;
};

}  // namespace kestrel::valuation
