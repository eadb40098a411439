#include "lab/bench/publisher/spelled_batches.h"

#include "base/os/clock.h"
#include "lab/bench/publisher/resp_connection.h"

namespace kestrel::lab::publisher {
namespace {

// Enough that spelling a batch of 50,000 records holds up no other.
constexpr std::size_t kMostSpelledBytes = std::size_t{16} << 20U;
constexpr std::size_t kMostSpelledBatches = 1024;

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
                               std::size_t step)
    : spelling_(std::async(std::launch::async, [this, &updates, key = std::move(key_field), first, step] {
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
             [this] { return bytes_ < kMostSpelledBytes && ready_.size() < kMostSpelledBatches; });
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
