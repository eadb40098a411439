#include "server/desk.h"

#include <random>

#include "os/clock.h"
#include "server/timing.h"

namespace kestrel::server {
namespace {

/// Gathers single writes into parcels, so that a busy server makes few calls.
constexpr Duration kGatherTime = std::chrono::milliseconds(1);
constexpr std::size_t kMostUnsettledEntries = 64;
constexpr Duration kRetryPause = std::chrono::milliseconds(5);

OriginId random_origin() {
  std::random_device source;
  return std::uniform_int_distribution<OriginId>(1)(source);
}

/// Short, since a paused broadcaster holds the call while its successor waits. Allows 5 MB a second.
Duration timeout_for(ByteView parcel) {
  return std::chrono::milliseconds(200) + std::chrono::nanoseconds(200) * parcel.size();
}

}  // namespace

template <typename Change>
void Desk::update(const Change& change) {
  Outbox::Replies replies;
  {
    const std::scoped_lock lock(mutex_);
    change(replies);
    for (const auto& reply : replies) ++counters_.receipts.at(static_cast<std::size_t>(reply.second.status));
  }
  for (auto& [done, receipt] : replies) done(std::move(receipt));
}

Desk::Desk(const ServerConfig& config, Intake& intake, FoldedLog& warnings)
    : name_(config.name), intake_(intake), warnings_(warnings), outbox_(random_origin()) {
  for (const ServerAddress& server : config.servers) {
    if (server.name != name_) peers_.try_emplace(server.name, config, server);
  }
  forwarder_ = std::jthread([this](const std::stop_token& stop) { forward(stop); });
  clerk_ = std::jthread([this](const std::stop_token& stop) { settle(stop); });
}

Desk::~Desk() { abandon("the server is stopping"); }

void Desk::open() { close(""); }

void Desk::close(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  closed_ = reason;
}

void Desk::abandon(const std::string& reason) {
  update([&](Outbox::Replies& replies) {
    closed_ = reason;
    outbox_.abandon(reason, replies);
    const std::scoped_lock lock(news_mutex_);
    news_ = {};
  });
}

void Desk::submit(std::uint64_t stream, Batch batch, Outbox::Done done) {
  update([&](Outbox::Replies& replies) {
    if (closed_.empty()) {
      outbox_.submit(stream, std::move(batch), std::move(done), local_now(), replies);
    } else {
      replies.emplace_back(std::move(done), refusal(Receipt::Status::kTryAgain, closed_));
    }
  });
  parcel_bell_.ring();
}

void Desk::applied(Entry entry) {
  {
    std::unique_lock lock(news_mutex_);
    news_taken_.wait(lock, [&] { return news_.entries.size() < kMostUnsettledEntries; });
    news_.entries.emplace_back(std::move(entry), local_now());
  }
  news_bell_.ring();
}

void Desk::heard(Lineage lineage, const Hearing& hearing) {
  {
    const std::scoped_lock lock(news_mutex_);
    if (std::exchange(news_.lineage, lineage) != lineage) news_.hearing = {};
    news_.hearing.merge(hearing);
  }
  news_bell_.ring();
}

void Desk::settle(const std::stop_token& stop) {
  Instant expired;
  for (; !stop.stop_requested(); news_bell_.wait(stop, kPulseInterval)) {
    News news;
    update([&](Outbox::Replies& replies) {
      {
        const std::scoped_lock lock(news_mutex_);
        news = std::exchange(news_, {.lineage = news_.lineage, .hearing = news_.hearing});
      }
      news_taken_.notify_one();
      for (const auto& [entry, applied_at] : news.entries) outbox_.applied(entry, applied_at, replies);
      outbox_.heard(news.lineage, news.hearing, local_now(), replies);
      if (const Instant now = local_now(); now - expired >= kPulseInterval) {
        outbox_.expire(now, replies);
        expired = now;
      }
    });
    if (!news.entries.empty()) parcel_bell_.ring();
  }
}

Desk::Counters Desk::counters() const {
  const std::scoped_lock lock(mutex_);
  return {outbox_.size(), counters_.receipts};
}

void Desk::forward(const std::stop_token& stop) {
  std::optional<Parcel> parcel;
  while (!stop.stop_requested()) {
    std::string broadcaster;
    {
      const std::scoped_lock lock(mutex_);
      // Later batches must not pass one that was not delivered, for as long as it can still commit.
      if (!parcel || !outbox_.awaits(*parcel)) parcel = outbox_.take_parcel(local_now());
      broadcaster = outbox_.broadcaster();
    }
    if (!parcel) {
      parcel_bell_.wait(stop, kPulseInterval);
      pause(stop, kGatherTime);
    } else if (deliver(*parcel, broadcaster)) {
      parcel.reset();
    } else {
      pause(stop, kRetryPause);
    }
  }
}

bool Desk::deliver(const Parcel& parcel, const std::string& broadcaster) {
  if (broadcaster == name_) return intake_.offer(parcel);
  const auto peer = peers_.find(broadcaster);
  if (peer == peers_.end()) return false;
  try {
    const Bytes bytes = encode_parcel(parcel);
    return peer->second.ask(Question::kParcel, bytes, timeout_for(bytes)) == Bytes{1};
  } catch (const PeerError& error) {
    warnings_.warn(std::string("cannot forward batches: ") + error.what());
    return false;
  }
}

}  // namespace kestrel::server
