#include "tools/loader/batch_sender.h"

#include <cmath>
#include <deque>

#include "base/os/clock.h"
#include "base/record/batch.h"
#include "server/resp/resp_limits.h"

namespace kestrel::loader {
namespace {

/// About one version's worth, so that live updates never wait long behind a batch.
constexpr Duration kAirTimeOfBatch = std::chrono::milliseconds(25);
constexpr std::size_t kMostBatchBytes = 512 * std::size_t{1024};
constexpr std::size_t kMostShareBytes = 64 * std::size_t{1024};
/// A feed that is too busy for one large batch may still take small ones.
constexpr unsigned kMostTriesAtOnce = 3;

/// Spells a plan's steps as one run of batches.
class BatchMaker {
 public:
  explicit BatchMaker(const Shipment& shipment) : shipment_(shipment) {}

  struct Made {
    std::string request;
    std::size_t start = 0;
    std::size_t records = 0;
    std::size_t commands = 0;
    double air_bytes = 0;
    LoadTurns turns_before;
  };

  [[nodiscard]] bool done() const { return next_ == shipment_.plan.size(); }

  Made make(double air_bytes, std::size_t request_bytes) {
    Made batch{.start = next_, .turns_before = turns_};
    BatchText text(shipment_.schema, shipment_.file, shipment_.plan);
    const bool first = next_ == 0;
    for (; !done() && batch.air_bytes <= air_bytes && text.has_room(request_bytes) &&
           batch.records < most_records_;
         ++batch.records) {
      batch.air_bytes += shipment_.plan.air_bytes_of(next_);
      text.add_step(next_++);
    }
    if (first) text.add_declaration();
    for (const std::string& mark : shipment_.marks.commands(first, done())) text.add_command(mark);
    text.add_command(turns_.take(!done()));
    const auto [commands, count] = std::move(text).finish();
    batch.commands = count;
    batch.request = numbers_.next_batch(commands);
    return batch;
  }

  /// Goes back to a batch that was too large, and makes them half its size from there on. A server may still
  /// hold a try of it or of later ones. So the new ones are of another run, behind which those follow a hole,
  /// and of the two that start here only one can take the turns.
  void split(FeedLink& link, const Made& refused) {
    next_ = refused.start;
    turns_ = refused.turns_before;
    reopened_.emplace().open(link);
    numbers_ = *reopened_;
    most_records_ = refused.records / 2;
  }

  /// For a load of which no batch has committed.
  void withdraw(FeedLink& link) {
    shipment_.numbers.spend_next(link);
    if (reopened_) reopened_->spend_next(link);
  }

 private:
  const Shipment& shipment_;
  LoadTurns turns_ = shipment_.turns;
  BatchNumbers numbers_ = shipment_.numbers;
  std::optional<BatchNumbers> reopened_;  ///< As `numbers_` was after the last split.
  std::size_t next_ = 0;
  std::size_t most_records_ = SIZE_MAX;
};

/// Spares the servers a batch that they would certainly refuse. Only they know what it takes on air.
bool may_fit_a_batch(const Shipment& shipment) {
  const std::size_t values = shipment.plan.writes.size() * shipment.file.fields.size();
  return shipment.plan.size() * sizeof(Command) + values * sizeof(std::pair<FieldIndex, Value>) <=
         resp::kMaxTransactionBytes;
}

/// A file that changes nothing still gets a batch, which shows that its source is alive. One with no record
/// of the feed shows no such thing.
bool needs_no_batch(const Shipment& shipment) {
  return !shipment.plan.confirms_values && shipment.plan.size() == 0 && shipment.plan.declaration.empty() &&
         shipment.marks.commands(true, true).empty();
}

}  // namespace

bool send_at_once(FeedLink& link, const Shipment& shipment) {
  if (needs_no_batch(shipment)) return true;
  if (!may_fit_a_batch(shipment)) return false;
  shipment.numbers.open(link);
  BatchMaker maker(shipment);
  BatchMaker::Made batch = maker.make(INFINITY, resp::kMaxTransactionBytes);
  if (!maker.done()) return false;
  unsigned tries = 0;
  const auto read = [&](ReplyReader& replies) {
    try {
      read_batch_replies(replies, batch.commands);
    } catch (const TemporaryError& error) {
      if (batch.records > 1 && ++tries == kMostTriesAtOnce) throw TooLarge(error.what());
      throw;
    }
  };
  try {
    link.send(std::move(batch.request), read);
  } catch (const TooLarge&) {
    shipment.numbers.spend_next(link);
    return false;
  } catch (const Refusal&) {
    shipment.numbers.spend_next(link);
    throw;
  }
  return true;
}

void send_shares(FeedLink& link, const Shipment& shipment) {
  BatchNumbers numbers;
  const std::vector<std::size_t>& shared = shipment.plan.shared;
  for (auto next = shared.begin(); next != shared.end();) {
    BatchText text(shipment.schema, shipment.file, shipment.plan);
    while (next != shared.end() && text.has_room(kMostShareBytes)) text.add_share(*next++);
    const auto [commands, count] = std::move(text).finish();
    numbers.open(link);
    link.send(numbers.next_batch(commands),
              [count = count](ReplyReader& replies) { read_batch_replies(replies, count); });
  }
}

void send_in_parts(FeedLink& link, const Shipment& shipment, double air_bytes_per_second,
                   const std::function<void(std::size_t)>& on_progress) {
  shipment.numbers.open(link);
  BatchMaker maker(shipment);
  std::deque<BatchMaker::Made> unanswered;
  std::size_t acknowledged = 0;
  Instant due = os::local_now();
  const auto next = [&]() -> std::optional<std::string> {
    if (maker.done()) return std::nullopt;
    BatchMaker::Made& batch =
        unanswered.emplace_back(maker.make(air_bytes_per_second * seconds(kAirTimeOfBatch), kMostBatchBytes));
    os::sleep_until(due);
    // Time lost to a slow feed is not made up for.
    due = std::max(due, os::local_now() - kAirTimeOfBatch) +
          from_seconds(batch.air_bytes / air_bytes_per_second);
    return std::move(batch.request);
  };
  const auto read = [&](ReplyReader& replies) {
    try {
      read_batch_replies(replies, unanswered.front().commands);
    } catch (const TooLargeForNow& error) {
      if (unanswered.front().records > 1) throw TooLarge(error.what());
      throw;
    }
    acknowledged += unanswered.front().records;
    unanswered.pop_front();
    on_progress(acknowledged);
  };
  while (!maker.done()) {
    try {
      link.run({kBatchesInFlight, next, read});
    } catch (const Refusal& refusal) {
      if (dynamic_cast<const TooLarge*>(&refusal) == nullptr || unanswered.front().records < 2) {
        // The later batches need no withdrawing, since they follow a hole or are parts of a load that never
        // began.
        if (acknowledged == 0) maker.withdraw(link);
        throw;
      }
      maker.split(link, unanswered.front());
      unanswered.clear();
    }
  }
}

}  // namespace kestrel::loader
