#include "lab/bench/publisher/publisher.h"

#include <random>
#include <thread>

namespace kestrel::lab::publisher {
namespace {

using namespace std::chrono_literals;

// A server that says nothing is left for the next. A feed that has lately been slow or refusing gets longer,
// because each batch that is left without a reply must be sent until it commits, however late it has become.
constexpr Duration kReplyDeadline = 1500ms;
constexpr Duration kPatientReplyDeadline = 10s;
constexpr Duration kRetryPause = 20ms;
constexpr Duration kLongestPoll = 20ms;
// A publisher that has fallen behind stops this long after the last batch was due, so that every run ends.
constexpr Duration kOvertime = 10s;

std::vector<std::string> keys_in(const workload::UpdateBatch& batch) {
  std::vector<std::string> keys(batch.deletions.begin(), batch.deletions.end());
  for (const workload::UpdateBatch::Set& set : batch.sets) keys.emplace_back(set.key);
  return keys;
}

bool is_receipt(const redisReply& reply) {
  if (reply.type != REDIS_REPLY_ARRAY || reply.elements == 0) return false;
  return reply.element[0]->type == REDIS_REPLY_ARRAY && reply.element[0]->elements == 2;
}

}  // namespace

Publisher::Publisher(const PublisherSettings& settings, std::uint32_t number)
    : settings_(settings),
      lines_(settings.updates->lines()),
      number_(number),
      line_(number),
      spelled_(*settings.updates, settings.key_field, number, settings.count, settings.ahead_bytes),
      outbox_(settings.record),
      server_(number % settings.servers.size()),
      connection_(settings.servers[server_]) {}

Duration Publisher::run(const std::stop_token& stop) {
  while (has_lines() && !stop.stop_requested() && recording::now() < due(lines_.size() - 1) + kOvertime)
    exchange(take_due_batches());
  if (!stop.stop_requested()) ran_out_at_ = std::max(recording::now(), settings_.start);
  take_due_batches();
  record_backlog();
  const Duration spelling = spelled_.stop();
  for (const recording::Time deadline = recording::now() + settings_.patience;
       !outbox_.empty() && recording::now() < deadline;)
    exchange(kLongestPoll);
  outbox_.abandon(recording::now());
  return spelling + os::thread_time();
}

Duration Publisher::take_due_batches() {
  const recording::Time time = recording::now();
  for (; has_lines() && !outbox_.full(); line_ += settings_.count) {
    if (due(line_) > time) return std::min(due(line_) - time, kLongestPoll);
    std::optional<std::string> commands = spelled_.take();
    if (!commands) return 1ms;
    const std::uint32_t records = lines_[line_].records;
    outbox_.add({.line = line_, .records = records, .due = due(line_), .sent = time, .publisher = number_},
                std::move(*commands), records);
  }
  return kLongestPoll;
}

void Publisher::record_backlog() const {
  const recording::Time time = recording::now();
  recording::PublisherStopped stopped{number_};
  for (std::size_t line = line_; line < lines_.size() && due(line) + kLongestPoll < time;
       line += settings_.count) {
    stopped.updates_due += lines_[line].records;
    stopped.behind = std::max(stopped.behind, time - due(line));
  }
  settings_.record(stopped);
}

std::vector<std::string> Publisher::changed_keys(std::size_t count) const {
  constexpr std::size_t kSampledInBatch = 10;
  std::vector<std::size_t> lines;
  for (std::size_t line = number_; line < line_; line += settings_.count) lines.push_back(line);
  workload::UpdateBuffer buffer;
  std::vector<std::string> keys;
  std::mt19937_64 random(number_);
  const auto sample_last = [&](std::size_t most) {
    std::ranges::sample(keys_in(settings_.updates->read(lines.back(), buffer)), std::back_inserter(keys),
                        static_cast<std::ptrdiff_t>(most), random);
    lines.pop_back();
  };
  while (!lines.empty() && keys.size() < count) sample_last(count - keys.size());
  std::ranges::shuffle(lines, random);
  const std::size_t from_each = std::max(kSampledInBatch, count / (lines.size() + 1));
  while (!lines.empty() && keys.size() < 2 * count) sample_last(from_each);
  return keys;
}

void Publisher::open_run() {
  std::string command;
  append_command(command, {"KESTREL.OPEN"});
  connection_.queue(command);
  bool answered = false;
  const auto take = [&](const redisReply& reply) {
    answered = true;
    if (reply.type == REDIS_REPLY_STRING) outbox_.open(std::string(text_of(reply)));
  };
  for (const recording::Time deadline = recording::now() + kPatientReplyDeadline;
       !answered && recording::now() < deadline && connection_.exchange(kLongestPoll, take);) {
  }
  if (!outbox_.is_open()) move_to_next_server();
}

void Publisher::exchange(Duration timeout) {
  if (!outbox_.is_open()) return open_run();
  if (!outbox_.awaits_reply()) last_news_ = recording::now();
  if (connection_.has_room()) connection_.queue(outbox_.take_unsent(recording::now()));
  const bool open = connection_.exchange(
      timeout, [this](const redisReply& reply) { take_reply(reply); }, outbox_.has_unsent());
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
