// The sending side: shipped cores on three stations, around a model of the log and of takeover.
#pragma once

#include "format/wire/last_second.h"
#include "lab/simulate/simulated_server.h"
#include "lab/simulate/tap.h"
#include "lab/simulate/truth.h"

namespace kestrel::lab::simulate {

class Exchange {
 public:
  /// Asked once for each version. A batch that the air has no room for is refused whole.
  using Publishers = std::function<Batch(const Chronicle&)>;

  Exchange(Dice dice, broadcast::AirSettings settings, const Schema& schema, const std::vector<Row>& rows,
           Publishers publishers);

  /// Gives what goes on air at `now`. Throws Violation if that passes the rate, or a report is overdue.
  std::vector<Bytes> step(Time now);

  /// Those of the server that last took over.
  Troubles& senders_troubles() { return servers_[sender_]->troubles; }
  /// Stops the sender between taking its next datagrams and sending them.
  void pause_sender_midway(Duration length) { midway_pause_ = length; }
  /// Replaces the sender, or a standby, with one that starts from a checkpoint.
  void restart(bool sender, Time back_at);
  /// Starts a new lineage from a checkpoint.
  void restore(Time back_at);
  void extend_schema(Schema schema) { next_schema_ = std::move(schema); }
  void rotate_key();
  void change_rate(std::uint64_t bits_per_second, Time now);
  /// Smaller packets make the sender start other streams of reports.
  void change_packet_bytes(std::size_t bytes);
  /// A signed block with a frame of an unknown kind, a model in a later coding, and a page that needs it.
  std::vector<Bytes> frames_of_a_later_release();

  [[nodiscard]] const Truth& truth() const { return truth_; }
  [[nodiscard]] const Chronicle& chronicle() const { return truth_.rbegin()->second; }
  [[nodiscard]] Lineage lineage() const { return truth_.rbegin()->first; }
  [[nodiscard]] const Tap& tap() const { return tap_; }
  [[nodiscard]] std::uint64_t takeovers() const { return takeovers_.size(); }

 private:
  std::unique_ptr<SimulatedServer> start_station(Time at);
  void follow_log(std::size_t index, Time now);
  void take_over(std::size_t index, Time now);
  void commit(SimulatedServer& server, Time now);
  void transmit(SimulatedServer& server, Time now, std::vector<Bytes>& air);
  void listen(const std::vector<Bytes>& air, Time now);
  void check_rate(const std::vector<Bytes>& air, Time now);

  Dice dice_;
  broadcast::AirSettings settings_;
  Publishers publishers_;
  Truth truth_;
  wire::SigningKey key_;
  std::optional<Schema> next_schema_;

  std::map<Version, sequencer::Entry> log_;
  std::deque<store::Store> checkpoints_;  ///< The last two.
  Epoch epoch_ = 0;
  Epoch stray_epoch_ = 1'000'000;
  Time last_sign_of_life_ = -1s;
  Time next_commit_{};
  Time last_hearing_{};
  bool packets_went_missing_ = false;
  std::vector<Time> takeovers_;

  std::array<std::unique_ptr<SimulatedServer>, 3> servers_;
  std::size_t sender_ = 0;
  Duration midway_pause_{};
  std::multimap<Time, Bytes> held_;

  Tap tap_;
  Version heard_ = 0;
  wire::LastSecond last_second_;
  std::uint64_t former_rate_ = 0;
  Time former_rate_until_{};
};

}  // namespace kestrel::lab::simulate
