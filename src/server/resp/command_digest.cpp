#include "server/resp/command_digest.h"

#define XXH_INLINE_ALL  // A call costs more than the hash of a short word.
#include <xxhash.h>

#include <algorithm>

#include "server/resp/command_table.h"

namespace kestrel::resp {
namespace {

bool touches_no_record(const CommandSpec& spec) {
  using enum CommandSpec::Role;
  return spec.role == kTransaction || spec.role == kLocal || spec.verb == Verb::kBatch;
}

}  // namespace

void CommandDigest::add(Words words) {
  const CommandSpec* spec = spec_named(words[0]);
  if (spec != nullptr && touches_no_record(*spec)) return;
  hash_ += words.size();
  add_word(spec == nullptr ? words[0] : spec->name);
  const bool sets = spec != nullptr && (spec->verb == Verb::kHset || spec->verb == Verb::kHmset);
  if (sets && words.size() % 2 == 0) {
    add_word(words[1]);
    return add_by_field(words.subspan(2));
  }
  for (const std::string_view word : words.subspan(1)) add_word(word);
}

void CommandDigest::add_word(std::string_view word) {
  hash_ = XXH3_64bits_withSeed(word.data(), word.size(), hash_);
}

void CommandDigest::add_by_field(Words pairs) {
  // Of two values for one field the later counts, so those keep their order.
  const auto is_before = [&](std::size_t one, std::size_t other) {
    const std::string_view left = pairs[one];
    const std::string_view right = pairs[other];
    if (!left.empty() && !right.empty() && left[0] != right[0]) return as_bytes(left)[0] < as_bytes(right)[0];
    return std::pair(left, one) < std::pair(right, other);
  };
  order_.clear();
  for (std::size_t at = 0; at < pairs.size(); at += 2) order_.push_back(at);
  std::ranges::sort(order_, is_before);
  for (const std::size_t at : order_) {
    add_word(pairs[at]);
    add_word(pairs[at + 1]);
  }
}

}  // namespace kestrel::resp
