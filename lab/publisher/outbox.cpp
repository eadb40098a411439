#include "lab/publisher/outbox.h"

#include <algorithm>

#include "lab/publisher/resp_connection.h"

namespace kestrel::lab {
namespace {

constexpr std::size_t kMostInFlight = 4096;
constexpr std::size_t kMostBytes = std::size_t{64} * 1024 * 1024;
constexpr Duration kPatience = std::chrono::seconds(2);
constexpr std::size_t kFramingCommands = 3;  // MULTI, KESTREL.BATCH and EXEC.

}  // namespace

bool Outbox::full() const { return batches_.size() >= kMostInFlight || bytes_ >= kMostBytes; }

void Outbox::add(BatchEnded batch, std::string commands, std::size_t command_count) {
  bytes_ += commands.size();
  batches_.push_back({std::move(batch), std::move(commands), command_count});
}

std::string Outbox::take_unsent(Time at) {
  std::string text;
  for (; !refused_ && sent_ < batches_.size(); ++sent_) {
    Entry& entry = batches_[sent_];
    if (entry.batch.sent == Time()) entry.batch.sent = at;
    append_command(text, {"MULTI"});
    append_command(text, {"KESTREL.BATCH", publisher_, std::to_string(oldest_sequence_ + sent_)});
    text += entry.commands;
    append_command(text, {"EXEC"});
  }
  return text;
}

bool Outbox::next_reply_ends_batch() {
  if (!awaits_reply()) throw InputError("a server sent a reply that nothing had asked for");
  if (++replies_ < batches_[answered_].command_count + kFramingCommands) return false;
  replies_ = 0;
  return true;
}

void Outbox::acknowledged(std::uint64_t version, std::uint64_t position, Time at) {
  if (answered_ > 0) {
    // An earlier sending got through. This batch and those refused before it are asked about again.
    for (std::size_t index = 0; index <= answered_; ++index) batches_[index].in_doubt = true;
    ++answered_;
    return;
  }
  batches_.front().batch.version = version;
  batches_.front().batch.position = position;
  end_oldest(BatchEnded::Outcome::kAcknowledged, at);
  ++oldest_sequence_;
  --sent_;
}

void Outbox::refused(std::string_view reason, bool lasting) {
  Entry& entry = batches_[answered_++];
  entry.hopeless = lasting && !refused_;
  if (entry.batch.refusal.empty()) entry.batch.refusal = refused_ ? batches_.front().batch.refusal : reason;
  refused_ = true;
}

void Outbox::rewind(Time at, bool maybe_heard) {
  for (std::size_t index = answered_; maybe_heard && index < sent_; ++index) batches_[index].in_doubt = true;
  if (refused_ && std::ranges::none_of(batches_, &Entry::in_doubt)) {
    const std::string reason = batches_.front().batch.refusal;
    while (!empty() && (batches_.front().hopeless || at - batches_.front().batch.due > kPatience)) {
      if (batches_.front().batch.refusal.empty()) batches_.front().batch.refusal = reason;
      end_oldest(BatchEnded::Outcome::kGivenUp, at);
    }
  }
  sent_ = answered_ = replies_ = 0;
  refused_ = false;
}

void Outbox::abandon(Time at) {
  rewind(at, true);
  while (!empty()) {
    end_oldest(batches_.front().in_doubt ? BatchEnded::Outcome::kUnknown : BatchEnded::Outcome::kGivenUp, at);
  }
}

void Outbox::end_oldest(BatchEnded::Outcome outcome, Time at) {
  Entry& entry = batches_.front();
  entry.batch.outcome = outcome;
  entry.batch.at = at;
  record_(entry.batch);
  bytes_ -= entry.commands.size();
  batches_.pop_front();
}

}  // namespace kestrel::lab
