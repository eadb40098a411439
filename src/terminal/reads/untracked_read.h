// A read of keys whose pages are all cached, at the newest version or at a snapshot's. It has the cache track
// nothing.
#pragma once

#include "terminal/reads/copied_records.h"
#include "terminal/reads/read.h"

namespace kestrel::core {

/// It gives up as soon as it lacks a page, and a read that tracks its records must then take its place.
class UntrackedRead final : public Read {
 public:
  /// The query is for keys.
  explicit UntrackedRead(Query asked);

  /// From now on it reads at this version, and not at the newest.
  void pin_to(Version version) { pinned_ = version; }
  [[nodiscard]] bool gave_up() const { return gave_up_; }

  bool work(LocalCache& cache) override;
  void detach(LocalCache* cache) override;
  [[nodiscard]] bool in_hand(LocalCache& cache) override;
  [[nodiscard]] Shortfall shortfall() const override;
  void write_records(const Layout& layout, AnswerRoom& room, CoreAnswer& answer) const override;
  [[nodiscard]] std::vector<std::optional<RecordId>> ids() const override;
  [[nodiscard]] std::size_t tracked() const override { return 0; }
  [[nodiscard]] std::size_t memory_bytes() const override;

 private:
  [[nodiscard]] BySection<Version> wanted_versions(const LocalCache& cache) const;
  /// Takes one batch of the keys from the pages, or gives up.
  void take(const LocalCache& cache, std::size_t batch);

  std::optional<Version> pinned_;
  std::vector<std::uint32_t> order_;    ///< The places of the keys in the query, in key order.
  std::vector<std::string_view> keys_;  ///< In that order.
  std::vector<std::optional<CopiedRecords>> batches_;
  bool gave_up_ = false;
};

}  // namespace kestrel::core
