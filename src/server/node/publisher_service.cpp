#include "server/node/publisher_service.h"

#include "base/os/clock.h"
#include "server/sequencer/timing.h"

namespace kestrel::node {
namespace {

class Stream final : public resp::PublishStream {
 public:
  Stream(NodeContext& node, std::uint64_t number, publishers::ClosedTest closed)
      : node_(node), number_(number), closed_(std::move(closed)) {}

  void submit(Batch batch, std::function<void(publishers::Receipt)> done) override {
    node_.submit(number_, std::move(batch), std::move(done), os::local_now(), closed_);
  }
  void hurry() override { node_.forwarder.hurry(number_); }

 private:
  NodeContext& node_;
  std::uint64_t number_;
  publishers::ClosedTest closed_;
};

}  // namespace

PublisherService::PublisherService(NodeContext& node)
    : node_(node), thread_([this](const std::stop_token& stop) { serve_reads(stop); }) {}

std::shared_ptr<const Schema> PublisherService::schema() const {
  // An old checkpoint's schema may lack a field that the feed has by now.
  return node_.node_status.role() >= failover::Role::kStandby ? node_.state_machine.schema() : nullptr;
}

std::uint64_t PublisherService::air_bits_per_second() const {
  return node_.transmitter.rate_bits_per_second();
}

std::unique_ptr<resp::PublishStream> PublisherService::open_stream(publishers::ClosedTest closed) {
  return std::make_unique<Stream>(node_, ++streams_, std::move(closed));
}

void PublisherService::show_life(Batch ping) {
  // Pings get no reply from the feed, so nothing else keeps a flood of them from crowding writes out.
  constexpr Duration kLeastInterval = std::chrono::milliseconds(publishers::kLeastDeadlineMs) / 4;
  const Instant now = os::local_now();
  {
    const std::scoped_lock lock(mutex_);
    Instant& next = next_pings_[ping.publisher_id];
    if (now < next) return;
    next = now + kLeastInterval;
  }
  node_.submit(
      ++streams_, std::move(ping), [](const publishers::Receipt& /*receipt*/) {}, now);
}

void PublisherService::read(std::function<void(const store::ChannelStores*)> reader) {
  std::unique_lock lock(mutex_);
  if (readers_.size() >= kMostWaitingReads) {
    lock.unlock();
    return reader(nullptr);
  }
  readers_.push_back(std::move(reader));
  wakeup_.notify();
}

void PublisherService::serve_reads(const std::stop_token& stop) {
  for (bool last = false; !last;) {
    wakeup_.wait(stop, sequencer::kHeartbeatLifetime);
    last = stop.stop_requested();
    Readers readers;
    {
      const std::scoped_lock lock(mutex_);
      readers.swap(readers_);
    }
    const bool current = !readers.empty() && !last && node_.catch_up();
    for (const auto& reader : readers) current ? node_.state_machine.read(reader) : reader(nullptr);
  }
}

}  // namespace kestrel::node
