#include "lab/bench/publisher/unacknowledged_batches.h"

#include <algorithm>

#include "lab/bench/publisher/resp_connection.h"

namespace kestrel::lab::publisher {
namespace {

constexpr std::size_t kMostInFlight = 4096;
constexpr std::size_t kMostBytes = std::size_t{64} * 1024 * 1024;
constexpr std::size_t kBytesAtOnce = std::size_t{256} * 1024;
constexpr Duration kPatience = std::chrono::seconds(2);
constexpr std::size_t kFramingCommands = 3;  // MULTI, KESTREL.BATCH and EXEC.

}  // namespace

bool UnacknowledgedBatches::full() const { return batches_.size() >= kMostInFlight || bytes_ >= kMostBytes; }

void UnacknowledgedBatches::add(recording::BatchEnded batch, std::string commands,
                                std::size_t command_count) {
  bytes_ += commands.size();
  batches_.push_back({std::move(batch), std::move(commands), command_count});
}

std::string UnacknowledgedBatches::take_unsent(recording::Time at) {
  std::string text;
  for (; has_unsent() && text.size() < kBytesAtOnce; ++sent_) {
    Entry& entry = batches_[sent_];
    entry.batch.left = at;
    append_command(text, {"MULTI"});
    append_command(text, {"KESTREL.BATCH", run_, std::to_string(oldest_sequence_ + sent_)});
    text += entry.commands;
    append_command(text, {"EXEC"});
  }
  return text;
}

bool UnacknowledgedBatches::next_reply_ends_batch() {
  if (!awaits_reply()) throw InputError("a server sent a reply that nothing had asked for");
  if (++replies_ < batches_[answered_].command_count + kFramingCommands) return false;
  replies_ = 0;
  return true;
}

void UnacknowledgedBatches::acknowledged(std::uint64_t version, std::uint64_t position, recording::Time at) {
  if (answered_ > 0) {
    // An earlier sending got through. This batch and those refused before it are asked about again.
    for (std::size_t index = 0; index <= answered_; ++index) batches_[index].in_doubt = true;
    ++answered_;
    return;
  }
  batches_.front().batch.version = version;
  batches_.front().batch.position = position;
  end(batches_.front(), recording::BatchEnded::Outcome::kAcknowledged, at);
  batches_.pop_front();
  ++oldest_sequence_;
  --sent_;
}

void UnacknowledgedBatches::refused(std::string_view reason, bool lasting) {
  Entry& entry = batches_[answered_++];
  entry.hopeless = lasting && !refused_;
  if (entry.batch.refusal.empty()) entry.batch.refusal = refused_ ? batches_.front().batch.refusal : reason;
  refused_ = true;
}

void UnacknowledgedBatches::rewind(recording::Time at, bool maybe_heard) {
  for (std::size_t index = answered_; maybe_heard && index < sent_; ++index) batches_[index].in_doubt = true;
  if (refused_) give_up_old_batches(at);
  sent_ = answered_ = replies_ = 0;
  refused_ = false;
}

// Only those behind the last batch in doubt, whose number must not change.
void UnacknowledgedBatches::give_up_old_batches(recording::Time at) {
  const std::string reason = batches_.front().batch.refusal;
  const auto first = std::ranges::find_if(batches_.rbegin(), batches_.rend(), &Entry::in_doubt).base();
  auto last = first;
  for (; last != batches_.end() && (last->hopeless || at - last->batch.due > kPatience); ++last) {
    if (last->batch.refusal.empty()) last->batch.refusal = reason;
    end(*last, recording::BatchEnded::Outcome::kGivenUp, at);
  }
  batches_.erase(first, last);
}

void UnacknowledgedBatches::abandon(recording::Time at) {
  rewind(at, true);
  for (Entry& entry : batches_) {
    end(entry,
        entry.in_doubt ? recording::BatchEnded::Outcome::kUnknown : recording::BatchEnded::Outcome::kGivenUp,
        at);
  }
  batches_.clear();
}

void UnacknowledgedBatches::end(Entry& entry, recording::BatchEnded::Outcome outcome, recording::Time at) {
  entry.batch.outcome = outcome;
  entry.batch.at = at;
  record_(entry.batch);
  bytes_ -= entry.commands.size();
}

}  // namespace kestrel::lab::publisher
