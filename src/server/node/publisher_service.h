// The server as the RESP server sees it.
#pragma once

#include "server/node/node_context.h"
#include "server/resp/feed_service.h"

namespace kestrel::node {

class PublisherService final : public resp::FeedService {
 public:
  explicit PublisherService(NodeContext& node);

  [[nodiscard]] std::shared_ptr<const Schema> schema() const override;
  [[nodiscard]] std::uint64_t air_bits_per_second() const override;
  [[nodiscard]] std::uint64_t lapses() const override { return node_.forwarder.lapses(); }
  [[nodiscard]] Instant last_lapse() const override { return node_.forwarder.last_lapse(); }
  [[nodiscard]] publishers::Pace pace() const override { return node_.forwarder.pace(); }
  [[nodiscard]] Duration commit_time() const override { return node_.log.commit_time(); }
  std::unique_ptr<resp::PublishStream> open_stream(publishers::ClosedTest closed) override;
  void read(std::function<void(const store::ChannelStores*)> reader) override;
  [[nodiscard]] const loads::LoadState& loads() const override { return node_.state_machine.loads(); }
  void show_life(Batch ping) override;

 private:
  using Readers = std::vector<std::function<void(const store::ChannelStores*)>>;
  static constexpr std::size_t kMostWaitingReads = 250'000;

  void serve_reads(const std::stop_token& stop);

  NodeContext& node_;
  std::atomic<std::uint64_t> streams_ = 0;
  std::mutex mutex_;
  Readers readers_;
  std::map<PublisherId, Instant> next_pings_;
  os::Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace kestrel::node
