// Puts one terminal's weather between its sockets and the library, and records what that cost it.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "kestrel/packet_source.h"
#include "lab/bench/desk/lab_time.h"
#include "lab/bench/recording/event_log.h"
#include "lab/workload/weather.h"

namespace kestrel::lab::desk {

struct PacketCounts {
  std::atomic<std::uint64_t> packets = 0;
  std::atomic<std::uint64_t> dropped = 0;
  std::atomic<std::uint64_t> kernel_drops = 0;
};

class WeatherSource : public PacketSource {
 public:
  /// `log`, `counts` and `lab_time` must outlive it.
  WeatherSource(std::unique_ptr<PacketSource> sockets, const workload::LinkProfile& link,
                std::size_t terminal, recording::Time start, recording::EventWriter& log,
                PacketCounts& counts, LabTime& lab_time);

  void drain(const PacketSink& sink) override { take(&PacketSource::drain, sink); }
  void drain_reports(const PacketSink& sink) override { take(&PacketSource::drain_reports, sink); }
  void drain_until(const PacketSink& sink, const std::function<bool()>& stop) override {
    take([&](PacketSource& sockets, const PacketSink& each) { sockets.drain_until(each, stop); }, sink);
  }
  [[nodiscard]] std::uint64_t overflows() const override;
  [[nodiscard]] std::size_t capacity() const override { return sockets_->capacity(); }
  [[nodiscard]] std::vector<int> report_descriptors() const override {
    return sockets_->report_descriptors();
  }

 private:
  using Held = std::multimap<BootTime, std::pair<Bytes, std::uint8_t>>;
  /// The two ports are drained at different times, so each goes through the weather by itself.
  struct Port {
    workload::Weather weather;
    Held held;  ///< Bounded by the longest hold.
  };
  /// Each channel draws its own losses.
  struct Carrier {
    Port reports;
    Port others;
    recording::Time last_delivered = recording::now();  ///< Silence is that of the reports.
    bool any_delivered = false;
    bool silent = false;
  };

  void take(const std::function<void(PacketSource&, const PacketSink&)>& how, const PacketSink& sink);
  [[nodiscard]] ChannelIndex channel_of(const Packet& packet) const;
  void receive(const Packet& packet, BootTime drained, const PacketSink& sink);
  void hold(Port& port, const Packet& packet, BootTime due);
  void release(Port& port, BootTime until, const PacketSink& sink);
  void deliver(const Packet& packet, const PacketSink& sink);
  void notice_silence(ChannelIndex channel, recording::Time at);

  std::unique_ptr<PacketSource> sockets_;
  ChannelSet heard_;
  ByChannel<std::unique_ptr<Carrier>> carriers_;
  recording::Time start_;
  recording::EventWriter& log_;
  PacketCounts& counts_;
  PacketStopwatch stopwatch_;
  std::vector<Held::node_type> spares_;
  recording::PacketsDropped dropped_;
  recording::Time next_count_;
  bool deaf_ = false;
};

}  // namespace kestrel::lab::desk
