#include "server/ingest/batch_forwarder.h"

#include "server/sequencer/timing.h"

namespace kestrel::ingest {
namespace {

constexpr std::size_t kMostUnsettledEntries = 64;

}  // namespace

template <typename Change>
void BatchForwarder::update(const Change& change) {
  InflightBatches::Replies replies;
  {
    const std::scoped_lock lock(mutex_);
    change(replies);
    lapses_ = inflight_.lapses();
    for (const auto& reply : replies) {
      ++counters_.receipts.at(static_cast<std::size_t>(reply.second.status));
      counters_.recent.add(reply.second);
    }
  }
  for (auto& [done, receipt] : replies) done(std::move(receipt));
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
    inflight_.abandon(reason, replies);
    const std::scoped_lock lock(news_mutex_);
    news_ = {};
  });
}

void BatchForwarder::veto(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  veto_ = reason;
}

void BatchForwarder::submit(std::uint64_t stream, Batch batch, InflightBatches::Done done, Instant now,
                            const publishers::ClosedTest& closed) {
  update([&](InflightBatches::Replies& replies) {
    const std::string& reason = closed_.empty() ? veto_ : closed_;
    if (reason.empty()) {
      inflight_.submit(stream, std::move(batch), std::move(done), now, replies, closed);
    } else {
      replies.emplace_back(std::move(done),
                           sequencer::refusal(publishers::Receipt::Status::kTryAgain, reason));
    }
  });
  request_wakeup_.notify();
}

void BatchForwarder::hurry(std::uint64_t stream) {
  const std::scoped_lock lock(mutex_);
  inflight_.hurry(stream);
  request_wakeup_.notify();
}

void BatchForwarder::applied(sequencer::Entry entry, Instant now, bool epoch_has_ended) {
  {
    std::unique_lock lock(news_mutex_);
    news_taken_.wait(lock, [&] { return news_.entries.size() < kMostUnsettledEntries; });
    news_.entries.push_back({std::move(entry), now, epoch_has_ended});
  }
  news_wakeup_.notify();
}

void BatchForwarder::heard(Lineage lineage, const sequencer::Watermarks& watermarks) {
  {
    const std::scoped_lock lock(news_mutex_);
    if (std::exchange(news_.lineage, lineage) != lineage) news_.watermarks = {};
    for (const ChannelIndex channel : ChannelSet::every())
      news_.watermarks[channel].merge(watermarks[channel]);
  }
  news_wakeup_.notify();
}

void BatchForwarder::settle(Instant now) {
  News news;
  update([&](InflightBatches::Replies& replies) {
    {
      const std::scoped_lock lock(news_mutex_);
      news = std::exchange(news_, {.lineage = news_.lineage, .watermarks = news_.watermarks});
    }
    news_taken_.notify_one();
    for (const Applied& next : news.entries) {
      inflight_.applied(next.entry, next.at, replies);
      if (next.epoch_has_ended) inflight_.epoch_ended();
    }
    if (inflight_.lapses() != lapses_) last_lapse_ = now;
    counters_.recent.advance(now);
    commands_per_second_ = counters_.recent.pace().commands_per_second;
    steady_since_ = counters_.recent.pace().steady_since;
    inflight_.heard(news.lineage, news.watermarks, replies);
    if (now - expired_ >= sequencer::kHeartbeatInterval) {
      inflight_.expire(now, replies);
      expired_ = now;
    }
  });
  if (!news.entries.empty()) request_wakeup_.notify();
}

BatchForwarder::Counters BatchForwarder::counters() const {
  const std::scoped_lock lock(mutex_);
  return {inflight_.size(), counters_.receipts, counters_.recent};
}

BatchForwarder::Forwarding BatchForwarder::forward(const Deliver& deliver, Instant now) {
  std::unique_lock lock(mutex_);
  // Later batches must not pass one that was not delivered, for as long as it can still commit.
  if (!undelivered_ || !inflight_.awaits(*undelivered_)) {
    undelivered_ = inflight_.take_request(now);
    if (undelivered_) {
      undelivered_->follows_answer = std::exchange(answered_, false);
      undelivered_->since_answer = now - std::min(now, std::exchange(answered_at_, Instant::max()));
    }
  }
  if (!undelivered_) return Forwarding::kIdle;
  const std::string broadcaster = inflight_.broadcaster();
  lock.unlock();
  if (!deliver(*undelivered_, broadcaster)) return Forwarding::kFailed;
  undelivered_.reset();
  answered_ = true;
  return Forwarding::kDelivered;
}

}  // namespace kestrel::ingest
