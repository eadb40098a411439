// A loader's copy of the feed's key ledger, and its way to change the original.
#pragma once

#include <span>

#include "server/loads/key_ledger.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

/// The spelled commands that give these keys to a series.
std::vector<std::string> claims_of(SeriesId series, std::span<const std::string_view> keys);

/// A series is the successive files of one source.
class FeedLedger {
 public:
  /// The link must outlive it. In a dry run only the copy changes.
  FeedLedger(FeedLink& link, bool dry_run);

  [[nodiscard]] bool started() const { return copy_.started(); }
  [[nodiscard]] SeriesId series_of(std::string_view key) const;
  [[nodiscard]] std::map<SeriesId, std::size_t> sizes() const { return copy_.sizes(); }

  /// From now on the feed has a ledger, even if it has no key.
  void start();
  /// Commits listed keys to the series, if they are not in it yet.
  void enter(SeriesId series, std::vector<std::string_view> keys);

 private:
  void commit(SeriesId series, std::span<const std::string_view> keys);

  FeedLink& link_;
  bool dry_run_;
  loads::KeyLedger copy_;
};

}  // namespace kestrel::loader
