// A watch on the log's entries and pulse, from now on. It is a hint only: it may stall, repeat or skip.
#pragma once

#include "server/etcd_log/etcd_client.h"

namespace kestrel::etcd_log {

class NewsWatch {
 public:
  explicit NewsWatch(EtcdClient& member);
  NewsWatch(const NewsWatch&) = delete;
  NewsWatch& operator=(const NewsWatch&) = delete;
  ~NewsWatch();

  /// Null if nothing came in time, or the watch has ended. Good until the next call.
  const etcd::WatchResponse* next(Duration timeout);
  [[nodiscard]] bool ended() const { return ended_; }

 private:
  enum class Stage : std::uint8_t { kConnecting, kAsking, kReading, kRead };

  grpc::CompletionQueue queue_;
  grpc::ClientContext context_;
  etcd::WatchRequest request_;
  etcd::WatchResponse response_;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<etcd::WatchRequest, etcd::WatchResponse>> stream_;
  Stage stage_ = Stage::kConnecting;
  bool ended_ = false;
};

}  // namespace kestrel::etcd_log
