// How the log is laid out in etcd's keys. docs/formats/log.md has the table.
#pragma once

#include <optional>

#include "server/etcd_log/replicated_log.h"
#include "server/etcd_log/transaction.h"

namespace kestrel::etcd_log {

inline constexpr std::uint64_t kLogFormat = 2;
/// Its state has no checksums. It is read from stopped members only, and a seed copies it as today's.
inline constexpr std::uint64_t kUncheckedLogFormat = 1;

inline constexpr std::string_view kFormatKey = "state/format";
inline constexpr std::string_view kLineageKey = "state/lineage";
inline constexpr std::string_view kOriginKey = "state/origin";
inline constexpr std::string_view kNameKey = "state/name";
inline constexpr std::string_view kAncestorsKey = "state/ancestors";
inline constexpr std::string_view kGenerationKey =
    "state/generation";  ///< The last key that a seeder writes.
inline constexpr std::string_view kEpochKey = "state/epoch";
inline constexpr std::string_view kHolderKey = "state/holder";
inline constexpr std::string_view kClaimKey = "state/claim";  ///< Tells apart two processes of one name.
inline constexpr std::string_view kHeadKey = "state/head";
inline constexpr std::string_view kTrimmedKey = "state/trimmed";
inline constexpr std::string_view kPulseKey = "news/pulse";  ///< Written with each takeover and each piece.
inline constexpr std::string_view kMarkerKey = "marker";
inline constexpr std::string_view kFillerKey = "filler";  ///< See LogThinner.

inline KeySpan state_keys() { return {"state/", "state0"}; }
/// The entries and the pulse: all that followers watch.
inline KeySpan news_keys() { return {"news/", "news0"}; }

/// Of fixed width, so that keys and values sort as their numbers do.
std::string spell_number(std::uint64_t number);
std::string entry_key(Version version);
/// Below the keys of this version's pieces, and above those of every earlier version.
std::string pieces_key(Version version);
/// Below the keys of the refusals at this head, and above those at every earlier one.
std::string refusals_key(Version head);
/// A member writes this when it refuses to go on from that place in the log.
std::string refusal_key(Lineage lineage, Epoch epoch, Version head);

/// etcd's database has no checksums, so each key of the state is written and compared along with one.
void put_checked(EtcdTransaction& transaction, std::string_view key, const std::string& value);
void require_checked(EtcdTransaction& transaction, std::string_view key, const std::string& value);
/// Gives nothing if the key is missing or fails its checksum.
std::optional<std::string> find_checked(const KeyValues& pairs, std::string_view key);

std::string spell_ancestors(const std::vector<Ancestor>& ancestors);
std::vector<Ancestor> parse_ancestors(const std::string& text);

struct LogState {
  LogHead head;
  std::uint64_t generation = 0;
  Version trimmed = 0;  ///< The entries after this one are kept.
  std::uint64_t claim = 0;
};

/// Throws FormatError if a key is missing, fails its checksum, or is of another format.
LogState read_state(const KeyValues& pairs);
/// The same without the checksums, for saving what can be saved of a damaged log.
LogState read_unchecked_state(const KeyValues& pairs);
/// Replaces the state among `pairs`, and leaves out its generation.
void write_state(const LogState& state, KeyValues& pairs);
/// Throws FormatError if the member has refused to go on from the place at which it still is.
void check_not_stuck(const LogState& state, const KeyValues& pairs);

/// What an entry's key holds before the entry's last bytes. The rest of a large entry is in earlier pieces.
struct EntryLabel {
  Epoch epoch = 0;
  std::uint64_t digest = 0;
  std::size_t pieces = 0;

  static EntryLabel describe(Epoch epoch, ByteView entry);
  static EntryLabel read(std::string_view value);
  [[nodiscard]] std::string prefix() const;
  [[nodiscard]] std::string value(ByteView entry) const;
  [[nodiscard]] std::string piece_key(Version version, std::size_t piece) const;

  bool operator==(const EntryLabel&) const = default;
};

/// Joins an entry from its key's value and its pieces. Gives nothing if a piece is missing, and throws
/// FormatError if the digest is wrong.
std::optional<Bytes> join_entry(Version version, std::string_view value, const KeyValues& pieces);

}  // namespace kestrel::etcd_log
