// One connection's commands in flight, and their replies in order.
#pragma once

#include <atomic>
#include <deque>
#include <utility>

#include "server/resp/work.h"

namespace kestrel::resp {

/// Each command takes effect after those before it, yet many wait for the feed at once. Writes go down one
/// ordered stream, and reads go to the store together, once the writes before them are answered.
///
/// Alternating writes and reads would then take a version each. So a read may follow writes in the stream.
/// Its rows pass through the replicated log there, so each write allows only `kReadBytesPerWrite` of them.
class Pipeline {
 public:
  /// Reads the store as a whole, and gives the reply.
  using Survey = std::function<std::string(const store::ChannelStores&)>;

  /// `wake` is called from any thread when `advance` has something to do, even after the pipeline is gone.
  Pipeline(FeedService& feed, std::function<void()> wake, ClosedTest closed);
  ~Pipeline() { hurry(); }
  Pipeline(const Pipeline&) = delete;
  Pipeline& operator=(const Pipeline&) = delete;

  void add(Work work, Survey survey = nullptr);
  /// Starts what it can, and says whether a further write of that publisher would start at once.
  bool is_clear_for(const std::string& publisher);
  void add_reply(std::string_view spelled);

  /// Shows `check` each write that the feed does not have yet. If it throws CodedError, that is the reply.
  void review_unsent(const std::function<void(Work&)>& check);

  /// The publisher may be gone, so the writes that the feed has must not linger.
  void hurry();

  /// Collects the replies that are ready, and sends on what may start. Collecting stops at `most_output`
  /// bytes.
  void advance(std::size_t most_output);
  std::string take_output() { return std::exchange(output_, {}); }

  [[nodiscard]] bool idle() const { return entries_.empty(); }
  [[nodiscard]] bool has_answered_write() const { return has_answered_write_; }
  /// When the oldest unanswered command reached this machine, if it is a write.
  [[nodiscard]] std::optional<Instant> write_waiting_since() const;
  /// A write's outcome is unknown, so no reply can follow the output so far.
  [[nodiscard]] bool broken() const { return broken_; }
  [[nodiscard]] std::size_t waiting_bytes() const { return waiting_bytes_; }
  /// The same, with more for the writes that may take longer than their size suggests.
  [[nodiscard]] std::size_t waiting_load() const { return waiting_bytes_ + extra_load_; }
  [[nodiscard]] std::size_t output_bytes() const { return output_.size(); }

 private:
  struct Wakeup;
  struct Entry;

  void collect(std::size_t most_output);
  /// Gives the work a schema that names every field of the rows that it has read. False if there is none.
  bool fit_schema(Entry& entry) const;
  void start_next();
  /// Whether the work may go into the stream. A write adds to the allowance for reads, and a read spends it.
  bool admit_to_stream(const Work& work);
  void submit(const std::shared_ptr<Entry>& entry);
  void read_store();

  FeedService& feed_;
  ClosedTest closed_;
  std::unique_ptr<PublishStream> stream_;
  std::shared_ptr<Wakeup> wakeup_;
  std::deque<std::shared_ptr<Entry>> entries_;
  std::size_t started_ = 0;     ///< How many of the entries are with the feed.
  bool reading_store_ = false;  ///< Those are reads of the store, rather than batches in the stream.
  std::string publisher_;       ///< Of the batches in the stream.
  bool broken_ = false;
  bool has_answered_write_ = false;
  std::size_t waiting_bytes_ = 0;
  std::size_t extra_load_ = 0;
  std::size_t read_allowance_ = 0;
  std::optional<std::size_t> largest_result_;  ///< Of the reads so far, as a guess at the next.
  std::string output_;
};

}  // namespace kestrel::resp
