// How many of a server's batches got a temporary refusal in the last 5 to 10 s, and why.
#pragma once

#include "server/publishers/receipt.h"

namespace kestrel::ingest {

class RecentReceipts {
 public:
  struct Tally {
    std::uint64_t batches = 0;
    std::uint64_t refused = 0;
    std::string reason;  ///< Of the latest refusal.
  };

  void add(const publishers::Receipt& receipt) {
    for (Tally* tally : {&longer_, &shorter_}) {
      ++tally->batches;
      if (receipt.status != publishers::Receipt::Status::kTryAgain) continue;
      ++tally->refused;
      tally->reason = receipt.reason;
    }
  }

  void advance(Instant now) {
    if (now - turned_ < std::chrono::seconds(5)) return;
    longer_ = std::exchange(shorter_, {});
    turned_ = now;
  }

  [[nodiscard]] const Tally& tally() const { return longer_; }

 private:
  Tally longer_;
  Tally shorter_;
  Instant turned_;
};

}  // namespace kestrel::ingest
