// The latest symbols of the live code, as they aired.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "format/live_code/symbol.h"

namespace kestrel::core {

/// It holds the symbols of one table, and needs no layout for that.
class SymbolQueue {
 public:
  struct Held {
    Version version : 56 = 0;
    Version index : 8 = 0;
    Bytes bytes;
  };

  [[nodiscard]] live_code::TableName table() const { return table_; }
  /// A symbol of another table replaces them all, unless it is older than the latest.
  void take(const live_code::Symbol& symbol);
  /// In the order of their versions.
  [[nodiscard]] std::span<const Held> of_stripe(std::size_t stripe) const;

  [[nodiscard]] bool empty() const { return bytes_by_version_.empty(); }
  [[nodiscard]] Version oldest() const { return empty() ? UINT64_MAX : bytes_by_version_.begin()->first; }
  /// The version up to which the symbols take this many bytes, or else the latest.
  [[nodiscard]] Version version_after(std::size_t bytes) const;
  void drop_before(Version version);

  [[nodiscard]] std::size_t memory_bytes() const { return bytes_ + std::span(stripes_).size_bytes(); }

 private:
  live_code::TableName table_ = 0;
  Version latest_ = 0;
  std::vector<std::vector<Held>> stripes_;
  std::map<Version, std::size_t> bytes_by_version_;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::core
