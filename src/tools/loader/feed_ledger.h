// A loader's copy of the feed's key ledger, and its way to change the original.
#pragma once

#include <span>

#include "server/loads/key_ledger.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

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
  /// Commits listed keys to the series, in their order. The servers pass over a key that has meanwhile left
  /// the series which it has in this copy.
  void enter(SeriesId series, std::vector<std::string_view> keys);

 private:
  /// Takes as many keys as one batch should have, and gives its commands.
  std::vector<std::string> take_moves(SeriesId series, std::span<const std::string_view>& keys) const;

  FeedLink& link_;
  bool dry_run_;
  loads::KeyLedger copy_;
};

}  // namespace kestrel::loader
