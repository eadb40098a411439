// Keeps pages where their rows lie, as a terminal's cache does.
#pragma once

#include <algorithm>
#include <map>

#include "base/record/limits.h"
#include "format/repair/chunk_pool.h"

namespace kestrel::repair {

class TestCache {
 public:
  explicit TestCache(std::size_t cache_bytes) : chunks_(std::make_shared<ChunkPool>(cache_bytes)) {}

  [[nodiscard]] const std::shared_ptr<ChunkPool>& chunks() const { return chunks_; }
  /// Does nothing unless the bytes are of the frame on offer.
  void keep(PageNumber page, ByteView coded) {
    const std::optional<ChunkPool::Location> location = chunks_->claim_offered({}, coded);
    if (!location) return;
    drop(page);
    pages_[page] = {*location, Bytes(coded.begin(), coded.end())};
  }
  void drop(PageNumber page) {
    if (const auto old = pages_.extract(page))
      chunks_->release(old.mapped().location, old.mapped().bytes.size());
  }

  [[nodiscard]] std::size_t size() const { return pages_.size(); }
  [[nodiscard]] PageNumber oldest() const { return pages_.begin()->first; }
  /// Whether the chunks still have every page as it came.
  [[nodiscard]] bool is_intact() const {
    chunks_->check_invariants();
    return std::ranges::all_of(pages_, [this](const auto& page) {
      Bytes held;
      chunks_->each_part(page.second.location, page.second.bytes.size(),
                         [&](ChunkPool::Index index, std::size_t offset, std::size_t count) {
                           Writer(held).raw({chunks_->bytes(index) + offset, count});
                         });
      return held == page.second.bytes;
    });
  }

 private:
  struct Page {
    ChunkPool::Location location = 0;
    Bytes bytes;
  };

  std::shared_ptr<ChunkPool> chunks_;
  std::map<PageNumber, Page> pages_;
};

}  // namespace kestrel::repair
