// How the log is laid out in etcd's keys. docs/formats/log.md has the table.
#pragma once

#include <optional>

#include "server/etcd_log/replicated_log.h"
#include "server/etcd_log/transaction.h"

namespace kestrel::etcd_log {

inline constexpr std::uint64_t kLogFormat = 1;

inline constexpr std::string_view kFormatKey = "state/format";
inline constexpr std::string_view kLineageKey = "state/lineage";
inline constexpr std::string_view kGenerationKey =
    "state/generation";  ///< The last key that a seeder writes.
inline constexpr std::string_view kEpochKey = "state/epoch";
inline constexpr std::string_view kHolderKey = "state/holder";
inline constexpr std::string_view kClaimKey = "state/claim";  ///< Tells apart two processes of one name.
inline constexpr std::string_view kHeadKey = "state/head";
inline constexpr std::string_view kTrimmedKey = "state/trimmed";
inline constexpr std::string_view kPulseKey = "news/pulse";  ///< Written with each takeover and each piece.
inline constexpr std::string_view kMarkerKey = "marker";

inline KeySpan state_keys() { return {"state/", "state0"}; }
/// The entries and the pulse: all that followers watch.
inline KeySpan news_keys() { return {"news/", "news0"}; }

/// Of fixed width, so that keys and values sort as their numbers do.
std::string spell_number(std::uint64_t number);
std::string entry_key(Version version);
/// Below the keys of this version's pieces, and above those of every earlier version.
std::string pieces_key(Version version);

struct LogState {
  LogHead head;
  std::uint64_t generation = 0;
  Version trimmed = 0;  ///< The entries after this one are kept.
  std::uint64_t claim = 0;
};

/// Throws FormatError if a key is missing, or is of another format.
LogState read_state(const KeyValues& pairs);
/// The pairs of a log without entries, apart from its generation.
KeyValues new_log(Lineage lineage, Version version);

/// What an entry's key holds before the entry's last bytes. The rest of a large entry is in earlier pieces.
struct EntryLabel {
  Epoch epoch = 0;
  std::uint64_t digest = 0;
  std::size_t pieces = 0;

  static EntryLabel describe(Epoch epoch, ByteView entry);
  static EntryLabel read(std::string_view value);
  [[nodiscard]] std::string value(ByteView entry) const;
  [[nodiscard]] std::string piece_key(Version version, std::size_t piece) const;

  bool operator==(const EntryLabel&) const = default;
};

/// Joins an entry from its key's value and its pieces. Gives nothing if a piece is missing, and throws
/// FormatError if the digest is wrong.
std::optional<Bytes> join_entry(Version version, std::string_view value, const KeyValues& pieces);

}  // namespace kestrel::etcd_log
