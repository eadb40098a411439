// A tape is a numbered series of records, such as trades, that is only ever appended to. Each entry is an
// ordinary record, whose key has the tape's name and the entry's id.
#pragma once

#include <compare>

#include "base/record/channel_table.h"

namespace kestrel {
inline namespace record {

/// Every tape's name starts with it.
inline constexpr std::string_view kTapePrefix = "tape:";
/// In an entry, this field has the id of an earlier entry of the same tape.
inline constexpr std::string_view kCorrectsName = "corrects";

/// Numbers count from 1 without a hole. Only a restore takes them back, and it begins a later lineage, so an
/// id is never given twice.
struct TapeId {
  Lineage lineage = 0;  ///< In which the entry was appended.
  std::uint64_t number = 0;

  /// As in "1-16004".
  [[nodiscard]] std::string text() const;
  /// Throws InputError.
  static TapeId parse(std::string_view text);

  auto operator<=>(const TapeId&) const = default;
};

/// Throws InputError.
void check_tape_name(std::string_view name);
/// What the keys of its entries start with.
std::string entry_prefix(std::string_view tape);
/// These keys sort as the ids do.
std::string entry_key(std::string_view tape, TapeId id);
/// The keys of all its entries.
KeyRange entry_range(std::string_view tape);
/// A record with no values keeps the id of each lineage's first entry for good, so that a follower can tell
/// what a restore took back from what has expired since. These keys sort before the entries.
std::string opening_key(std::string_view tape, TapeId first);
/// Throws InputError if the key is neither of those.
TapeId id_in_key(std::string_view key);

/// Those that carry nothing but tapes.
ChannelSet tape_channels(const ChannelTable& table);
/// Whether a route gives the key to one of those.
bool is_on_tape_channel(const ChannelTable& table, std::string_view key);
/// Those that a search under this prefix passes over. A trade names its instrument, and must not be taken for
/// it.
inline ChannelSet unsearched(const ChannelTable& table, std::string_view prefix) {
  return prefix.starts_with(kTapePrefix) ? ChannelSet() : tape_channels(table);
}

}  // namespace record
}  // namespace kestrel
