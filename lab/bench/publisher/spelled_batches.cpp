#include "lab/bench/publisher/spelled_batches.h"

#include "base/os/clock.h"
#include "lab/bench/publisher/resp_connection.h"

namespace kestrel::lab::publisher {
namespace {

// Small batches count as this much, so that not too many are spelled ahead.
constexpr std::size_t kLeastBatchBytes = std::size_t{16} << 10U;

void spell(const workload::UpdateBatch& batch, std::string_view key_field, std::string& commands) {
  std::vector<std::string_view> words;
  for (const workload::UpdateBatch::Set& set : batch.sets) {
    words = {"HSET", set.key};
    for (const auto& [name, value] : set.fields) {
      words.push_back(name);
      words.push_back(value);
    }
    if (set.fields.empty()) words.insert(words.end(), {key_field, set.key});
    append_command(commands, words);
  }
  for (const std::string_view key : batch.deletions) append_command(commands, {"DEL", key});
}

}  // namespace

SpelledBatches::SpelledBatches(const workload::Updates& updates, std::string key_field, std::size_t first,
                               std::size_t step, std::size_t most_bytes)
    : most_bytes_(most_bytes),
      spelling_(std::async(std::launch::async, [this, &updates, key = std::move(key_field), first, step] {
        workload::UpdateBuffer buffer;
        std::string commands;
        for (std::size_t line = first; line < updates.lines().size() && !stop_.stop_requested();
             line += step) {
          commands.clear();
          spell(updates.read(line, buffer), key, commands);
          push(commands);
        }
        return os::thread_time();
      })) {}

void SpelledBatches::push(std::string commands) {
  std::unique_lock lock(mutex_);
  room_.wait(lock, stop_.get_token(),
             [this] { return std::max(bytes_, ready_.size() * kLeastBatchBytes) < most_bytes_; });
  bytes_ += commands.size();
  ready_.push_back(std::move(commands));
}

std::optional<std::string> SpelledBatches::take() {
  const std::scoped_lock lock(mutex_);
  if (ready_.empty()) {
    if (spelling_.wait_for(Duration::zero()) == std::future_status::ready) spelling_.get();
    return std::nullopt;
  }
  std::string commands = std::move(ready_.front());
  ready_.pop_front();
  bytes_ -= commands.size();
  room_.notify_one();
  return commands;
}

Duration SpelledBatches::stop() {
  stop_.request_stop();
  return spelling_.get();
}

}  // namespace kestrel::lab::publisher
