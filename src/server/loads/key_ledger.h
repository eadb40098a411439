// Which keys were listed by files, so that a roll deletes only those of its own earlier files.
#pragma once

#include <map>
#include <memory>

#include "base/record/load_step.h"
#include "server/loads/series_notes.h"

namespace kestrel::loads {

/// The ledger knows a key by these 64 bits.
std::uint64_t key_hash(std::string_view key);

/// A key has at most this many series, and then kUntoldSeries, which stands for all further ones.
inline constexpr std::size_t kMostListers = 8;
inline constexpr SeriesId kUntoldSeries = UINT64_MAX;

struct LedgerChanges {
  std::vector<LedgerChange> keys;
  std::vector<SeriesNote> notes;

  bool operator==(const LedgerChanges&) const = default;
};

/// What the claim makes of the series of a listed key that it names.
Listers after_claim(Listers listers, const KeyClaim& claim);

/// Knows the series that list each key. It is part of the committed state, and never airs. A copy is cheap,
/// since it shares what neither has changed.
class KeyLedger {
 public:
  /// It is written in this many pieces, so that no reply to a loader is very long.
  static constexpr std::size_t kPieces = 16;

  /// A feed from an earlier release has no ledger until the first change to it, and so knows nothing of any
  /// key.
  [[nodiscard]] bool started() const { return !buckets_.empty(); }
  /// Valid until the ledger changes.
  [[nodiscard]] std::span<const SeriesId> listers_of(std::uint64_t hash) const;
  /// The number of keys in each series that has any.
  [[nodiscard]] std::map<SeriesId, std::size_t> sizes() const;
  [[nodiscard]] const SeriesNotes& notes() const { return notes_; }

  /// From now on a key that is not in the ledger is known not to come from a file.
  void start();
  void apply(const LedgerChange& change);
  void apply(const SeriesNote& note) { notes_.apply(note); }
  /// For a key that is no longer listed. Whoever lists it next owns it.
  void forget(std::uint64_t hash);

  /// Only once it has started.
  void write_piece(std::size_t piece, Writer& out) const;
  /// Adds a piece's keys, and starts the ledger. Throws FormatError.
  /// Release 0.3.0 stored series ids of 32 bits.
  void read_piece(Reader& in, bool has_short_ids = false);

 private:
  /// The hashes that share their highest bits, in order, each once for each of its series. A bucket is short,
  /// so a change moves little.
  struct Bucket {
    std::vector<std::uint64_t> hashes;
    std::vector<SeriesId> series;

    /// Where the hash starts and ends, or would go.
    [[nodiscard]] std::pair<std::ptrdiff_t, std::ptrdiff_t> places_of(std::uint64_t hash) const;
  };

  void assign(std::uint64_t hash, std::span<const SeriesId> listers);

  std::vector<std::shared_ptr<const Bucket>> buckets_;
  SeriesNotes notes_;
};

void write_ledger_changes(Writer& out, const std::vector<LedgerChange>& changes);
void write_claims(Writer& out, const std::vector<KeyClaim>& claims);
/// These throw FormatError.
std::vector<KeyClaim> read_claims(Reader& in);
std::vector<std::uint64_t> read_hashes(Reader& in);  ///< A count, and that many.
/// Without `has_sets`, each change has one series, which may be none.
std::vector<LedgerChange> read_ledger_changes(Reader& in, bool has_sets);

}  // namespace kestrel::loads
