// A loader's numbered batches, each of which applies once however often it is sent.
#pragma once

#include "tools/loader/feed_link.h"

namespace kestrel::loader {

inline constexpr std::size_t kBatchesInFlight = 16;

/// Sixteen hex digits that no other loader has.
std::string unique_tag();

class BatchNumbers {
 public:
  /// Wraps spelled commands as the next batch.
  std::string next_batch(std::string_view commands);
  /// Commits one spelled command as the next batch.
  void commit(FeedLink& link, std::string_view command);
  /// Commits an empty batch under the next number, unless another try with that number has committed. A
  /// server that was left without an answer may still hold such a try, and can then no longer commit it.
  void spend_next(FeedLink& link);

 private:
  /// The servers know this loader by its start, and an earlier release's by "load-".
  std::string publisher_ = "loader-" + unique_tag();
  std::uint64_t sequence_ = 0;
};

/// Reads all the replies to a batch of that many commands, and gives the last, which is EXEC's.
Reply read_batch_replies(ReplyReader& replies, std::size_t commands);

}  // namespace kestrel::loader
