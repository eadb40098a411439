#include "server/ingest/batch_forwarder.h"

#include <random>

#include "base/os/clock.h"
#include "server/sequencer/timing.h"

namespace kestrel::ingest {
namespace {

/// Gathers single writes into requests, so that a busy server makes few calls.
constexpr Duration kGatherTime = std::chrono::milliseconds(1);
constexpr std::size_t kMostUnsettledEntries = 64;
constexpr Duration kRetryPause = std::chrono::milliseconds(5);

sequencer::OriginId random_origin() {
  std::random_device source;
  return std::uniform_int_distribution<sequencer::OriginId>(1)(source);
}

/// Short, since a paused broadcaster holds the call while its successor waits. Allows 5 MB a second.
Duration timeout_for(ByteView request) {
  return std::chrono::milliseconds(200) + std::chrono::nanoseconds(200) * request.size();
}

}  // namespace

template <typename Change>
void BatchForwarder::update(const Change& change) {
  InflightBatches::Replies replies;
  {
    const std::scoped_lock lock(mutex_);
    change(replies);
    for (const auto& reply : replies) ++counters_.receipts.at(static_cast<std::size_t>(reply.second.status));
  }
  for (auto& [done, receipt] : replies) done(std::move(receipt));
}

BatchForwarder::BatchForwarder(const settings::ServerConfig& config, LeaderInbox& leader_inbox,
                               peers::FoldedLog& warnings)
    : name_(config.name), leader_inbox_(leader_inbox), warnings_(warnings), inflight_(random_origin()) {
  for (const settings::ServerAddress& server : config.servers) {
    if (server.name != name_) peers_.try_emplace(server.name, config, server);
  }
  forwarding_thread_ = std::jthread([this](const std::stop_token& stop) { forward(stop); });
  settling_thread_ = std::jthread([this](const std::stop_token& stop) { settle(stop); });
}

BatchForwarder::~BatchForwarder() { abandon("the server is stopping"); }

void BatchForwarder::open() { close(""); }

void BatchForwarder::close(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  closed_ = reason;
}

void BatchForwarder::abandon(const std::string& reason) {
  update([&](InflightBatches::Replies& replies) {
    closed_ = reason;
    reaired_ = 0;
    inflight_.abandon(reason, replies);
    const std::scoped_lock lock(news_mutex_);
    news_ = {};
  });
}

void BatchForwarder::submit(std::uint64_t stream, Batch batch, InflightBatches::Done done) {
  update([&](InflightBatches::Replies& replies) {
    if (closed_.empty()) {
      inflight_.submit(stream, std::move(batch), std::move(done), os::local_now(), replies);
    } else {
      replies.emplace_back(std::move(done), sequencer::refusal(resp::Receipt::Status::kTryAgain, closed_));
    }
  });
  request_wakeup_.notify();
}

void BatchForwarder::applied(sequencer::Entry entry) {
  {
    std::unique_lock lock(news_mutex_);
    news_taken_.wait(lock, [&] { return news_.entries.size() < kMostUnsettledEntries; });
    news_.entries.emplace_back(std::move(entry), os::local_now());
  }
  news_wakeup_.notify();
}

void BatchForwarder::heard(Lineage lineage, const sequencer::DeliveryWatermark& watermark) {
  {
    const std::scoped_lock lock(news_mutex_);
    if (std::exchange(news_.lineage, lineage) != lineage) news_.watermark = {};
    news_.watermark.merge(watermark);
  }
  news_wakeup_.notify();
}

void BatchForwarder::settle(const std::stop_token& stop) {
  Instant expired;
  for (; !stop.stop_requested(); news_wakeup_.wait(stop, sequencer::kHeartbeatInterval)) {
    News news;
    update([&](InflightBatches::Replies& replies) {
      {
        const std::scoped_lock lock(news_mutex_);
        news = std::exchange(news_, {.lineage = news_.lineage, .watermark = news_.watermark});
      }
      news_taken_.notify_one();
      for (const auto& [entry, applied_at] : news.entries) inflight_.applied(entry, applied_at, replies);
      inflight_.reaired(reaired_);
      inflight_.heard(news.lineage, news.watermark, replies);
      if (const Instant now = os::local_now(); now - expired >= sequencer::kHeartbeatInterval) {
        inflight_.expire(now, replies);
        expired = now;
      }
    });
    if (!news.entries.empty()) request_wakeup_.notify();
  }
}

BatchForwarder::Counters BatchForwarder::counters() const {
  const std::scoped_lock lock(mutex_);
  return {inflight_.size(), counters_.receipts};
}

void BatchForwarder::forward(const std::stop_token& stop) {
  std::optional<sequencer::ForwardRequest> request;
  while (!stop.stop_requested()) {
    std::string broadcaster;
    {
      const std::scoped_lock lock(mutex_);
      // Later batches must not pass one that was not delivered, for as long as it can still commit.
      if (!request || !inflight_.awaits(*request)) request = inflight_.take_request(os::local_now());
      broadcaster = inflight_.broadcaster();
    }
    if (!request) {
      request_wakeup_.wait(stop, sequencer::kHeartbeatInterval);
      os::pause(stop, kGatherTime);
    } else if (deliver(*request, broadcaster)) {
      request.reset();
    } else {
      os::pause(stop, kRetryPause);
    }
  }
}

bool BatchForwarder::deliver(const sequencer::ForwardRequest& request, const std::string& broadcaster) {
  if (broadcaster == name_) return leader_inbox_.offer(request);
  const auto peer = peers_.find(broadcaster);
  if (peer == peers_.end()) return false;
  try {
    const Bytes bytes = sequencer::encode_forward_request(request);
    return peer->second.ask(peers::PeerRequest::kForward, bytes, timeout_for(bytes)) == Bytes{1};
  } catch (const peers::PeerError& error) {
    warnings_.warn(std::string("cannot forward batches: ") + error.what());
    return false;
  }
}

}  // namespace kestrel::ingest
