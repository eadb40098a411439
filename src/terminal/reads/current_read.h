// A read at the newest version: the cache tracks its records, and it is answered once they are all in hand.
#pragma once

#include "terminal/reads/read.h"

namespace kestrel::core {

class CurrentRead final : public Read {
 public:
  using Read::Read;

  bool work(LocalCache& cache) override;
  void detach(LocalCache* cache) override;
  [[nodiscard]] bool in_hand(LocalCache& cache) override;
  [[nodiscard]] Shortfall shortfall() const override;
  void write_records(const Layout& layout, CoreAnswer& answer) const override;
  [[nodiscard]] std::size_t tracked() const override { return entries_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const override;

 private:
  using Entry = TrackedKeys::Entry;

  void hold(LocalCache& cache, std::vector<Entry*> entries);
  void rescan(LocalCache& cache);

  std::vector<Entry*> entries_;
  std::vector<Entry*> unfetched_;  ///< Those that the cached pages have not been asked for, in key order.
  std::size_t fetched_ = 0;
  std::size_t lacking_ = 0;       ///< The place of the last entry that was found lacking.
  std::uint64_t in_hand_at_ = 0;  ///< The tracked records' generation.
  std::optional<Version> scanned_at_;
  bool more_ = false;
};

}  // namespace kestrel::core
