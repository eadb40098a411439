// A tape is a numbered series of records, such as trades, that is only ever appended to. Each entry is an
// ordinary record, whose key has the tape's name and the entry's id.
#pragma once

#include <compare>

#include "base/record/channel_table.h"

namespace kestrel {
inline namespace record {

/// Every tape's name starts with it, and no other record's key may.
inline constexpr std::string_view kTapePrefix = "tape:";
/// In an entry, this field has the id of an earlier entry of the same tape.
inline constexpr std::string_view kCorrectsName = "corrects";
/// How many entries a tape keeps unless an append says otherwise.
inline constexpr std::uint64_t kUsualTapeLength = 100'000;

inline bool is_tape_key(std::string_view key) { return key.starts_with(kTapePrefix); }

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
/// Nothing if the key is neither of those.
std::optional<TapeId> find_id_in_key(std::string_view key);
/// Throws InputError instead.
TapeId id_in_key(std::string_view key);

/// Those that carry nothing but tapes.
ChannelSet tape_channels(const ChannelTable& table);
/// Whether a route gives the key to one of those.
bool is_on_tape_channel(const ChannelTable& table, std::string_view key);
/// Whether a search of that range passes over the key, or over all the keys. Only one that stays among tapes
/// reads them, since a trade names its instrument and must not be taken for it.
bool search_skips(const KeyRange& searched, std::string_view key);
bool search_skips(const KeyRange& searched, const KeyRange& keys);

}  // namespace record
}  // namespace kestrel
