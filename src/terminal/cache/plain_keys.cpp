#include "terminal/cache/plain_keys.h"

#include <algorithm>

#include "base/record/limits.h"
#include "base/record/prefetch.h"
#include "format/bits/text_tokens.h"

namespace kestrel::core {
namespace {

constexpr std::size_t kKeysInBlock = 16;
using BlockSize = std::uint16_t;

/// One in the next slot has a byte with two small counts: of the characters that it drops from the key before
/// it, and of its own. Any other has a mark, the counts of its shared and its own characters, and its slot.
/// Its own characters follow.
struct KeyEntry {
  static constexpr std::uint8_t kSpelledOut = UINT8_MAX;
  static constexpr std::size_t kMostFixedBytes = 4;
  static constexpr std::size_t kSmallCounts = 16;

  static void write(Bytes& out, std::string_view before, std::string_view key, std::uint8_t slot,
                    bool is_next) {
    const std::size_t shared = bits::common_prefix(before, key);
    const std::size_t own = key.size() - shared;
    const std::size_t counts = (before.size() - shared) * kSmallCounts + own;
    if (is_next && own < kSmallCounts && counts < kSpelledOut) {
      out.push_back(counts);
    } else {
      out.insert(out.end(),
                 {kSpelledOut, static_cast<std::uint8_t>(shared), static_cast<std::uint8_t>(own), slot});
    }
    Writer(out).raw(as_bytes(key.substr(shared)));
  }

  /// Becomes the entry after it.
  [[gnu::always_inline]] const KeyEntry& take(const std::uint8_t*& next) {
    const std::size_t counts = *next++;
    std::size_t size = counts % kSmallCounts;
    if (counts != kSpelledOut) {
      shared = shared + own.size() - counts / kSmallCounts;
      ++slot;
    } else {
      shared = *next++;
      size = *next++;
      slot = *next++;
    }
    own = {reinterpret_cast<const char*>(std::exchange(next, next + size)), size};
    return *this;
  }

  std::size_t shared = 0;
  std::string_view own;
  std::uint8_t slot = 0;
};
static_assert(kMaxKeyBytes <= UINT8_MAX && kSlotsPerPage - 1 <= UINT8_MAX &&
              kKeysInBlock * (KeyEntry::kMostFixedBytes + kMaxKeyBytes) <= UINT16_MAX);

/// Of two keys above a third, the lower shares more with it, or else as much and then has a lower character.
std::size_t rank_above(std::size_t shared, std::string_view rest) {
  return (kMaxKeyBytes - shared) << 8U | (rest.empty() ? 0 : static_cast<std::uint8_t>(rest.front()));
}

/// Moves a search on to an entry, unless that is above the key. Returns whether it is to go further.
[[gnu::always_inline]] inline bool passes_entry(const KeyEntry& entry, std::string_view key,
                                                PlainKeys::Search& search) {
  key.remove_prefix(search.matched);
  if (rank_above(entry.shared, entry.own) < rank_above(search.matched, key)) return true;
  if (entry.shared != search.matched) return false;
  const std::string_view own = entry.own;
  const std::size_t same = bits::common_prefix(own, key);
  if (same < own.size() && (same == key.size() || std::char_traits<char>::lt(key[same], own[same])))
    return false;
  search.matched += same;
  if (same == key.size()) search.slot = entry.slot;
  return !search.slot;
}

/// The rest of the block whose head has just been taken.
ByteView take_block(const std::uint8_t*& head, const std::uint8_t*& blocks) {
  BlockSize size = 0;
  std::memcpy(&size, std::exchange(head, head + sizeof size), sizeof size);
  return {std::exchange(blocks, blocks + size), size};
}

}  // namespace

PlainKeys::PlainKeys(const Column& slots) {
  std::vector<std::pair<std::string_view, std::uint8_t>> keys;
  keys.reserve(slots.size());
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    if (slots.text(slot).size() > kMaxKeyBytes) throw FormatError("a key is too long");
    if (slots.present[slot] != 0) keys.emplace_back(slots.text(slot), slot);
  }
  // Most slots are in key order, and those listed since the load come last.
  const auto unsorted = std::ranges::is_sorted_until(keys);
  std::sort(unsorted, keys.end());
  std::ranges::inplace_merge(keys, unsorted);

  Bytes heads;
  Bytes blocks;
  blocks.reserve(slots.characters.size() + keys.size() * KeyEntry::kMostFixedBytes);
  for (std::size_t first = 0; first < keys.size(); first += kKeysInBlock) {
    const std::size_t before = blocks.size();
    for (std::size_t at = first + 1; at < std::min(first + kKeysInBlock, keys.size()); ++at)
      KeyEntry::write(blocks, keys[at - 1].first, keys[at].first, keys[at].second,
                      at > first + 1 && keys[at].second == keys[at - 1].second + 1);
    KeyEntry::write(heads, first == 0 ? "" : keys[first - kKeysInBlock].first, keys[first].first,
                    keys[first].second, false);
    Writer(heads).fixed(static_cast<BlockSize>(blocks.size() - before));
  }
  heads_bytes_ = heads.size();
  bytes_.reserve(heads.size() + blocks.size());
  Writer(bytes_).raw(heads);
  Writer(bytes_).raw(blocks);
}

void PlainKeys::prefetch() const { kestrel::prefetch(ByteView(bytes_).first(heads_bytes_)); }

PlainKeys::Search PlainKeys::begin_search(std::string_view key) const {
  Search search;
  const std::uint8_t* const end = bytes_.data() + heads_bytes_;
  const std::uint8_t* blocks = end;
  for (const std::uint8_t* head = bytes_.data();
       head != end && passes_entry(KeyEntry().take(head), key, search);)
    search.block = take_block(head, blocks);
  kestrel::prefetch(search.block);
  return search;
}

std::optional<std::size_t> PlainKeys::finish_search(Search search, std::string_view key) {
  if (search.slot) return search.slot;
  const std::uint8_t* next = search.block.data();
  const std::uint8_t* const end = next + search.block.size();
  for (KeyEntry entry; next != end && passes_entry(entry.take(next), key, search);) continue;
  return search.slot;
}

Column PlainKeys::slots() const {
  using Spelling = std::array<char, kMaxKeyBytes>;
  std::array<Spelling, kSlotsPerPage> spellings;  // NOLINT(*-member-init): those with a size are set
  Column column(true);
  column.grow(kSlotsPerPage);
  const auto spell = [&](const KeyEntry& entry, const char* before) {
    char* const key = spellings[entry.slot].data();
    const char* const end = std::ranges::copy(entry.own, std::copy_n(before, entry.shared, key)).out;
    column.present[entry.slot] = 1;
    column.numbers[entry.slot] = end - key;
    return key;
  };
  const std::uint8_t* const end = bytes_.data() + heads_bytes_;
  const std::uint8_t* blocks = end;
  const char* last_head = "";
  for (const std::uint8_t* head = bytes_.data(); head != end;) {
    const char* last = last_head = spell(KeyEntry().take(head), last_head);
    KeyEntry entry;
    for (const std::uint8_t* next = take_block(head, blocks).data(); next != blocks;)
      last = spell(entry.take(next), last);
  }
  for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
    column.characters.append(spellings[slot].data(), column.numbers[slot]);
    column.numbers[slot] = std::ssize(column.characters);
  }
  return column;
}

}  // namespace kestrel::core
