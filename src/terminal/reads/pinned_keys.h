// Finds where a pinned read's keys were at its version.
#pragma once

#include "terminal/reads/read.h"
#include "terminal/reads/rewind.h"

namespace kestrel::core {

/// It takes the tracked keys that have not moved since, and reads the pages of keys that are no later than
/// the version. Others are read as they are now, and rewound.
class PinnedKeys {
 public:
  struct Place {
    std::string key;
    std::optional<RecordId> id;
  };

  /// `query` reads these groups. A prefix gives `limit` keys at most.
  PinnedKeys(const Query& query, GroupSet groups, Version version, std::size_t limit);
  PinnedKeys(const PinnedKeys&) = delete;
  PinnedKeys& operator=(const PinnedKeys&) = delete;
  ~PinnedKeys() = default;

  /// Tries up to `count` more keys, and appends the numbers of the places that have become known. Returns
  /// whether more can be done at once.
  bool work(LocalCache& cache, std::size_t count, std::vector<std::size_t>& found);

  void detach(LocalCache& cache);

  /// As asked, or in order for a prefix.
  [[nodiscard]] const std::vector<Place>& places() const { return places_; }
  [[nodiscard]] bool done() const { return tried_ == order_.size() && late_.empty() && !unscanned_; }
  [[nodiscard]] bool more() const { return more_; }
  [[nodiscard]] const ScanNeeds& scan_needs() const { return scan_needs_; }
  [[nodiscard]] std::size_t tracked() const { return late_.size() + scanned_.size(); }
  /// The first version whose old keys it is waiting for, if it is.
  [[nodiscard]] std::optional<Version> awaited() const {
    return waiting_ ? std::optional(rewind_->awaited()) : std::nullopt;
  }
  [[nodiscard]] Route route() const { return route_; }

 private:
  /// A key whose page is later than the version, or is not cached.
  struct Late {
    std::size_t place = 0;
    /// Its record is collected meanwhile, since the key has probably not moved.
    TrackedKeys::Entry* entry = nullptr;
    std::optional<Version> found_at;
    std::optional<PageNumber> absent_from;  ///< The page whose range then held the key, if it was cached.
  };

  void try_pages(LocalCache& cache, std::size_t count, std::vector<std::size_t>& found);
  void rewind_late(LocalCache& cache, std::vector<std::size_t>& found);
  bool scan(LocalCache& cache, std::size_t count, std::vector<std::size_t>& found);
  /// False while that has to wait for old keys.
  bool rewind_scan(const LocalCache& cache);
  void follow(const LocalCache& cache);
  void hold_scanned(LocalCache& cache);
  void release_scanned(LocalCache& cache);
  void accept(KeyScan scan, std::vector<std::size_t>& found);

  GroupSet groups_;
  Version version_;
  std::size_t limit_;
  std::vector<Place> places_;
  std::vector<std::size_t> order_;  ///< Of the keys that were asked for.
  std::size_t tried_ = 0;
  std::vector<Late> late_;
  std::optional<KeyRewind> rewind_;
  bool waiting_ = false;
  Route route_ = Route::kHeld;

  std::optional<KeyRange> unscanned_;
  std::optional<std::pair<KeyScan, Version>> late_scan_;
  std::vector<TrackedKeys::Entry*> scanned_;  ///< Its records are collected while it waits for old keys.
  ScanNeeds scan_needs_;
  bool more_ = false;
};

}  // namespace kestrel::core
