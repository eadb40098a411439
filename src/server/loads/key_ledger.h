// Which sources list each key, so that a roll drops only its own.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "server/loads/membership.h"

namespace kestrel::loads {

/// The ledger knows a key by these 64 bits.
std::uint64_t key_hash(std::string_view key);

/// Gives some keys these listers. There may be none.
struct LedgerChange {
  Listers listers;
  std::vector<std::uint64_t> key_hashes;

  bool operator==(const LedgerChange&) const = default;
};

/// Knows the series that list each key. It is part of the committed state, and never airs. A copy is cheap,
/// since it shares what neither has changed.
class KeyLedger {
 public:
  /// It is written in this many pieces, so that no reply to a loader is very long.
  static constexpr std::size_t kPieces = 16;

  /// It takes no room until its first change.
  [[nodiscard]] bool started() const { return buckets_ != nullptr; }
  /// Valid until the ledger changes.
  [[nodiscard]] std::span<const SeriesId> listers_of(std::uint64_t hash) const;
  /// Whether the key's listers are those of a dropped key. It is quick enough to ask for every write.
  [[nodiscard]] bool has_dropped(std::string_view key) const;
  /// Visits each key's listers.
  void for_each(const std::function<void(std::span<const SeriesId>)>& visit) const;
  /// The number of keys in each series that has any.
  [[nodiscard]] std::map<SeriesId, std::size_t> sizes() const;

  void apply(const LedgerChange& change);
  /// The same, but beyond about `most` entries it forgets those with the lowest ids, and gives their hashes.
  std::vector<std::uint64_t> apply_within(const LedgerChange& change, std::size_t most);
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
    std::vector<std::uint64_t> dropped;  ///< Those of dropped keys again, in order.

    /// Where the hash starts and ends, or would go.
    [[nodiscard]] std::pair<std::ptrdiff_t, std::ptrdiff_t> places_of(std::uint64_t hash) const;
  };

  void start();
  void assign(std::uint64_t hash, std::span<const SeriesId> listers);

  using Buckets = std::vector<std::shared_ptr<const Bucket>>;
  std::shared_ptr<const Buckets> buckets_;
  std::size_t dropped_ = 0;  ///< How many keys are.
};

void write_ledger_changes(Writer& out, const std::vector<LedgerChange>& changes);
/// These throw FormatError.
std::vector<std::uint64_t> read_hashes(Reader& in);  ///< A count, and that many.
/// Without `has_sets`, each change has one series, which may be none.
std::vector<LedgerChange> read_ledger_changes(Reader& in, bool has_sets);

}  // namespace kestrel::loads
