// A loader's numbered batches, each of which applies once however often it is sent.
#pragma once

#include "tools/loader/feed_link.h"

namespace kestrel::loader {

inline constexpr std::size_t kBatchesInFlight = 16;

/// Sixteen hex digits that no other loader has.
std::string unique_tag();

/// One run. Once the feed has been restored, its batches get NoRun.
class BatchNumbers {
 public:
  /// Has the feed open the run, unless that has been done.
  void open(FeedLink& link);
  /// Wraps spelled commands as the next batch. The run must be open.
  std::string next_batch(std::string_view commands);
  /// Opens the run, and commits one spelled command as the next batch.
  void commit(FeedLink& link, std::string_view command);
  /// Commits an empty batch under the next number, unless another try with that number has committed. A
  /// server that was left without an answer may still hold such a try, and can then no longer commit it.
  void spend_next(FeedLink& link);

 private:
  std::string run_;
  std::uint64_t sequence_ = 0;
};

/// Reads all the replies to a batch of that many commands.
void read_batch_replies(ReplyReader& replies, std::size_t commands);

}  // namespace kestrel::loader
