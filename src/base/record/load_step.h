// What a batch says about the load of a file that it belongs to.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/record/load_scope.h"

namespace kestrel {
inline namespace record {

/// The count of each turn. Loads that may disturb each other choose the same turns.
using Turns = std::map<std::uint8_t, std::uint64_t>;

/// A load of several batches is unfinished from the version of its first to that of its last.
struct LoadStep {
  enum class Kind : std::uint8_t {
    kBegin,
    kPart,
    kEnd,
    kClear,  ///< Ends an abandoned load. One that begins in the same batch inherits its scope.
    kTurn,   ///< Takes turns, unless another load has taken one since this one looked.
    kHold,   ///< The same, and tells other loads that more is to come.
  };
  Kind kind = Kind::kBegin;
  std::string load;    ///< The name that it began with.
  std::string source;  ///< For kBegin. Two loads of one source are never unfinished together.
  LoadScope scope;     ///< For kBegin.
  /// For kClear: the batch is refused unless the load has committed exactly this many batches.
  std::optional<std::uint64_t> batches;
  bool of_any_publisher = false;  ///< For kClear: the load need not be the batch's publisher's.
  Turns turns;  ///< For kTurn and kHold: the batch is refused unless they have these counts.
  /// For kBegin: its first and last keys, whole. They stay with the server that checks the rights.
  std::vector<std::string> ends;

  bool operator==(const LoadStep&) const = default;
};

/// Names a series, which is the successive files from one provider, such as each day's list of instruments.
using SeriesId = std::uint64_t;
inline constexpr SeriesId kNoSeries = 0;

/// The series that list one key, the earliest first.
using Listers = std::vector<SeriesId>;

/// Asks for a change to the key ledger. It holds only for keys that are listed after the batch's commands.
struct KeyClaim {
  enum class Kind : std::uint8_t {
    kOwn,  ///< The series alone lists the keys, or with `from` it takes that one's place.
    /// It names no keys, and the batch acts for the series: that gets the keys which the batch lists, and a
    /// delete passes over a key that is not that series' alone.
    kFor,
    kJoin,   ///< The series lists the keys too. It passes over those that no series lists.
    kLeave,  ///< The series no longer lists the keys. It passes over those that no other series lists.
    kNote,   ///< Its one key, if it has any, is the prefix of a SeriesNote.
  };
  SeriesId series = kNoSeries;
  std::vector<std::string> keys;
  std::optional<SeriesId> from;  ///< It passes over keys that are not in this series, which may be none.
  Kind kind = Kind::kOwn;
  std::string note;  ///< For kNote.

  bool operator==(const KeyClaim&) const = default;
};

/// Says which series list some keys in the key ledger. There may be none.
struct LedgerChange {
  Listers listers;
  std::vector<std::uint64_t> key_hashes;

  bool operator==(const LedgerChange&) const = default;
};

/// What a loader remembers of the files that give a series its keys under a prefix.
struct SeriesNote {
  SeriesId series = kNoSeries;
  std::string prefix;
  std::string text;

  bool operator==(const SeriesNote&) const = default;
};

}  // namespace record
}  // namespace kestrel
