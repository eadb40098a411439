// A read at the newest version: the cache tracks its records, and it is answered once they are all in hand.
#pragma once

#include "terminal/reads/read.h"

namespace kestrel::core {

class CurrentRead final : public Read {
 public:
  using Read::Read;

  bool work(LocalCache& cache) override;
  void come_after(std::size_t keys) override;
  void detach(LocalCache* cache) override;
  [[nodiscard]] bool in_hand(LocalCache& cache) override;
  [[nodiscard]] std::optional<KeyCount> key_count() const override {
    if (!has_fields() || scan_needs().key) return std::nullopt;
    return KeyCount{entries_.size(), more_, past_};
  }
  [[nodiscard]] Shortfall shortfall() const override;
  void write_records(const Layout& layout, AnswerRoom& room, CoreAnswer& answer) const override;
  [[nodiscard]] std::vector<std::optional<RecordId>> ids() const override;
  [[nodiscard]] std::size_t tracked() const override { return entries_.size() + reserve_.size(); }
  [[nodiscard]] std::size_t record_bytes() const override;
  void add_needs(TrackedKeys::Needs& needs) const override;
  [[nodiscard]] std::size_t memory_bytes() const override;
  bool give_up_spare(const LocalCache& cache) override;
  bool halve_reserve() override;
  bool regain_reserve() override;
  bool shorten(LocalCache& cache) override;

 private:
  using Entry = TrackedKeys::Entry;

  /// Takes over keys that have been held for it, and releases those that it had.
  void hold(LocalCache& cache, std::vector<Entry*> entries, std::vector<Entry*> reserve = {});
  [[nodiscard]] std::size_t reserve_size(LocalCache& cache) const;
  void trim_reserve(LocalCache& cache, std::size_t size);
  void rescan(LocalCache& cache);
  /// Follows the listings in this range from now on, or in none.
  void subscribe(TrackedKeys& keys, std::optional<KeyRange> range);

  std::vector<Entry*> entries_;
  /// The keys just past a scan's limit. They move into the answer as earlier keys are removed, and a read
  /// that only then began to collect them might never have all its records at once.
  std::vector<Entry*> reserve_;
  std::size_t reserve_wanted_ = 0;       ///< As removals have shown.
  std::size_t most_reserve_ = SIZE_MAX;  ///< As far as the cache has been found to have room.
  std::size_t most_spare_ =
      SIZE_MAX;               ///< Of the reserve that a watch holds before any removal calls for one.
  std::size_t removed_ = 0;   ///< The keys that have left the answer since it was last in hand.
  bool was_in_hand_ = false;  ///< Since the last scan.
  std::optional<TrackedKeys::SubscriptionId> subscription_;
  std::vector<Entry*> unfetched_;  ///< Those that the cached pages have not been asked for, in key order.
  std::size_t fetched_ = 0;
  std::size_t lacking_ = 0;       ///< The place of the last entry that was found lacking.
  std::uint64_t in_hand_at_ = 0;  ///< The tracked records' generation.
  std::optional<Version> scanned_at_;
  std::uint64_t scanned_key_changes_ = 0;
  bool more_ = false;
  std::size_t earlier_ = 0;  ///< The keys of the earlier runs.
  std::optional<std::size_t> past_;
  std::optional<std::string> reserve_from_;  ///< The key whose page the reserve lacked.
};

}  // namespace kestrel::core
