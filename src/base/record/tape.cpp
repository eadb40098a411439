#include "base/record/tape.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/record/limits.h"
#include "base/record/text.h"

namespace kestrel {
inline namespace record {
namespace {

constexpr char kBeforeId = '#';
constexpr char kMarkOfOpening = '!';
/// The signs before it, and two of the longest numbers with their letters and the dash.
constexpr std::size_t kMostIdBytes = 45;

std::optional<std::uint64_t> part_of_id(std::string_view digits) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc() || end != digits.end() || std::to_string(number) != digits) return {};
  return number;
}

/// Each number follows so many `letters`.
std::optional<TapeId> id_in_text(std::string_view text, std::size_t letters) {
  const std::size_t dash = text.find('-');
  if (dash == std::string_view::npos || dash < letters || text.size() - dash <= letters) return {};
  const std::optional<std::uint64_t> lineage = part_of_id(text.substr(letters, dash - letters));
  const std::optional<std::uint64_t> number = part_of_id(text.substr(dash + 1 + letters));
  return lineage && number ? std::optional(TapeId{*lineage, *number}) : std::nullopt;
}

/// A letter counts the digits, so that a longer number sorts later.
void append_sortable(std::string& key, std::uint64_t number) {
  const fmt::format_int digits(number);
  key.append(1, static_cast<char>('a' + digits.size() - 1)).append(digits.data(), digits.size());
}

bool stays_among_tapes(const KeyRange& range) {
  return is_tape_key(range.lower) && range.upper && range.upper <= range_of_prefix(kTapePrefix).upper;
}

}  // namespace

std::string TapeId::text() const { return std::to_string(lineage) + '-' + std::to_string(number); }

TapeId TapeId::parse(std::string_view text) {
  if (const std::optional<TapeId> id = id_in_text(text, 0)) return *id;
  throw InputError(fmt::format("{} is not the id of an entry, such as 1-16004", in_quotes(text)));
}

void check_tape_name(std::string_view name) {
  constexpr std::size_t kMostBytes = kMaxKeyBytes - kMostIdBytes;
  if (name.starts_with(kTapePrefix) && name.size() <= kMostBytes && is_utf8(name) &&
      name.find(kBeforeId) == std::string_view::npos)
    return;
  throw InputError(
      fmt::format("{} is no tape's name: that starts with '{}', and is up to {} bytes of UTF-8 with no '{}'",
                  in_quotes(name), kTapePrefix, kMostBytes, kBeforeId));
}

std::string entry_prefix(std::string_view tape) { return std::string(tape) + kBeforeId; }

std::string entry_key(std::string_view tape, TapeId id) {
  std::string key = entry_prefix(tape);
  append_sortable(key, id.lineage);
  key += '-';
  append_sortable(key, id.number);
  return key;
}

KeyRange entry_range(std::string_view tape) {
  return {entry_key(tape, {}), range_of_prefix(entry_prefix(tape)).upper};
}

std::string opening_key(std::string_view tape, TapeId first) {
  return entry_key(tape, first).insert(tape.size() + 1, 1, kMarkOfOpening);
}

std::optional<TapeId> find_id_in_key(std::string_view key) {
  const std::size_t sign = key.find(kBeforeId);
  const bool is_opening = key.substr(sign + 1).starts_with(kMarkOfOpening);
  const std::optional<TapeId> id = id_in_text(key.substr(sign + (is_opening ? 2 : 1)), 1);
  return id && (is_opening ? opening_key : entry_key)(key.substr(0, sign), *id) == key ? id : std::nullopt;
}

TapeId id_in_key(std::string_view key) {
  if (const std::optional<TapeId> id = find_id_in_key(key)) return *id;
  throw InputError(fmt::format("the key {} lies among a tape's entries, and is not one", in_quotes(key)));
}

ChannelSet tape_channels(const ChannelTable& table) {
  ChannelSet tapes;
  ChannelSet others = ChannelSet::only(kRestChannel);
  for (const KeyRoute& route : table.routes)
    (route.prefix.starts_with(kTapePrefix) ? tapes : others).add(route.channel);
  return tapes - others;
}

bool is_on_tape_channel(const ChannelTable& table, std::string_view key) {
  return key.starts_with(kTapePrefix) &&
         std::ranges::any_of(table.routes, [key, tapes = tape_channels(table)](const KeyRoute& route) {
           return tapes.has(route.channel) && key.starts_with(route.prefix);
         });
}

bool search_skips(const KeyRange& searched, std::string_view key) {
  return is_tape_key(key) && !stays_among_tapes(searched);
}

bool search_skips(const KeyRange& searched, const KeyRange& keys) {
  return stays_among_tapes(keys) && !stays_among_tapes(searched);
}

}  // namespace record
}  // namespace kestrel
