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

/// Words sort as these do, unless they begin alike.
std::uint32_t lead_of(std::string_view word) {
  std::uint32_t lead = 0;
  if (word.size() >= sizeof lead) {
    std::memcpy(&lead, word.data(), sizeof lead);
    return __builtin_bswap32(lead);
  }
  for (std::size_t at = 0; at < word.size(); ++at) lead |= std::uint32_t{as_bytes(word)[at]} << (24 - 8 * at);
  return lead;
}

}  // namespace

[[gnu::flatten]] void CommandDigest::add(Words words) {
  const CommandSpec* spec = spec_named(words[0]);
  if (spec != nullptr && touches_no_record(*spec)) return;
  hash_ += words.size();
  add_word(spec == nullptr ? words[0] : spec->name);
  const bool sets = spec != nullptr && (spec->verb == Verb::kHset || spec->verb == Verb::kHmset);
  if (sets && words.size() % 2 == 0) {
    add_word(words[1]);
    return add_by_field(words.subspan(2));
  }
  if (const auto star = std::ranges::find(words, "*");
      spec != nullptr && spec->verb == Verb::kXadd && (words.end() - star) % 2 == 1) {
    for (const std::string_view word : Words(words.begin() + 1, star)) add_word(word);
    return add_by_field(Words(star + 1, words.end()));
  }
  for (const std::string_view word : words.subspan(1)) add_word(word);
}

void CommandDigest::add_word(std::string_view word) {
  hash_ = XXH3_64bits_withSeed(word.data(), word.size(), hash_);
}

void CommandDigest::add_by_field(Words pairs) {
  // Of two values for one field the later counts, so those keep their order.
  const auto is_before = [&](const Place& one, const Place& other) {
    if (one.first != other.first) return one.first < other.first;
    return std::pair(pairs[one.second], one.second) < std::pair(pairs[other.second], other.second);
  };
  order_.resize(pairs.size() / 2);
  for (std::uint32_t at = 0; at < pairs.size(); at += 2) order_[at / 2] = {lead_of(pairs[at]), at};
  std::ranges::sort(order_, is_before);
  for (const auto& [lead, at] : order_) {
    add_word(pairs[at]);
    add_word(pairs[at + 1]);
  }
}

}  // namespace kestrel::resp
