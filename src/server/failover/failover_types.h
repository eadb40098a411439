// What goes into the failover core, and what comes out.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/failover/link_health.h"
#include "server/failover/reach.h"
#include "server/failover/survey.h"

namespace kestrel::failover {

struct Settings {
  std::vector<std::string> servers;  ///< In the same order on every server.
  std::string self;
  Duration link_delay{};
  Duration checkpoint_interval{};
};

/// The checkpoint that a server follows the log from.
struct Base {
  Version version = 0;  ///< Its report and earlier ones cannot be replayed.
  bool starts_lineage = false;
};

/// What a server last said of itself.
struct ServerView {
  std::string name;
  Duration age{};             ///< Of that heartbeat.
  bool ready = false;         ///< Caught up, and willing to broadcast.
  bool broadcasting = false;  ///< It believes so, and its member of the log is running.
  bool disk_full = false;
  Reach reach;
  Duration commit_time{};      ///< Of a small write through its member, lately.
  Duration commit_time_age{};  ///< Since the last such write began, as of that heartbeat.
  ByChannel<Version> newest_heard{};
  Duration monitor_lag{};  ///< As of that heartbeat.
  bool at_another_site = false;
  Survey survey;
  Duration apply_time{};       ///< Of an entry, lately.
  Duration longest_gap{};      ///< Between two of its heartbeats, lately.
  bool answers_knock = false;  ///< It has fallen silent, but its process is still there.

  [[nodiscard]] bool may_take_over() const { return ready && survey.has_uplink; }
};

struct Observation {
  ServerView self;
  std::vector<ServerView> peers;  ///< Those that are in touch.
  sequencer::Watermarks watermarks;
  bool log_has_news = false;  ///< The log may have delivered more than the core has been told.
  bool leaving = false;
  bool peer_catches_up = false;
  std::optional<std::string> asked_successor;  ///< By the operator. Empty text leaves the choice open.
  double quota_used = 0;
  Duration report_interval{};
  bool slow_disk = false;       ///< By the syncs of this server's member.
  Duration slowest_interval{};  ///< Between the reports of any one channel.
  Version checkpointed = 0;     ///< Enough servers and sites could go on without the log up to here.
  std::string unsaved;          ///< If not empty, whom the latest versions have long been waiting for.
  Duration sender_lag{};        ///< Since the maker of packets last finished a turn.
  ChannelSet wanting_replay;    ///< A destination has lost reports of these, and would now get them.
  ChannelSet replaying;         ///< It is being sent those, which are no news to the monitors.
};

/// An entry that has been applied.
struct AppliedEntry {
  Epoch epoch = 0;
  std::string broadcaster;
  std::string successor;
  std::size_t bytes = 0;
  std::vector<LinkHealth::Report> reports;  ///< By channel.
};

/// Move the log from this epoch to the next, if this is its last version. Answer with claim_ended().
struct Claim {
  Epoch epoch = 0;
  Version version = 0;
};

/// Append the next entry. Answer with append_ended(), and if it committed, apply it.
struct Append {
  std::string successor;  ///< If not empty, the entry names it. Stop sending before the append.
  std::string refusal;    ///< If not empty, why the entry must commit no batch.
  ByChannel<std::string> channel_refusals;  ///< The same for the batches that touch one channel.
};

/// To be carried out in this order.
struct Effects {
  std::string warning;
  bool stand_down = false;                       ///< Stop sending, and take no more batches.
  std::optional<Epoch> lead;                     ///< Take batches for this epoch.
  std::optional<sequencer::Watermarks> give_up;  ///< Merge this into what has been heard.
  ByChannel<std::optional<Version>> send_after;  ///< Send, starting with the report after this one.
  std::optional<Version> trim;
  std::optional<Claim> claim;
  std::optional<Append> append;
};

}  // namespace kestrel::failover
