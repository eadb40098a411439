#include "tools/loader/batch_sender.h"

#include <cmath>
#include <deque>

#include "base/os/clock.h"
#include "base/record/batch.h"
#include "server/resp/resp_limits.h"
#include "server/resp/resp_writer.h"

namespace kestrel::loader {
namespace {

/// About one version's worth, so that live updates never wait long behind a batch.
constexpr Duration kAirTimeOfBatch = std::chrono::milliseconds(25);
constexpr std::size_t kMostBatchBytes = 512 * std::size_t{1024};
/// The servers keep the whole of a deleted record for each old version on air.
constexpr std::uint32_t kAirBytesForADelete = 128;
/// A feed that is too busy for one large batch may still take small ones.
constexpr unsigned kMostTriesAtOnce = 3;

/// Spells the writes and then the deletes as one run of commands.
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

  [[nodiscard]] bool done() const { return next_ == shipment_.differences.size(); }

  Made make(double air_bytes, std::size_t request_bytes) {
    Made batch{.start = next_, .turns_before = turns_};
    std::string commands;
    const bool first = next_ == 0;
    for (; !done() && batch.air_bytes <= air_bytes && commands.size() < request_bytes &&
           batch.records < most_records_;
         ++batch.records)
      batch.air_bytes += append_command(next_++, commands);
    std::vector<std::string> marks = shipment_.marks.commands(first, done());
    marks.push_back(turns_.take(!done()));
    if (shipment_.series != kNoSeries)
      marks.push_back(request_of({"KESTREL.LOAD", "FOR", std::to_string(shipment_.series)}));
    for (const std::string& mark : marks) commands += mark;
    batch.commands = batch.records + marks.size();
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

  void read_replies(ReplyReader& replies, const Made& batch) const {
    const Reply results = read_batch_replies(replies, batch.commands);
    const Differences& differences = shipment_.differences;
    for (std::size_t at = std::max(batch.start, differences.writes.size()); at < batch.start + batch.records;
         ++at) {
      // The first result is KESTREL.BATCH's.
      if (results.is_array() && results[1 + at - batch.start].is_zero())
        shipment_.on_kept(differences.deletes[at - differences.writes.size()]);
    }
  }

 private:
  std::uint32_t append_command(std::size_t number, std::string& request) const {
    const Differences& differences = shipment_.differences;
    if (number >= differences.writes.size()) {
      request += request_of({"DEL", differences.deletes[number - differences.writes.size()]});
      return kAirBytesForADelete;
    }
    // Every column is sent, so that the record equals its row even if somebody has changed it since it was
    // read.
    const RecordToWrite& write = differences.writes[number];
    const importer::ImportedFile& file = shipment_.file;
    const Row row = file.records.row(write.index);
    resp::RespWriter out(request);
    const auto add = [&](FieldIndex field) {
      out.bulk(shipment_.schema.fields[field].name);
      out.bulk(format_value(shipment_.schema.fields[field], row[field]));
    };
    out.array(4 + 2 * file.fields.size());
    out.bulk("HSET");
    out.bulk(file.records.key(write.index));
    add(kKeyField);
    for (const FieldIndex field : file.fields) add(field);
    return write.air_bytes;
  }

  const Shipment& shipment_;
  LoadTurns turns_ = shipment_.turns;
  BatchNumbers numbers_ = shipment_.numbers;
  std::optional<BatchNumbers> reopened_;  ///< As `numbers_` was after the last split.
  std::size_t next_ = 0;
  std::size_t most_records_ = SIZE_MAX;
};

/// Spares the servers a batch that they would certainly refuse. Only they know what it takes on air.
bool may_fit_a_batch(const Shipment& shipment) {
  const std::size_t values = shipment.differences.writes.size() * shipment.file.fields.size();
  return shipment.differences.size() * sizeof(Command) + values * sizeof(std::pair<FieldIndex, Value>) <=
         resp::kMaxTransactionBytes;
}

/// A file that changes nothing still gets a batch, which shows that its source is alive. One with no records
/// shows no such thing.
bool needs_no_batch(const Shipment& shipment) {
  return shipment.file.records.size() == 0 && shipment.differences.size() == 0 &&
         shipment.marks.commands(true, true).empty();
}

}  // namespace

std::uint64_t air_bytes_of(const Differences& differences) {
  std::uint64_t total = kAirBytesForADelete * differences.deletes.size();
  for (const RecordToWrite& write : differences.writes) total += write.air_bytes;
  return total;
}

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
      maker.read_replies(replies, batch);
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
      maker.read_replies(replies, unanswered.front());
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
