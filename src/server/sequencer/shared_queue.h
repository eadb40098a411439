// What a run keeps of each of its batches, oldest first.
#pragma once

#include <vector>

#include "base/record/unshare.h"

namespace kestrel::sequencer {

/// A copy is cheap, since it shares the items in chunks. Another thread may read that copy.
template <typename Item, std::size_t kItemsInChunk>
class SharedQueue {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] const Item& operator[](std::size_t index) const {
    return (*chunks_[(dropped_ + index) / kItemsInChunk])[(dropped_ + index) % kItemsInChunk];
  }

  void push_back(Item item) {
    if (dropped_ + size_++ == chunks_.size() * kItemsInChunk) chunks_.push_back(std::make_shared<Chunk>());
    unshare(chunks_.back()).push_back(std::move(item));
  }
  void pop_front() {
    unshare(chunks_.front())[dropped_] = Item();
    --size_;
    if (++dropped_ < kItemsInChunk) return;
    chunks_.erase(chunks_.begin());
    dropped_ = 0;
  }

 private:
  using Chunk = std::vector<Item>;

  std::vector<std::shared_ptr<Chunk>> chunks_;
  std::size_t dropped_ = 0;  ///< From the first chunk.
  std::size_t size_ = 0;
};

}  // namespace kestrel::sequencer
