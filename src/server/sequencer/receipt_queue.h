// The receipts of one run, oldest first.
#pragma once

#include "base/record/batch.h"
#include "base/record/bytes.h"
#include "base/record/unshare.h"

namespace kestrel::sequencer {

struct KeptReceipt {
  Bytes bytes;
  std::uint64_t place = 0;  ///< Among all the receipts ever remembered.
  BatchDigest digest = 0;
};

/// A copy is cheap, since it shares the receipts in chunks. Another thread may read that copy.
class ReceiptQueue {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] const KeptReceipt& operator[](std::size_t index) const {
    return (*chunks_[(dropped_ + index) / kReceiptsInChunk])[(dropped_ + index) % kReceiptsInChunk];
  }

  void push_back(KeptReceipt receipt) {
    if (dropped_ + size_++ == chunks_.size() * kReceiptsInChunk) chunks_.push_back(std::make_shared<Chunk>());
    unshare(chunks_.back()).push_back(std::move(receipt));
  }
  void pop_front() {
    unshare(chunks_.front())[dropped_] = KeptReceipt();
    --size_;
    if (++dropped_ < kReceiptsInChunk) return;
    chunks_.erase(chunks_.begin());
    dropped_ = 0;
  }

 private:
  static constexpr std::size_t kReceiptsInChunk = 64;
  using Chunk = std::vector<KeptReceipt>;

  std::vector<std::shared_ptr<Chunk>> chunks_;
  std::size_t dropped_ = 0;  ///< From the first chunk.
  std::size_t size_ = 0;
};

}  // namespace kestrel::sequencer
