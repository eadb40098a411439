#include "server/resp/pipeline.h"

namespace kestrel::resp {
namespace {

/// Bounds how long one connection holds the store.
constexpr std::size_t kKeysReadTogether = 1024;
/// Even if each is of the largest size, so many are well within the 4 MiB that a batch may read.
constexpr std::size_t kKeysReadInStream = 128;

Receipt read_keys(const store::ChannelStores& store, const Batch& batch) {
  Receipt receipt{.status = Receipt::Status::kAcknowledged};
  for (const CommandView command : batch.commands) {
    Row row = store.row_of(command.key);
    const std::uint32_t found = row.empty() ? 0 : 1;
    receipt.results.push_back({found, std::move(row)});
  }
  return receipt;
}

std::optional<std::size_t> largest_result_in(const Receipt& receipt) {
  std::optional<std::size_t> largest;
  for (const CommandResult& result : receipt.results) {
    std::size_t bytes = sizeof result + result.row.size() * sizeof(std::int64_t);
    for (const Value& value : result.row) {
      if (const auto* text = std::get_if<std::string>(&value)) bytes += text->size();
    }
    largest = std::max(largest.value_or(0), bytes);
  }
  return largest;
}

std::size_t load_of_command(const Work& work, const FeedService& feed) {
  const Duration span = pipeline_span(feed.commit_time(), work.batch.round_trip);
  const auto waiting =
      static_cast<std::size_t>(static_cast<double>(feed.pace().commands_per_second) * seconds(span));
  const std::size_t if_uncoupled = work.batch.is_train ? sizeof(Work) : 0;
  return std::min(std::max(work.schema->fields.size() * kLoadOfField, if_uncoupled),
                  kPipelineBytes / (waiting + 1));
}

bool has_every_field(const Schema& schema, const Receipt& receipt) {
  return std::ranges::all_of(receipt.results, [&](const CommandResult& result) {
    return result.row.size() <= schema.fields.size();
  });
}

}  // namespace

/// Rings once for any number of receipts between two calls of `advance`.
struct Pipeline::Wakeup {
  std::function<void()> wake;
  std::atomic<bool> notified = false;

  void notify() {
    if (!notified.exchange(true)) wake();
  }
};

struct Pipeline::Entry {
  Work work;
  Survey survey;
  std::size_t extra_load = 0;
  std::string following;  ///< The replies to the commands after it that needed no waiting.
  Receipt receipt;        ///< The feed's thread fills this and `surveyed`, and then sets `done`.
  std::string surveyed;
  std::atomic<bool> done = false;
  std::string denial;  ///< If not empty, the error that stands in for the work's reply.

