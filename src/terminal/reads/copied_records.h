// Some keys' records, decoded from the cached pages into flat arrays and brought to a version in one pass
// over each ring. The cache knows nothing of them.
#pragma once

#include "terminal/cache/local_cache.h"
#include "terminal/reads/field_choice.h"

namespace kestrel::core {

/// Every call that takes the cache may throw FormatError.
class CopiedRecords {
 public:
  /// Gives nothing unless the cache has every page that is needed, from no later than its section's version.
  /// The rings must have those versions, of which the first section's is not the earlier. The keys are in
  /// order, and their characters must outlive it. There is a hint for each key, or for none.
  static std::optional<CopiedRecords> take(const LocalCache& cache, std::span<const std::string_view> keys,
                                           std::span<const KeyPlace> hints, GroupSet groups,
                                           BySection<Version> versions);

  /// Whether it is true at these versions.
  [[nodiscard]] bool is_at(BySection<Version> versions) const;
  /// Brings it to versions that the rings have reached. Returns false if it must be taken afresh for that,
  /// and it is then of no more use.
  bool move_to(const LocalCache& cache, BySection<Version> versions);

  /// Fills a row with one of the keys, and with the chosen fields of its record if it is listed.
  void write(const Layout& layout, const FieldChoice& choice, std::size_t key, RecordTable& table,
             std::size_t row) const;
  [[nodiscard]] std::optional<RecordId> id_of(std::size_t key) const { return places_[key].id; }
  /// About what it took at first.
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_ + places_.size() * sizeof(FoundKey); }

 private:
  CopiedRecords(std::span<const std::string_view> keys, GroupSet groups) : keys_(keys), groups_(groups) {}

  using KeySource = std::function<std::vector<FoundKey>(std::span<const std::string_view>)>;

  /// Asks a source for the keys whose places are not yet known. Returns whether all now are.
  bool settle_keys(const KeySource& source);
  bool find_keys(const LocalCache& cache, std::span<const KeyPlace> hints, Version version);
  /// Those of the listed keys, in order and once each.
  [[nodiscard]] std::vector<RecordId> ids() const;
  /// Takes the first group of those records that the plain index has, and leaves the others in `ids`.
  void copy_plain_items(const LocalCache& cache, std::vector<RecordId>& ids, Version version);
  /// Gives a section its items, still without values, unless a page is lacking.
  bool list_items(const PageCache& pages, Section section, std::span<const RecordId> ids, Version latest);
  /// Gives some listed items their values. Any number of threads may call it for different ones.
  std::unique_ptr<FoundItems> decode(const LocalCache& cache, GroupIndex group,
                                     std::span<const RecordId> ids);
  bool read_items(const LocalCache& cache, BySection<Version> versions);

  std::span<const std::string_view> keys_;
  GroupSet groups_;
  BySection<Version> versions_{};
  std::vector<FoundKey> places_;                      ///< For each key.
  BySection<std::vector<FlatItem>> items_;            ///< By id.
  std::vector<std::unique_ptr<FoundItems>> decoded_;  ///< Where their values lie.
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::core
