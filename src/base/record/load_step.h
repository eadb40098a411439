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

/// The key ledger's name for whoever lists a key: a source, or a series of files from before there were
/// sources.
using SeriesId = std::uint64_t;

/// Those that list one key, the earliest first.
using Listers = std::vector<SeriesId>;

/// What a batch says for a source. It takes effect after the batch's commands, and only for keys that are
/// then listed.
struct SourceClaim {
  enum class Kind : std::uint8_t {
    kList,    ///< The source lists the keys, which lose any mark.
    kDrop,    ///< It no longer lists the keys. Those that no other lists are marked.
    kDelete,  ///< The same, but they are deleted.
    kDeclare,
    kRename,
    kRetire,
    kUpdatesOnly,  ///< It names no source. The batch's writes pass over keys that are not listed.
    kDoubt,        ///< As kDrop, also for an export's keys, but only a purge that names them deletes them.
    kRelease,      ///< It no longer lists the unmarked keys, and leaves them unmarked.
    kShare,        ///< A load of the source has had these keys, if it still lists them.
    kImport,       ///< Those that no source lists lose any mark, and become keys of an export.
    kKeep,         ///< It names no source. The batch's writes leave live values as they are.
  };
  Kind kind = Kind::kList;
  std::string source;
  std::vector<std::string> keys;
  std::string text;  ///< For kDeclare the declaration, for kRename the new name, and for kKeep a prefix.
  /// For kDeclare: the series whose keys become the source's. For kList: any that the keys leave. For kKeep:
  /// pairs of a field, and the field whose streaming makes it live. With the key's field it always is.
  std::vector<SeriesId> adopted;
  bool of_any_publisher = false;  ///< The source that it changes need not be the batch's publisher's.

  [[nodiscard]] bool changes_source() const {
    return kind == Kind::kDeclare || kind == Kind::kRename || kind == Kind::kRetire;
  }
  [[nodiscard]] bool lists() const {
    return kind == Kind::kList || kind == Kind::kShare || kind == Kind::kImport;
  }
  /// In bytes. Finding a source, and even more changing one, takes time for each that the feed has.
  [[nodiscard]] std::size_t least_weight() const { return changes_source() ? 4096 : 256; }
  bool operator==(const SourceClaim&) const = default;
};

}  // namespace record
}  // namespace kestrel
