// The names that one connection has numbered from 0.
#pragma once

#include <algorithm>
#include <deque>

#include "server/resp/request_parser.h"

namespace kestrel::resp {

/// A sequence may start at 0 or 1, so the broadcaster cannot tell a first batch from one whose 0 was refused
/// before it got there. The connection that sent both can.
class ZeroStarts {
 public:
  /// Takes the words of a KESTREL.BATCH, whatever becomes of its batch.
  void note(const std::string& publisher, Words words) {
    const bool zero = !words[2].empty() && words[2].find_first_not_of('0') == std::string_view::npos;
    if (!zero || has(publisher, words[1])) return;
    if (names_.size() == kMostNames) names_.pop_front();
    names_.push_back(hash_of(publisher, words[1]));
  }

  [[nodiscard]] bool has(const std::string& publisher, std::string_view name) const {
    return std::ranges::find(names_, hash_of(publisher, name)) != names_.end();
  }

 private:
  static std::size_t hash_of(const std::string& publisher, std::string_view name) {
    return std::hash<std::string>()(publisher + '\0' + std::string(name));
  }

  static constexpr std::size_t kMostNames = 16'384;  ///< As many as the feed remembers.

  std::deque<std::size_t> names_;  ///< Their hashes, oldest first.
};

}  // namespace kestrel::resp
