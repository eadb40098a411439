#include "tools/changeover/line_repeater.h"

namespace kestrel::changeover {

class LineRepeater::Source final : public PacketSource {
 public:
  Source(std::unique_ptr<PacketSource> sockets, LineRepeater& repeater)
      : sockets_(std::move(sockets)), repeater_(repeater) {}

  void drain(const PacketSink& sink) override { sockets_->drain(repeating(sink)); }
  void drain_reports(const PacketSink& sink) override { sockets_->drain_reports(repeating(sink)); }
  void drain_until(const PacketSink& sink, const std::function<bool()>& stop) override {
    sockets_->drain_until(repeating(sink), stop);
  }
  [[nodiscard]] std::uint64_t overflows() const override { return sockets_->overflows(); }
  /// While another program waits for the packets, they must be drained promptly.
  [[nodiscard]] std::size_t capacity() const override {
    const std::lock_guard lock(repeater_.mutex_);
    return repeater_.senders_.empty() ? sockets_->capacity() : 0;
  }
  [[nodiscard]] std::vector<int> report_descriptors() const override {
    return sockets_->report_descriptors();
  }

 private:
  PacketSink repeating(const PacketSink& sink) {
    return [this, &sink](const Packet& packet) {
      repeat(packet);
      sink(packet);
    };
  }

  void repeat(const Packet& packet) {
    const std::lock_guard lock(repeater_.mutex_);
    const auto sender = repeater_.senders_.find(packet.line);
    if (sender == repeater_.senders_.end()) return;
    const Bytes datagram(packet.bytes.begin(), packet.bytes.end());
    sender->second.send({&datagram, 1});
  }

  std::unique_ptr<PacketSource> sockets_;
  LineRepeater& repeater_;
};

void LineRepeater::repeat_to(const Destinations& destinations) {
  const std::lock_guard lock(mutex_);
  senders_.clear();
  for (const auto& [line, address] : destinations)
    senders_.emplace(line, os::SenderSettings{.destinations = {address}});
}

std::unique_ptr<PacketSource> LineRepeater::wrap(std::unique_ptr<PacketSource> sockets) {
  return std::make_unique<Source>(std::move(sockets), *this);
}

}  // namespace kestrel::changeover
