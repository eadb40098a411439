#include "lab/simulate/publishing.h"

namespace kestrel::lab::simulate {
namespace {

using Status = publishers::Receipt::Status;

/// No simulated record has a key that starts with this.
constexpr char kMarkPrefix = '~';
/// No try has this mark.
constexpr std::uint64_t kPing = 0;
/// Then its publisher starts again, whatever it has in flight.
constexpr std::uint64_t kBatchesOfRun = 100;

}  // namespace

Publishing::Publishing(Dice dice, ServerCluster& cluster, std::size_t connections, Lacking lacking)
    : dice_(dice), cluster_(cluster), lacking_(std::move(lacking)) {
  for (std::size_t index = 0; index < connections; ++index)
    connections_.push_back({index % 2 == 1, index % cluster.servers.size(), ++streams_});
}

void Publishing::publish(Batch batch, Time now) {
  publish_on(dice_.below(connections_.size()), std::move(batch), now);
}

void Publishing::publish_on(std::size_t index, Batch batch, Time now) {
  Connection& connection = connections_[index];
  if (!cluster_.servers[connection.server] || !cluster_.machines[connection.server].runs(now)) {
    start_afresh({index, connection.server, connection.stream}, "the server does not answer");
    if (!cluster_.servers[connection.server] || !cluster_.machines[connection.server].runs(now)) return;
  }
  if (connection.next > kBatchesOfRun) connection.run.clear();
  if (!connection.run.empty()) {
    batch.sequence = {connection.run, connection.next++};
  } else if (connection.numbered && !connection.opening) {
    connection.opening = send(index, {.opens_run = true}, now);
  }
  send(index, std::move(batch), now);
}

Publishing::Mark Publishing::send(std::size_t index, Batch batch, Time now) {
  const Connection& connection = connections_[index];
  const Mark mark = ++marks_;
  tries_[mark] = {index, connection.server, connection.stream, batch.sequence, batch.commands};
  batch.commands.push_back({Command::Kind::kDelete, fmt::format("{}{}", kMarkPrefix, mark)});
  batch.publisher = identity_.publisher;
  batch.publisher_id = identity_.publisher_id;
  batch.credential = identity_.credential;
  batch.rights = identity_.rights;
  unanswered_.insert(mark);
  SimulatedServer& server = *cluster_.servers[connection.server];
  batch.received = batch.open_until = server.clock(now);
  // A dying process gives its receipts to nobody.
  const auto done = [this, mark, at = connection.server](publishers::Receipt receipt) {
    if (cluster_.servers[at]) replies_.emplace_back(mark, std::move(receipt));
  };
  server.parts().submit(connection.stream, std::move(batch), done, server.clock(now));
  return mark;
}

void Publishing::rewind() {
  for (Connection& connection : connections_) {
    if (connection.acknowledged > 0) connection.next = dice_.count(1, connection.acknowledged);
  }
}

void Publishing::step(Time now, Duration length) {
  for (const auto& [mark, receipt] : std::exchange(replies_, {})) answered(mark, receipt);
  std::erase_if(unanswered_, [&](Mark mark) {
    Try& attempt = tries_.at(mark);
    if (!cluster_.servers[attempt.server]) start_afresh(attempt, "the server has died");
    if (cluster_.machines[attempt.server].runs(now)) attempt.waited += length;
    require(attempt.waited <= kOnAirDeadline, "P1: batch {} has no reply after 10 s", mark);
    return !cluster_.servers[attempt.server];
  });
}

void Publishing::forwarded(const sequencer::ForwardRequest& request) {
  for (const sequencer::Submission& submission : request.submissions) {
    const Batch& batch = *submission.batch;
    tickets_[{submission.origin, submission.ticket}] =
        batch.alive ? kPing : std::stoull(std::string(batch.commands.back().key.substr(1)));
  }
}

Batch Publishing::committed(const sequencer::Entry& entry) {
  std::map<std::uint32_t, Mark> taken;
  for (const sequencer::Outcome& outcome : entry.outcomes) {
    const publishers::Receipt receipt = sequencer::decode_receipt(outcome.receipt);
    // A repeat gets the receipt of its first try, which comes before it.
    if (receipt.status == Status::kAcknowledged && receipt.version == entry.commit.version)
      taken.try_emplace(receipt.position, tickets_.at({outcome.origin, outcome.ticket}));
  }
  Batch all;
  for (const auto& [position, mark] : taken) {
    if (mark == kPing) continue;
    Try& attempt = tries_.at(mark);
    require(!attempt.place, "P1: batch {} has committed twice", mark);
    require(!attempt.refused, "P1: batch {} has committed after it was refused", mark);
    require(std::exchange(last_of_stream_[attempt.stream], mark) < mark,
            "batch {} has committed after a later one of its connection", mark);
    if (attempt.sequence) {
      const auto& [run, sequence] = *attempt.sequence;
      require(last_of_run_.contains(run), "P1: batch {} has committed in a run from before a restore", mark);
      const std::uint64_t last = last_of_run_.at(run)++;
      require(sequence == last + 1, "sequence {} has committed after {}", sequence, last);
    }
    for (const CommandView command : attempt.commands) attempt.keys.emplace_back(command.key);
    attempt.place = {entry.commit.version, position};
    places_[*attempt.place] = mark;
    for (const Command command : std::exchange(attempt.commands, {})) all.commands.push_back(command);
  }
  return all;
}

void Publishing::answered(Mark mark, const publishers::Receipt& receipt) {
  require(unanswered_.erase(mark) == 1, "batch {} is answered twice", mark);
  Try& attempt = tries_.at(mark);
  constexpr std::array kKinds{"acknowledged", "refused for now", "rejected", "of unknown outcome"};
  ++tally_[fmt::format("batches {}", kKinds.at(static_cast<std::size_t>(receipt.status)))];
  if (receipt.status == Status::kAcknowledged) return check_acknowledgement(mark, receipt);
  if (receipt.reason.ends_with("split it")) ++tally_["batches too large"];
  if (receipt.code == publishers::kNoRunCode) {
    const std::string& run = attempt.sequence.value().first;
    require(!last_of_run_.contains(run), "the feed has forgotten the live run of batch {}", mark);
    ++tally_["batches of lost runs refused"];
    if (connections_[attempt.connection].run == run) connections_[attempt.connection].run.clear();
  }
  start_afresh(attempt, receipt.reason);
  if (receipt.status == Status::kUnknown) return;
  require(!attempt.place, "P1: batch {} is refused, and had committed: {}", mark, receipt.reason);
  attempt.refused = true;
  attempt.commands = {};
}

void Publishing::check_acknowledgement(Mark mark, const publishers::Receipt& receipt) {
  Try& attempt = tries_.at(mark);
  const auto saved = places_.find({receipt.version, receipt.position});
  require(saved != places_.end(), "P1: batch {} is acknowledged at version {}, and is not saved", mark,
          receipt.version);
  const Try& first = tries_.at(saved->second);
  const bool repeats = attempt.sequence && first.sequence == attempt.sequence;
  require(saved->second == mark || repeats, "P1: batch {} has the receipt of batch {}", mark, saved->second);
  const std::optional<std::string> lacking = lacking_(receipt.version, first.keys);
  require(!lacking, "P1: batch {} is acknowledged at version {} before the air has had {}", mark,
          receipt.version, lacking.value_or(""));
  acknowledged_ = std::max(acknowledged_, receipt.version);
  Connection& connection = connections_[attempt.connection];
  if (!receipt.run.empty()) take_run(mark, receipt.run);
  if (attempt.sequence && attempt.sequence->first == connection.run)
    connection.acknowledged = std::max(connection.acknowledged, attempt.sequence->second);
  if (saved->second == mark && attempt.sequence.has_value() == connection.numbered)
    connection.newest_acknowledged = mark;
  if (saved->second != mark) ++tally_["repeats given their first receipt"];
  attempt.commands = {};
}

void Publishing::take_run(Mark mark, const std::string& run) {
  require(issued_.insert(run).second, "P1: the run {} has been issued twice", run);
  ++tally_["runs opened"];
  last_of_run_[run] = 0;
  Connection& connection = connections_[tries_.at(mark).connection];
  if (!connection.run.empty()) return;
  connection.opening.reset();
  connection.run = run;
  connection.next = 1;
  connection.acknowledged = 0;
}

void Publishing::start_afresh(const Try& failed, const std::string& reason) {
  Connection& connection = connections_[failed.connection];
  if (failed.stream != connection.stream) return;
  connection.refusal = reason;
  connection.opening.reset();
  connection.stream = ++streams_;
  connection.next = connection.acknowledged + 1;
  connection.server = (insisted_at_ ? failed.connection : dice_.bits()) % cluster_.servers.size();
}

void Publishing::begin_lineage(bool restored) {
  tries_.clear();
  unanswered_.clear();
  replies_.clear();
  tickets_.clear();
  places_.clear();
  last_of_run_.clear();
  acknowledged_ = 0;
  for (Connection& connection : connections_)
    connection = {connection.numbered, connection.server, ++streams_, restored ? connection.run : ""};
}

void Publishing::insist() {
  insisted_at_ = marks_;
  for (std::size_t index = 0; index < connections_.size(); ++index)
    start_afresh({index, 0, connections_[index].stream}, "");
}

std::optional<std::string> Publishing::unacknowledged() const {
  for (const Connection& connection : connections_) {
    if (connection.newest_acknowledged > insisted_at_) continue;
    return fmt::format("no {} batch is acknowledged through {}: {}",
                       connection.numbered ? "numbered" : "plain", server_name(connection.server),
                       connection.refusal);
  }
  return std::nullopt;
}

}  // namespace kestrel::lab::simulate
