#include "server/etcd_log/news_watch.h"

#include "server/etcd_log/log_layout.h"
#include "server/etcd_log/rpc.h"

namespace kestrel::etcd_log {

NewsWatch::NewsWatch(EtcdClient& member) : stream_(member.watches().AsyncWatch(&context_, &queue_, this)) {
  etcd::WatchRequest::Create& create = *request_.mutable_create();
  create.set_key(news_keys().first);
  create.set_range_end(news_keys().end);
  create.add_filters(etcd::WatchRequest::Create::NO_DELETE);
}

NewsWatch::~NewsWatch() {
  context_.TryCancel();
  drain(queue_);
}

const etcd::WatchResponse* NewsWatch::next(Duration timeout) {
  const gpr_timespec deadline = rpc_deadline(timeout);
  while (!ended_) {
    if (stage_ == Stage::kRead) {
      stream_->Read(&response_, this);
      stage_ = Stage::kReading;
    }
    void* tag = nullptr;
    bool ok = false;
    if (queue_.AsyncNext(&tag, &ok, deadline) != grpc::CompletionQueue::GOT_EVENT) break;
    if (!ok || (stage_ == Stage::kReading && response_.canceled())) {
      ended_ = true;
    } else if (stage_ == Stage::kConnecting) {
      stream_->Write(request_, this);
      stage_ = Stage::kAsking;
    } else if (std::exchange(stage_, Stage::kRead) == Stage::kReading) {
      return &response_;
    }
  }
  return nullptr;
}

}  // namespace kestrel::etcd_log
