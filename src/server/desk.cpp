#include "server/desk.h"

#include <random>

#include "os/clock.h"
#include "server/timing.h"

namespace kestrel::server {
namespace {

/// Gathers single writes into parcels, so that a busy server makes few calls.
constexpr Duration kGatherTime = std::chrono::milliseconds(1);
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
  timekeeper_ = std::jthread([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); pause(stop, kPulseInterval)) {
      update([&](Outbox::Replies& replies) { outbox_.expire(local_now(), replies); });
    }
  });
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
    hearing_ = {};
    outbox_.abandon(reason, replies);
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
  bell_.ring();
}

void Desk::applied(const Entry& entry) {
  update([&](Outbox::Replies& replies) {
    outbox_.applied(entry, local_now(), replies);
    outbox_.heard(hearing_, replies);
  });
  bell_.ring();
}

void Desk::heard(const Hearing& hearing) {
  update([&](Outbox::Replies& replies) {
    hearing_.merge(hearing);
    outbox_.heard(hearing_, replies);
  });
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
      bell_.wait(stop, kPulseInterval);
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
