// The latest symbols of the live code, as they aired.
#pragma once

#include <deque>
#include <vector>

#include "format/live_code/symbol.h"

namespace kestrel::core {

/// It holds the symbols of one table, and needs no layout for that. They leave in the order in which they
/// came, whatever their versions, so that every stripe has equally many: a read waits for its poorest stripe.
class SymbolQueue {
 public:
  [[nodiscard]] live_code::TableName table() const { return table_; }
  /// A symbol of another table replaces them all, unless it is older than the latest. Throws FormatError if
  /// a table's symbols differ in size.
  void take(const live_code::Symbol& symbol);

  [[nodiscard]] bool empty() const { return headings_.empty(); }
  [[nodiscard]] std::size_t size() const { return headings_.size(); }
  /// The bytes of any symbol that it gives are good until that has been popped.
  [[nodiscard]] live_code::Symbol front() const { return at(first_); }
  void pop();
  /// No symbol from before this version is given any more.
  void drop_before(Version version);
  [[nodiscard]] Version latest() const { return latest_; }
  /// None that it gives is older. UINT64_MAX if it is empty.
  [[nodiscard]] Version oldest() const { return empty() ? UINT64_MAX : std::max(floor_, oldest_.front()); }

  /// Goes through a stripe's symbols from the latest back, until `is_enough` says so. Returns whether it did.
  template <typename Visitor>
  bool search(std::size_t stripe, Visitor is_enough) const {
    if (stripe >= stripes_.size()) return false;
    std::uint64_t number = stripes_[stripe].latest;
    for (std::size_t left = stripes_[stripe].count; left > 0; --left, number -= heading(number).since_last) {
      if (heading(number).version >= floor_ && is_enough(at(number))) return true;
    }
    return false;
  }
  /// All that a search would meet, and perhaps some that have been dropped.
  [[nodiscard]] live_code::SymbolSet may_have(std::size_t stripe) const {
    return stripe < stripes_.size() ? stripes_[stripe].symbols : live_code::SymbolSet();
  }

  [[nodiscard]] std::size_t symbol_bytes() const { return symbol_bytes_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Heading {
    Version version = 0;
    std::uint32_t since_last = 0;  ///< How many symbols earlier its stripe's last one came.
    std::uint16_t stripe = 0;
    live_code::SymbolIndex index = 0;
  };
  struct Stripe {
    std::uint64_t latest = 0;
    std::size_t count = 0;
    live_code::SymbolSet symbols;
  };

  // Symbols are numbered as they come.
  [[nodiscard]] const Heading& heading(std::uint64_t number) const { return headings_[number - first_]; }
  [[nodiscard]] live_code::Symbol at(std::uint64_t number) const;
  void pop_one();

  live_code::TableName table_ = 0;
  Version latest_ = 0;
  Version floor_ = 0;
  std::size_t symbol_bytes_ = 0;
  std::uint64_t first_ = 0;
  std::deque<Heading> headings_;
  std::deque<Bytes> blocks_;    ///< Each has a few symbols, end to end.
  std::deque<Version> oldest_;  ///< The versions of the symbols that no older one follows.
  std::vector<Stripe> stripes_;
};

}  // namespace kestrel::core