  void read(const store::ChannelStores* store) {
    try {
      if (store != nullptr) receipt = read_keys(*store, work.batch);
      if (store != nullptr && survey) surveyed = survey(*store);
    } catch (const std::exception& failure) {
      receipt = {Receipt::Status::kTryAgain, std::string("the read failed: ") + failure.what()};
    }
    done = true;
  }
};

Pipeline::Pipeline(FeedService& feed, std::function<void()> wake, ClosedTest closed)
    : feed_(feed), closed_(std::move(closed)), wakeup_(std::make_shared<Wakeup>()) {
  wakeup_->wake = std::move(wake);
}

void Pipeline::add(Work work, Survey survey) {
  work.bytes += sizeof(Entry);
  waiting_bytes_ += work.bytes;
  Entry& entry = *entries_.emplace_back(std::make_shared<Entry>());
  if (work.writes()) {
    const std::size_t load = work.batch.commands.size() * load_of_command(work, feed_);
    entry.extra_load = load - std::min(load, work.bytes);
    extra_load_ += entry.extra_load;
  }
  entry.work = std::move(work);
  entry.survey = std::move(survey);
}

bool Pipeline::is_clear_for(const std::string& publisher) {
  if (broken_) return false;
  start_next();
  return entries_.empty() || (started_ == entries_.size() && !reading_store_ && publisher == publisher_);
}

void Pipeline::add_reply(std::string_view spelled) {
  if (broken_) return;
  if (entries_.empty()) {
    output_ += spelled;
  } else {
    entries_.back()->following += spelled;
    waiting_bytes_ += spelled.size();
  }
}

void Pipeline::review_unsent(const std::function<void(Work&)>& check) {
  for (std::size_t index = started_; index < entries_.size(); ++index) {
    Entry& entry = *entries_[index];
    try {
      if (entry.work.writes()) check(entry.work);
    } catch (const CodedError& error) {
      entry.denial = error.what();
      entry.work.effect = Effect::kNone;
      entry.work.batch = {};
    }
  }
}

std::optional<Instant> Pipeline::write_waiting_since() const {
  if (entries_.empty() || !entries_.front()->work.writes()) return std::nullopt;
  return entries_.front()->work.batch.received;
}

void Pipeline::hurry() {
  if (stream_ && started_ > 0) stream_->hurry();
}

void Pipeline::advance(std::size_t most_output) {
  wakeup_->notified = false;
  collect(most_output);
  if (!broken_) start_next();
}

void Pipeline::collect(std::size_t most_output) {
  for (; started_ > 0 && entries_.front()->done && output_.size() < most_output; --started_) {
    Entry& entry = *entries_.front();
    if (entry.receipt.status == Receipt::Status::kUnknown || !fit_schema(entry)) {
      broken_ = entry.work.writes();
      if (broken_) return;
      entry.receipt = {Receipt::Status::kTryAgain, std::string(kCannotVouch)};
    }
    if (entry.work.writes()) has_answered_write_ = true;
    if (!entry.work.writes()) largest_result_ = std::max(largest_result_, largest_result_in(entry.receipt));
    entry.denial.empty() ? write_reply(entry.work, entry.receipt, output_)
                         : RespWriter(output_).error(entry.denial);
    output_.append(entry.surveyed).append(entry.following);
    waiting_bytes_ -= entry.work.bytes + entry.following.size();
    extra_load_ -= entry.extra_load;
    entries_.pop_front();
  }
}

bool Pipeline::fit_schema(Entry& entry) const {
  std::shared_ptr<const Schema>& schema = entry.work.schema;
  if (entry.receipt.results.empty() || has_every_field(*schema, entry.receipt)) return true;
  // Fields are only ever appended, and this server has applied the version that was read.
  std::shared_ptr<const Schema> latest = feed_.schema();
  if (!latest || !has_every_field(*latest, entry.receipt)) return false;
  schema = std::move(latest);
  return true;
}

void Pipeline::start_next() {
  while (started_ < entries_.size()) {
    const std::shared_ptr<Entry>& next = entries_[started_];
    if (started_ == 0) reading_store_ = !next->work.writes();
    if (started_ == 0 && reading_store_) return read_store();
    if (started_ == 0) publisher_ = next->work.batch.publisher;
    // The broadcaster takes publishers in turn, so after a new login the earlier writes must finish first.
    if (reading_store_ || next->work.batch.publisher != publisher_) return;
    if (next->survey || !next->denial.empty() || !admit_to_stream(next->work)) return;
    ++started_;
    submit(next);
  }
}

bool Pipeline::admit_to_stream(const Work& work) {
  if (work.writes()) {
    read_allowance_ = std::min(read_allowance_ + kReadBytesPerWrite, kAssuredBytes);
    return true;
  }
  if (!largest_result_ || work.batch.commands.size() > kKeysReadInStream) return false;
  const std::size_t cost = work.batch.commands.size() * *largest_result_;
  if (cost > read_allowance_) return false;
  read_allowance_ -= cost;
  return true;
}

void Pipeline::submit(const std::shared_ptr<Entry>& entry) {
  if (!stream_) stream_ = feed_.open_stream(closed_);
  stream_->submit(std::move(entry->work.batch), [entry, wakeup = wakeup_](Receipt receipt) {
    entry->receipt = std::move(receipt);
    entry->done = true;
    wakeup->notify();
  });
}

void Pipeline::read_store() {
  std::vector<std::shared_ptr<Entry>> reads;
  for (std::size_t keys = 0; keys < kKeysReadTogether && started_ < entries_.size(); ++started_) {
    const std::shared_ptr<Entry>& entry = entries_[started_];
    if (entry->work.writes()) break;
    keys += entry->survey ? kKeysReadTogether : entry->work.batch.commands.size();
    reads.push_back(entry);
  }
  feed_.read([reads = std::move(reads), wakeup = wakeup_](const store::ChannelStores* store) {
    for (const std::shared_ptr<Entry>& entry : reads) entry->read(store);
    wakeup->notify();
  });
}

}  // namespace kestrel::resp
