// The server as the RESP front door sees it.
#pragma once

#include "server/station.h"

namespace kestrel::server {

class Service final : public FeedService {
 public:
  explicit Service(Station& station);

  [[nodiscard]] std::shared_ptr<const Schema> schema() const override;
  [[nodiscard]] std::uint64_t air_bits_per_second() const override;
  std::unique_ptr<PublishStream> open_stream() override;
  void read(std::function<void(const Store*)> reader) override;
  void heard_from(const std::string& publisher) override;

 private:
  using Readers = std::vector<std::function<void(const Store*)>>;
  static constexpr std::size_t kMostWaitingReads = 250'000;

  void serve_reads(const std::stop_token& stop);

  Station& station_;
  std::atomic<std::uint64_t> streams_ = 0;
  std::mutex mutex_;
  Readers readers_;
  Bell bell_;
  std::jthread thread_;
};

}  // namespace kestrel::server
