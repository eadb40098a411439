#include "server/resp/glob.h"

#include <algorithm>
#include <optional>

namespace kestrel::resp {
namespace {

unsigned char take_literal(std::string_view& pattern) {
  if (pattern.front() == '\\' && pattern.size() > 1) pattern.remove_prefix(1);
  const auto literal = static_cast<unsigned char>(pattern.front());
  pattern.remove_prefix(1);
  return literal;
}

/// Takes a set whose opening bracket is gone.
bool take_set(std::string_view& pattern, unsigned char byte) {
  const bool negated = pattern.starts_with('^');
  if (negated) pattern.remove_prefix(1);
  bool found = false;
  while (!pattern.empty() && pattern.front() != ']') {
    const unsigned char first = take_literal(pattern);
    unsigned char last = first;
    if (pattern.size() > 1 && pattern[0] == '-' && pattern[1] != ']') {
      pattern.remove_prefix(1);
      last = take_literal(pattern);
    }
    found = found || (byte >= std::min(first, last) && byte <= std::max(first, last));
  }
  if (!pattern.empty()) pattern.remove_prefix(1);
  return found != negated;
}

/// Takes the part of the pattern that stands for one byte.
bool take_one(std::string_view& pattern, unsigned char byte) {
  if (pattern.empty()) return false;
  const char first = pattern.front();
  if (first != '?' && first != '[') return take_literal(pattern) == byte;
  pattern.remove_prefix(1);
  return first == '?' || take_set(pattern, byte);
}

}  // namespace

bool glob_matches(std::string_view pattern, std::string_view text) {
  // Only the latest star ever needs to take more, which keeps the work to the product of the two lengths.
  std::optional<std::string_view> after_star;
  std::string_view untaken;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      if (pattern.empty()) return true;
      after_star = pattern;
      untaken = text;
    } else if (take_one(pattern, static_cast<unsigned char>(text.front()))) {
      text.remove_prefix(1);
    } else if (after_star) {
      untaken.remove_prefix(1);
      pattern = *after_star;
      text = untaken;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace kestrel::resp
