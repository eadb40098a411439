// The sending side, from publishers to the air: shipped servers, with a record of what they have committed.
#pragma once

#include "format/wire/last_second.h"
#include "lab/simulate/delivery.h"
#include "lab/simulate/publishing.h"
#include "lab/simulate/real_cycles.h"
#include "lab/simulate/tap.h"
#include "lab/simulate/truth.h"
#include "server/sequencer/committed_state.h"

namespace kestrel::lab::simulate {

class Exchange {
 public:
  /// Asked for a batch once in each report interval. One without commands is not sent.
  using Publishers = std::function<Batch(const Chronicle&)>;

  Exchange(Dice dice, broadcast::AirSettings settings, const Schema& schema, const std::vector<Row>& rows,
           Publishers publishers, const ClusterSettings& cluster = {}, std::size_t connections = 1);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange();

  /// Gives what goes on air at `now`. Throws Violation if that passes the rate, a report is overdue, or a
  /// publisher is told anything false.
  std::vector<Bytes> step(Time now);
  /// Throws Violation unless every server is ready, and holds exactly what was committed.
  void check_stores();

  ServerCluster& cluster() { return cluster_; }
  Publishing& publishing() { return publishing_; }
  /// Those of the server that last took over.
  Troubles& senders_troubles() { return cluster_.machines[cluster_.broadcaster()]; }
  void pause_sender_midway(Duration length) { cluster_.pause_sender_midway(length); }
  /// Starts a new lineage from a checkpoint.
  void restore(Time back_at);
  /// Every server's disk at one moment, with what was true then.
  struct Disks {
    ServerCluster::Copy servers;
    Chronicle chronicle;
    checkpoint::Checkpoint state;
    std::map<Version, Epoch> epochs;
  };
  [[nodiscard]] Disks copy_disks();
  /// Starts all the servers as a new generation of the same site.
  void restart_all(Time back_at);
  /// The same with every disk put back. Numbered batches would meet the receipts of the copy, so it is for a
  /// feed of one connection.
  void restart_all_from(Disks disks, Time back_at);
  void extend_schema(Schema schema) { next_schema_ = std::move(schema); }
  void rotate_key();
  void change_rate(std::uint64_t bits_per_second);
  /// Smaller packets make the sender start other streams of reports.
  void change_packet_bytes(std::size_t bytes);
  /// A signed block with a frame of an unknown kind, a model in a later coding, and a page that needs it.
  std::vector<Bytes> frames_of_a_later_release();

  [[nodiscard]] const Truth& truth() const { return truth_; }
  [[nodiscard]] const Chronicle& chronicle() const { return truth_.rbegin()->second; }
  [[nodiscard]] Lineage lineage() const { return truth_.rbegin()->first; }
  [[nodiscard]] const Tap& tap(ChannelIndex channel = kRestChannel) const { return listeners_[channel].tap; }
  [[nodiscard]] const RealCycles& cycles() const { return cycles_; }
  /// The first epoch of each lineage counts too.
  [[nodiscard]] std::uint64_t takeovers() const { return takeovers_; }
  /// Every report up to this one has been on the air of every channel, or is too old for a replay.
  [[nodiscard]] Version aired() const;
  /// The epoch of the entry with that report.
  [[nodiscard]] Epoch epoch_of(Version version) const;

  std::function<void(const sequencer::Entry&)> on_entry;  ///< Is shown each as it commits.

 private:
  struct Allowance {
    std::uint64_t bits_per_second = 0;
    std::size_t packet_bytes = 0;
  };

  /// What one channel has aired.
  struct Listener {
    explicit Listener(ChannelIndex channel) : tap(0, {}, channel), delivery(1, 0, channel) {}

    Tap tap;
    Delivery delivery;
  };

  [[nodiscard]] ChannelSet channels() const { return chronicle().schema().channels.all(); }
  /// Those channels have no report to air up to `base`.
  void await_reports(ChannelSet channels, Version base);
  /// Tells the chronicle the id of each record that has come to its channel since the version before.
  void place_arrivals();
  [[nodiscard]] std::optional<std::string> lacking(Version version, std::span<const std::string> keys) const;
  /// What the air may carry. Just after a change, the former settings still count.
  [[nodiscard]] Allowance allowed() const;
  void begin_generation(Disks disks, Time back_at);
  void committed(ByteView bytes);
  void offer_schema();
  void change_air(const broadcast::AirSettings& settings);
  void listen(const std::vector<Bytes>& air);
  void check_deadline(Duration length);
  void check_rate(const std::vector<Bytes>& air);

  Dice dice_;
  broadcast::AirSettings settings_;
  Publishers publishers_;
  Truth truth_;
  std::optional<sequencer::CommittedState> state_;  ///< It only tells the chronicle of records' ids.
  checkpoint::Checkpoint backup_;
  ServerCluster cluster_;
  Publishing publishing_;
  Time now_{};
  Time next_batch_{};
  std::optional<Schema> next_schema_;
  Time next_offer_{};
  Epoch stray_epoch_ = 1'000'000;
  std::uint64_t takeovers_ = 0;
  std::map<Version, Epoch> epochs_;  ///< By the first version of each.

  std::deque<Listener> listeners_;  ///< By channel.
  RealCycles cycles_;
  Duration calm_for_{};  ///< Since the last fault that excuses a late report.
  wire::LastSecond last_second_;
  Allowance former_settings_;
  Time former_until_{};
};

}  // namespace kestrel::lab::simulate
