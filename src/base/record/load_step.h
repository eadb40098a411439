// What a batch says about the load of a file that it belongs to.
#pragma once

#include <optional>
#include <vector>

#include "base/record/load_scope.h"

namespace kestrel {
inline namespace record {

/// A load of several batches is unfinished from the version of its first to that of its last.
struct LoadStep {
  enum class Kind : std::uint8_t {
    kBegin,
    kPart,
    kEnd,
    kClear,  ///< Ends an abandoned load. One that begins in the same batch inherits its scope.
    kTurn,   ///< Takes a turn, unless another load has taken it since this one looked.
  };
  Kind kind = Kind::kBegin;
  std::string load;    ///< The name that it began with.
  std::string source;  ///< For kBegin. Two loads of one source are never unfinished together.
  LoadScope scope;     ///< For kBegin.
  /// For kClear: the batch is refused unless the load has committed exactly this many batches.
  /// For kTurn: the same, unless the turn has been taken exactly this many times.
  std::optional<std::uint64_t> batches;
  bool of_any_publisher = false;  ///< For kClear: the load need not be the batch's publisher's.
  std::uint8_t turn = 0;          ///< For kTurn.
  /// For kBegin: its first and last keys, whole. They stay with the server that checks the rights.
  std::vector<std::string> ends;

  bool operator==(const LoadStep&) const = default;
};

/// Names a series, which is the successive files from one provider, such as each day's list of instruments.
using SeriesId = std::uint64_t;
inline constexpr SeriesId kNoSeries = 0;

/// Asks that keys be given to a series. Only those that are listed in the batch's version are.
struct KeyClaim {
  SeriesId series = kNoSeries;
  std::vector<std::string> keys;

  bool operator==(const KeyClaim&) const = default;
};

/// Gives keys to a series in the key ledger, or to none.
struct LedgerChange {
  SeriesId series = kNoSeries;
  std::vector<std::uint64_t> key_hashes;

  bool operator==(const LedgerChange&) const = default;
};

}  // namespace record
}  // namespace kestrel
