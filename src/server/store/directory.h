// A store's live pages in key order.
#pragma once

#include "server/store/page.h"

namespace kestrel::store {

/// Holds the first 16 bytes of each lower bound side by side, so that a search stays in the processor's
/// cache. It looks at the pages themselves only to break ties, so each call takes the store's pages by
/// number.
class Directory {
 public:
  using Pages = std::span<const std::shared_ptr<Page>>;

  /// Drops the pages in `leaving`, which is sorted, and then places those in `arriving`.
  [[nodiscard]] Directory changed(Pages pages, std::span<const PageNumber> leaving,
                                  std::span<const PageNumber> arriving) const;

  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] PageNumber page_at(std::size_t position) const { return entries_[position].page; }
  /// That of the last page whose lower bound is `key` at most, or 0 if there is none.
  [[nodiscard]] std::size_t position_for(Pages pages, std::string_view key) const;
  /// Whether the page at a position begins where the one before it ends, and ends where the next begins.
  [[nodiscard]] bool meets_neighbours(Pages pages, std::size_t position) const;

 private:
  struct [[gnu::packed]] Entry {
    __uint128_t prefix = 0;
    PageNumber page = 0;
  };

  std::vector<Entry> entries_;
};

}  // namespace kestrel::store
