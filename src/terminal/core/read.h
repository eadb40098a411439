// One open query: the records that it holds in the local cache, and its answer once they are all in hand.
#pragma once

#include "terminal/core/local_cache.h"
#include "terminal/core/pinned_rows.h"
#include "terminal/core/terminal_types.h"

namespace kestrel::core {

class Read {
 public:
  explicit Read(Query query) : query_(std::move(query)) {}

  [[nodiscard]] const Query& query() const { return query_; }
  /// Why it can never be answered, if so.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }
  void refuse(LocalCache& cache, std::string reason);

  /// Takes hold of its records, or adjusts to a new schema or to a scan's keys having changed.
  void attach(LocalCache& cache);
  void detach(LocalCache& cache);
  /// For when the local cache has been replaced.
  void forget_cache();

  /// Takes the next few records from the kept pages, until it has tried for all.
  void decode_slice(LocalCache& cache);
  [[nodiscard]] bool decoding() const { return !undecoded_.empty(); }

  /// Whether every record is in hand at the local cache's version.
  [[nodiscard]] bool in_hand(LocalCache& cache);
  /// Whether it has come to be in hand since the last call.
  bool newly_in_hand(LocalCache& cache);
  void pin_to(Version mark) { pinned_.emplace(mark, entries_); }
  [[nodiscard]] std::optional<PinnedRows>& pinned() { return pinned_; }
  void capture(LocalCache& cache);

  [[nodiscard]] Pending progress(const LocalCache& cache, const wire::BeaconFrame& beacon) const;
  /// Fills in the schema, the fields, the keys and the records.
  void write_records(const LocalCache& cache, CoreAnswer& answer) const;

  /// The pages of keys that a scan has read, and the key whose page it needs next.
  [[nodiscard]] const std::set<PageNumber>& scanned_pages() const { return scanned_pages_; }
  [[nodiscard]] const std::optional<std::string>& scan_needs() const { return scan_needs_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  void choose_fields(const LocalCache& cache);
  void hold(LocalCache& cache, const std::vector<std::string>& keys);
  void rescan(LocalCache& cache);

  Query query_;
  std::string refusal_;
  std::shared_ptr<const Schema> schema_;
  std::vector<FieldIndex> fields_;
  GroupSet groups_ = 0;
  std::vector<LocalCache::Entry*> entries_;
  std::vector<LocalCache::Entry*>
      undecoded_;            ///< Those that the kept pages have not been asked for, last key first.
  std::size_t lacking_ = 0;  ///< The place of the last entry that was found lacking.
  bool awaited_ = true;
  std::uint64_t in_hand_at_ = 0;   ///< The tracked records' generation.
  std::uint64_t captured_at_ = 0;  ///< Likewise.
  std::optional<PinnedRows> pinned_;
  std::set<PageNumber> scanned_pages_;
  std::optional<std::string> scan_needs_;
  std::optional<Version> scanned_at_;
  bool more_ = false;  ///< The scan found keys past its limit.
};

}  // namespace kestrel::core
