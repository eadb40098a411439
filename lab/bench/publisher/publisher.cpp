#include "lab/bench/publisher/publisher.h"

#include <set>
#include <thread>

namespace kestrel::lab::publisher {
namespace {

using namespace std::chrono_literals;

// A server that says nothing is left for the next. A feed that has lately been slow or refusing gets longer,
// because each batch that is left without a reply must be sent until it commits, however late it has become.
constexpr Duration kReplyDeadline = 1500ms;
constexpr Duration kPatientReplyDeadline = 10s;
constexpr Duration kRetryPause = 20ms;
constexpr std::size_t kKeptKeys = 20'000;

std::string spell(const workload::UpdateBatch& batch, std::string_view key_field) {
  std::string commands;
  std::vector<std::string_view> words;
  for (const workload::UpdateBatch::Set& set : batch.sets) {
    words = {"HSET", set.key};
    for (const auto& [name, value] : set.fields) words.insert(words.end(), {name, value});
    if (set.fields.empty()) words.insert(words.end(), {key_field, set.key});
    append_command(commands, words);
  }
  for (const std::string_view key : batch.deletions) append_command(commands, {"DEL", key});
  return commands;
}

bool is_receipt(const redisReply& reply) {
  if (reply.type != REDIS_REPLY_ARRAY || reply.elements == 0) return false;
  return reply.element[0]->type == REDIS_REPLY_ARRAY && reply.element[0]->elements == 2;
}

}  // namespace

Publisher::Publisher(PublisherSettings settings, UnacknowledgedBatches::Recorder record)
    : settings_(std::move(settings)),
      updates_(settings_.workload),
      next_(updates_.next()),
      outbox_(std::move(record)),
      connection_(settings_.servers.at(0)) {
  const workload::Layout layout(settings_.workload);
  key_field_ = layout.name_of(layout.key_field());
}

void Publisher::run(const std::stop_token& stop, Duration patience) {
  while (next_ != nullptr && !stop.stop_requested()) {
    take_due_batches();
    const bool awaits_time = next_ != nullptr && !outbox_.full();
    exchange(awaits_time ? std::clamp<Duration>(settings_.start + next_->at - recording::now(), 0s, 20ms)
                         : 20ms);
  }
  if (next_ == nullptr) ran_out_at_ = std::max(recording::now(), settings_.start);
  for (const recording::Time deadline = recording::now() + patience;
       !outbox_.empty() && recording::now() < deadline;)
    exchange(20ms);
  outbox_.abandon(recording::now());
}

void Publisher::take_due_batches() {
  const recording::Time time = recording::now();
  for (; next_ != nullptr && settings_.start + next_->at <= time && !outbox_.full();
       next_ = updates_.next()) {
    const auto records = static_cast<std::uint32_t>(next_->records());
    outbox_.add({.line = line_++, .records = records, .due = settings_.start + next_->at},
                spell(*next_, key_field_), records);
    for (const workload::UpdateBatch::Set& set : next_->sets) note_change(set.key);
    for (const std::string_view key : next_->deletions) note_change(key);
  }
}

void Publisher::note_change(std::string_view key) {
  if (++changes_ <= kKeptKeys) {
    latest_keys_.emplace_back(key);
    sampled_keys_.emplace_back(key);
    return;
  }
  latest_keys_[changes_ % kKeptKeys] = key;
  if (const auto slot = workload::combine(changes_, 0) % changes_; slot < kKeptKeys)
    sampled_keys_[slot] = key;
}

std::vector<std::string> Publisher::changed_keys() const {
  std::set<std::string> keys(latest_keys_.begin(), latest_keys_.end());
  keys.insert(sampled_keys_.begin(), sampled_keys_.end());
  return {keys.begin(), keys.end()};
}

void Publisher::open_run() {
  connection_.queue("KESTREL.OPEN\r\n");
  bool answered = false;
  const auto take = [&](const redisReply& reply) {
    answered = true;
    if (reply.type == REDIS_REPLY_STRING) outbox_.open(std::string(text_of(reply)));
  };
  for (const recording::Time deadline = recording::now() + kReplyDeadline;
       !answered && recording::now() < deadline && connection_.exchange(20ms, take);) {
  }
  if (!outbox_.is_open()) move_to_next_server();
}

void Publisher::exchange(Duration timeout) {
  if (!outbox_.is_open()) return open_run();
  if (!outbox_.awaits_reply()) last_news_ = recording::now();
  connection_.queue(outbox_.take_unsent(recording::now()));
  const bool open = connection_.exchange(timeout, [this](const redisReply& reply) { take_reply(reply); });
  const bool patient = last_news_ - last_difficulty_ < kPatientReplyDeadline;
  const bool overdue = recording::now() - last_news_ > (patient ? kPatientReplyDeadline : kReplyDeadline);
  if (outbox_.stalled() || (overdue && ++servers_left_in_silence_ >= settings_.servers.size()))
    last_difficulty_ = recording::now();
  if (!open || overdue || outbox_.stalled()) move_to_next_server();
}

void Publisher::take_reply(const redisReply& reply) {
  if (!outbox_.next_reply_ends_batch()) return;
  last_news_ = recording::now();
  servers_left_in_silence_ = 0;
  if (reply.type == REDIS_REPLY_ERROR) {
    outbox_.refused(text_of(reply), !text_of(reply).starts_with("TRYAGAIN"));
  } else if (is_receipt(reply)) {
    redisReply** const receipt = reply.element[0]->element;
    outbox_.acknowledged(receipt[0]->integer, receipt[1]->integer, last_news_);
  } else {
    throw InputError("a server answered EXEC with neither a receipt nor an error");
  }
}

void Publisher::move_to_next_server() {
  std::this_thread::sleep_for(kRetryPause);
  outbox_.rewind(recording::now(), connection_.has_sent());
  server_ = (server_ + 1) % settings_.servers.size();
  connection_ = RespConnection(settings_.servers[server_]);
}

}  // namespace kestrel::lab::publisher
