// Publishers' connections, and the check of every reply against the log and the air.
#pragma once

#include <set>

#include "lab/simulate/server_cluster.h"

namespace kestrel::lab::simulate {

/// Each try of a batch ends with a mark of its own, a command that changes nothing, so that the log's
/// receipts are traced to it without trusting any server. The checks throw Violation.
class Publishing {
 public:
  /// Names what is still to air before a batch of that version with those keys may be acknowledged, if
  /// anything is.
  using Lacking = std::function<std::optional<std::string>(Version, std::span<const std::string>)>;

  /// Every other connection numbers its batches, starting with the second.
  Publishing(Dice dice, ServerCluster& cluster, std::size_t connections, Lacking lacking);

  /// Every batch is from the publisher of this one from now on.
  void log_in(Batch identity) { identity_ = std::move(identity); }
  /// Sends it on any connection.
  void publish(Batch batch, Time now);
  void publish_on(std::size_t index, Batch batch, Time now);
  /// Each connection that numbers its batches goes back, and sends acknowledged numbers again.
  void rewind();
  /// Notes connections that a dead server has dropped, and replies that are overdue.
  void step(Time now, Duration length);
  void forwarded(const sequencer::ForwardRequest& request);
  /// Gives the commands that an entry of the log commits, in order.
  Batch committed(const sequencer::Entry& entry);
  /// After a restore, publishers start again under their old runs until those are refused. Otherwise they
  /// open new ones.
  void begin_lineage(bool restored);

  /// From now on each connection stays with a server of its own.
  void insist();
  /// A connection that has had no new batch acknowledged since insist(), and its last refusal.
  [[nodiscard]] std::optional<std::string> unacknowledged() const;
  /// The newest version for which any batch has been acknowledged.
  [[nodiscard]] Version acknowledged() const { return acknowledged_; }
  [[nodiscard]] const Tally& tally() const { return tally_; }

 private:
  using Mark = std::uint64_t;
  using Place = std::pair<Version, std::uint32_t>;
  struct Connection {
    bool numbered = false;
    std::size_t server = 0;
    std::uint64_t stream = 0;  ///< It changes whenever the publisher starts afresh after a refusal.
    std::string run;           ///< Its batches are plain until it has one.
    std::optional<Mark> opening;
    std::uint64_t next = 1;
    std::uint64_t acknowledged = 0;
    Mark newest_acknowledged = 0;
    std::string refusal;
  };
  struct Try {
    std::size_t connection = 0;
    std::size_t server = 0;
    std::uint64_t stream = 0;
    std::optional<std::pair<std::string, std::uint64_t>> sequence;
    CommandList commands;  ///< Until it has committed, or certainly never will.
    std::optional<Place> place;
    bool refused = false;
    Duration waited{};              ///< While its server ran.
    std::vector<std::string> keys;  ///< Once it has committed.
  };

  Mark send(std::size_t index, Batch batch, Time now);
  void take_run(Mark mark, const std::string& run);
  void answered(Mark mark, const publishers::Receipt& receipt);
  void check_acknowledgement(Mark mark, const publishers::Receipt& receipt);
  void start_afresh(const Try& failed, const std::string& reason);

  Dice dice_;
  ServerCluster& cluster_;
  Lacking lacking_;
  Batch identity_;
  std::vector<Connection> connections_;
  std::uint64_t streams_ = 0;
  Mark marks_ = 0;
  std::optional<Mark> insisted_at_;
  std::map<Mark, Try> tries_;
  std::set<Mark> unanswered_;
  std::map<std::pair<sequencer::OriginId, sequencer::Ticket>, Mark> tickets_;
  std::set<std::string> issued_;                      ///< Every run, in any lineage.
  std::map<std::string, std::uint64_t> last_of_run_;  ///< Those of this lineage, and what has committed.
  std::map<Place, Mark> places_;
  std::map<std::uint64_t, Mark> last_of_stream_;
  Version acknowledged_ = 0;
  std::vector<std::pair<Mark, publishers::Receipt>> replies_;
  Tally tally_;
};

}  // namespace kestrel::lab::simulate
