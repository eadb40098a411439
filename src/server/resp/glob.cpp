#include "server/resp/glob.h"

#include <algorithm>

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
  const char first = pattern.front();
  if (first != '?' && first != '[') return take_literal(pattern) == byte;
  pattern.remove_prefix(1);
  return first == '?' || take_set(pattern, byte);
}

}  // namespace

Glob::Glob(std::string_view pattern) {
  std::size_t place = 0;
  while (!pattern.empty()) {
    if (pattern.starts_with('*')) {
      stars_.set(place);
      pattern.remove_prefix(1);
      continue;
    }
    if (place == kMaxKeyBytes) return;
    const std::string_view part = pattern;
    for (std::size_t byte = 0; byte < passed_by_.size(); ++byte) {
      pattern = part;
      passed_by_.at(byte).set(place, take_one(pattern, static_cast<unsigned char>(byte)));
    }
    ++place;
  }
  end_.set(place);
}

bool Glob::matches(std::string_view key) const {
  const Places last_star = stars_ & end_;
  Places reached = 1;
  for (const char byte : key) {
    if (reached.none() || (reached & last_star).any()) break;
    reached = (reached & passed_by_.at(static_cast<unsigned char>(byte))) << 1U | (reached & stars_);
  }
  return (reached & end_).any();
}

}  // namespace kestrel::resp
