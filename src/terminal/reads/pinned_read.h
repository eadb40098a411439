// A read at a snapshot's version. Each item comes from the tracked records or a page that is no later, or
// else is rewound from a later one.
#pragma once

#include "terminal/reads/pinned_keys.h"

namespace kestrel::core {

/// What it has finished it keeps, through any gap.
class PinnedRead final : public Read {
 public:
  /// It stops decoding once its copies pass `most_bytes`, and must then be refused.
  PinnedRead(Query query, Version version, std::size_t most_bytes)
      : Read(std::move(query)), version_(version), most_bytes_(most_bytes) {}

  bool work(LocalCache& cache) override;
  void detach(LocalCache* cache) override;
  bool shorten(LocalCache& cache) override;
  [[nodiscard]] bool in_hand(LocalCache& /*cache*/) override { return complete(); }
  [[nodiscard]] std::optional<KeyCount> key_count() const override {
    if (!keys_ || !keys_->done()) return std::nullopt;
    return KeyCount{keys_->places().size(), keys_->more()};
  }
  [[nodiscard]] Shortfall shortfall() const override;
  void write_records(const Layout& layout, AnswerRoom& room, CoreAnswer& answer) const override;
  [[nodiscard]] std::size_t tracked() const override { return keys_ ? keys_->tracked() : 0; }
  [[nodiscard]] std::size_t memory_bytes() const override;
  /// What its finished items take. They are not charged to the cache.
  [[nodiscard]] std::size_t copied_bytes() const { return copied_bytes_; }

  [[nodiscard]] bool complete() const { return keys_ && keys_->done() && all_fetched() && late_.empty(); }
  /// Whether it has asked the cache for the items of all the keys that it has found.
  [[nodiscard]] bool all_fetched() const {
    return std::ranges::all_of(unfetched_, &std::vector<RecordId>::empty);
  }
  /// The first version whose old values it is waiting for, if it is.
  [[nodiscard]] std::optional<Version> awaited() const;
  /// If it only waits for its late items: how far it has followed each section's reports for them.
  [[nodiscard]] std::optional<BySection<Version>> followed() const;

 private:
  /// An item whose page is later than the version, or is not cached.
  struct Late {
    ItemRewind rewind;
    const TrackedItem* tracked = nullptr;  ///< Until it has been captured.
    bool is_counted = false;               ///< Among the copies, since it came from a cached page.
  };
  using LateItems = std::map<ItemPlace, Late>;

  void count(const ItemCopy& copy);
  /// Nothing once the read's copies are too large.
  std::optional<std::vector<ItemCopy>> copy_items(const PageLookup& lookup, std::span<const ItemPlace> places,
                                                  Version latest);
  /// False if its records turn out to be too large: for a piece of a scan, or else for any read.
  bool fetch(LocalCache& cache, Section section);
  void follow(const LocalCache& cache, Section section);
  void take_old_values(const LocalCache& cache, GroupIndex group);
  void capture(LocalCache& cache);
  /// Whether a rewind could not yet finish the read, and the reports that it needs will stay until the next.
  [[nodiscard]] bool may_rest(const LocalCache& cache) const;
  /// Takes the late items as far back as they can go for now.
  void rewind(LocalCache& cache);

  Version version_;
  std::size_t most_bytes_;
  std::size_t copied_bytes_ = 0;
  std::size_t text_bytes_ = 0;  ///< A part of those.
  std::optional<PinnedKeys> keys_;
  BySection<std::vector<RecordId>> unfetched_;  ///< While a gap is repaired, the other section may lag.
  std::vector<ItemCopy> items_;  ///< True at the version. They are put in order once all are here.
  bool sorted_ = true;
  LateItems late_;
  std::size_t undoing_bytes_ = 0;
  /// What the late items were last rewound by: the rings' heads, and the generations of the tracked records
  /// and the old values.
  std::array<std::uint64_t, 4> rewound_at_{};
  std::optional<Version> awaited_;
  Route route_ = Route::kHeld;
};

}  // namespace kestrel::core
