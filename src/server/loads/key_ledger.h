// Which keys were listed by files, so that a roll deletes only those of its own earlier files.
#pragma once

#include <map>
#include <memory>

#include "base/record/load_step.h"

namespace kestrel::loads {

/// The ledger knows a key by these 64 bits.
std::uint64_t key_hash(std::string_view key);

/// Gives each key one series at most. It is part of the committed state, and never airs. A copy is cheap,
/// since it shares what neither has changed.
class KeyLedger {
 public:
  /// It is written in this many pieces, so that no reply to a loader is very long.
  static constexpr std::size_t kPieces = 16;

  /// A feed from an earlier release has no ledger until the first change to it, and so knows nothing of any
  /// key.
  [[nodiscard]] bool started() const { return !buckets_.empty(); }
  [[nodiscard]] SeriesId series_of(std::uint64_t hash) const;
  /// The number of keys in each series that has any.
  [[nodiscard]] std::map<SeriesId, std::size_t> sizes() const;

  /// From now on a key that is not in the ledger is known not to come from a file.
  void start();
  void apply(const LedgerChange& change);
  /// For a key that is no longer listed. Whoever lists it next owns it.
  void forget(std::uint64_t hash);

  /// Only once it has started.
  void write_piece(std::size_t piece, Writer& out) const;
  /// Adds a piece's keys, and starts the ledger. Throws FormatError.
  /// Release 0.3.0 stored series ids of 32 bits.
  void read_piece(Reader& in, bool has_short_ids = false);

 private:
  /// The hashes that share their highest bits, in order. A bucket is short, so a change moves little.
  struct Bucket {
    std::vector<std::uint64_t> hashes;
    std::vector<SeriesId> series;

    /// Where the hash is, or would go.
    [[nodiscard]] std::size_t place_of(std::uint64_t hash) const;
    [[nodiscard]] bool has_at(std::size_t place, std::uint64_t hash) const;
  };

  void assign(std::uint64_t hash, SeriesId series);

  std::vector<std::shared_ptr<const Bucket>> buckets_;
};

void write_ledger_changes(Writer& out, const std::vector<LedgerChange>& changes);
void write_claims(Writer& out, const std::vector<KeyClaim>& claims);
/// These throw FormatError.
std::vector<KeyClaim> read_claims(Reader& in);
std::vector<std::uint64_t> read_hashes(Reader& in);  ///< A count, and that many.
std::vector<LedgerChange> read_ledger_changes(Reader& in);

}  // namespace kestrel::loads
