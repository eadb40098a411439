#include "terminal/valuation/market.h"

#include "terminal/valuation/layout.h"

namespace kestrel::valuation {

Market::Market(bool has_names, const std::vector<std::string>& identifiers) : has_names_(has_names) {
  if (!identifiers.empty()) meanings_.emplace_back(kMeansKey);
  for (const std::string& field : identifiers) meanings_.push_back(std::string(kMeansIdentifier) + field);
}

// A file is gone through a dozen times, so a key is nearly always the last one or the next.
std::optional<std::size_t> Market::place_of(const std::string& key) const {
  for (const std::size_t place : {last_place_ + 1, last_place_}) {
    if (place < entries_.size() && entries_[place].key == key) return last_place_ = place;
  }
  const auto found = places_.find(key);
  if (found == places_.end()) return {};
  return last_place_ = found->second;
}

Market::Entry& Market::entry_of(const std::string& key) {
  if (const std::optional<std::size_t> place = place_of(key)) return entries_[*place];
  places_.emplace(key, entries_.size());
  return entries_.emplace_back(Entry{key});
}

const Quote* Market::known(const std::string& key) const {
  const std::optional<std::size_t> place = place_of(key);
  return place && entries_[*place].is_known ? &entries_[*place].quote : nullptr;
}

const Quote& Market::need(const std::string& key) {
  Entry& entry = entry_of(key);
  if (!entry.is_known && std::exchange(entry.wanted_in, round_) != round_) wanted_.push_back(key);
  return entry.quote;
}

const Quote& Market::wish(const std::string& key) {
  const Entry& entry = entry_of(key);
  if (!entry.is_known) wished_.insert(key);
  return entry.quote;
}

std::string_view Market::name(const std::string& key) {
  const Quote& quote = need(key);
  if (quote.name) return *quote.name;
  if (has_names_ && (quote.listed || !knows(key))) unnamed_.insert(key);
  return {};
}

bool Market::learn(const std::string& key, Quote quote) {
  Entry& entry = entry_of(key);
  const bool is_new = !std::exchange(entry.is_known, true);
  knows_none_ = false;
  wished_.erase(key);
  Quote& known = entry.quote;
  // A price of zero may only mean that there has been no trade yet.
  const bool is_first_price = quote.price && (!known.price || (known.price == 0 && quote.price != 0));
  const bool is_same = !is_new && known.listed == quote.listed &&
                       known.is_unreadable == quote.is_unreadable && known.currency == quote.currency &&
                       known.multiplier == quote.multiplier && !is_first_price &&
                       (!known.name || !quote.name || known.name == quote.name);
  if (!is_same) {
    known = std::move(quote);
    return true;
  }
  if (known.name || !quote.name) return false;
  known.name = std::move(quote.name);
  return awaits_names();
}

void Market::forget_questions() {
  ++round_;
  wanted_.clear();
  wished_.clear();
  unnamed_.clear();
}

}  // namespace kestrel::valuation
