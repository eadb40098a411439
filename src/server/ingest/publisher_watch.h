// Which publishers are past their silence deadline.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "base/record/write_scope.h"
#include "server/peers/heartbeat.h"
#include "server/resp/feed_service.h"
#include "server/sequencer/submission.h"
#include "server/settings/server_config.h"

namespace kestrel::ingest {

/// Safe to call from any thread.
class PublisherWatch {
 public:
  PublisherWatch(const std::vector<settings::PublisherConfig>& publishers, Instant now);

  /// Takes the deadlines afresh. One that is new counts from `now`.
  void reload(const std::vector<settings::PublisherConfig>& publishers, Instant now);

  /// Ignores a name that has no deadline.
  void heard_from(const std::string& name, Instant when);
  /// A write is a sign of life as it arrives, unless the last one here was refused for good. The
  /// publisher's values are then frozen, however much it sends. A refusal that it has long outlived is
  /// ignored.
  void offered_write(const std::string& name, Instant when);
  /// Takes in what became of a write. The first that commits after such a refusal counts as of `when`.
  void judged_write(const std::string& name, resp::Receipt::Status status, Instant when);
  /// Takes in a write that had committed before. Once such have come for a whole deadline with no new commit,
  /// they count as refused. A publisher that only resends after a takeover is done sooner.
  void repeated_write(const std::string& name, Instant when);
  [[nodiscard]] bool has_deadline(const std::string& name) const;
  /// Counts the commands of a batch that are not reads.
  void count_writes(const Batch& batch);
  /// Takes in whom another server has heard from. `feed_time` is this server's, if it knows it.
  void take(const peers::Heartbeat& heartbeat, std::optional<FeedTime> feed_time, Instant now);

  /// Takes in the publishers of forwarded batches, as of when their origin took them.
  void take(const sequencer::ForwardRequest& request, std::optional<FeedTime> feed_time, Instant now);

  /// Takes in the same from a log entry, which was made at `made`.
  void take(const std::map<std::string, Duration>& ages, Instant made);

  /// The same from an entry that is replayed before this server knows the feed's time.
  void take(const std::map<std::string, Duration>& ages, FeedTime stamp);

  /// Notes when the latest version was made, which dates the entries that were replayed. If that was before
  /// this server started, a publisher that nobody has heard has been silent from then.
  void last_version_at(Instant when, FeedTime stamp = {});

  /// By publisher, since this server started. A feed without credentials has none.
  [[nodiscard]] std::map<std::string, std::uint64_t> writes() const;
  /// For the other servers. It leaves out what they have said, since the delay of each hop would make a write
  /// seem more recent than it is.
  [[nodiscard]] std::map<std::string, Duration> ages(Instant now) const;
  /// For the log: those that any server has heard since the last call. A heartbeat may come too late to
  /// tell a successor of a write that has committed.
  std::map<std::string, Duration> news(Instant now);
  /// For the log too, since a server that has restarted knows nothing older: when the deadline began to run
  /// for each publisher that is not `silent`, which is sorted.
  [[nodiscard]] std::map<std::string, Duration> reminder(const std::vector<std::string>& silent,
                                                         Instant now) const;
  /// One that was silent at the last version stays so until it is heard from. The `removed` are silent too.
  /// `before` is sorted, like the result.
  [[nodiscard]] std::vector<std::string> silent(const std::vector<std::string>& before, Instant now,
                                                std::set<std::string> removed = {}) const;
  /// The rights of those among `names` that have a deadline and may not write everything.
  [[nodiscard]] WriteScopes scopes(const std::vector<std::string>& names, const Schema& schema) const;

 private:
  struct Watched {
    Duration deadline{};
    std::optional<Instant> heard;  ///< By any server.
    std::optional<Instant> heard_here;
    std::optional<FeedTime> replayed;  ///< Until it can be dated.
    std::optional<Instant> logged;     ///< What `heard` was at the last call of news().
    std::optional<Instant> added;      ///< If not at the start.
    std::optional<Instant> refused;    ///< When its last write was, if that was refused for good.
    std::optional<Instant> repeating;  ///< When the first repeat since its last commit here was.
    std::vector<std::string> key_prefixes;
    std::vector<std::string> fields;

    void hear_here(Instant when) {
      heard_here = std::max(heard_here, std::optional(when));
      heard = std::max(heard, std::optional(when));
    }
  };

  [[nodiscard]] Instant quiet_since(const Watched& watched) const {
    return watched.heard.value_or(watched.added.value_or(unheard_since_));
  }

  mutable std::mutex mutex_;
  std::map<std::string, Watched> watched_;
  std::map<std::string, std::uint64_t> writes_;
  Instant unheard_since_;  ///< For those that have not been heard.
};

}  // namespace kestrel::ingest
