#include "tools/loader/batch_sender.h"

#include <fmt/format.h>

#include <deque>
#include <random>

#include "base/os/clock.h"
#include "server/resp/resp_writer.h"

namespace kestrel::loader {
namespace {

/// About one version's worth, so that live updates never wait long behind a batch.
constexpr Duration kAirTimeOfBatch = std::chrono::milliseconds(25);
constexpr std::size_t kMostBatchBytes = 512 * std::size_t{1024};
constexpr std::size_t kBatchesInFlight = 16;
/// The servers keep the whole of a deleted record for each old version on air.
constexpr std::uint32_t kAirBytesForADelete = 128;

std::string fresh_series() {
  std::random_device source;
  return fmt::format("load-{:016x}", std::uniform_int_distribution<std::uint64_t>()(source));
}

/// Spells the writes and then the deletes as one run of commands.
class BatchMaker {
 public:
  BatchMaker(const Schema& schema, const importer::ImportedFile& file, const Differences& differences)
      : schema_(schema), file_(file), differences_(differences) {}

  struct Made {
    std::string request;
    std::size_t commands = 0;
    double air_bytes = 0;
  };

  [[nodiscard]] bool done() const {
    return next_ == differences_.writes.size() + differences_.deletes.size();
  }

  Made make(double air_bytes) {
    Made batch;
    append_request(batch.request, {"MULTI"});
    append_request(batch.request, {"KESTREL.BATCH", series_, std::to_string(++sequence_)});
    for (; !done() && batch.air_bytes <= air_bytes && batch.request.size() < kMostBatchBytes;
         ++batch.commands) {
      batch.air_bytes += append_command(next_++, batch.request);
    }
    append_request(batch.request, {"EXEC"});
    return batch;
  }

 private:
  std::uint32_t append_command(std::size_t number, std::string& request) const {
    if (number >= differences_.writes.size()) {
      append_request(request, {"DEL", differences_.deletes[number - differences_.writes.size()]});
      return kAirBytesForADelete;
    }
    // Every column is sent, so that the record equals its row even if somebody has changed it since it was
    // read.
    const RecordToWrite& write = differences_.writes[number];
    const Row row = file_.records.row(write.index);
    resp::RespWriter out(request);
    const auto add = [&](FieldIndex field) {
      out.bulk(schema_.fields[field].name);
      out.bulk(format_value(schema_.fields[field], row[field]));
    };
    out.array(4 + 2 * file_.fields.size());
    out.bulk("HSET");
    out.bulk(file_.records.key(write.index));
    add(kKeyField);
    for (const FieldIndex field : file_.fields) add(field);
    return write.air_bytes;
  }

  const Schema& schema_;
  const importer::ImportedFile& file_;
  const Differences& differences_;
  std::string series_ = fresh_series();
  std::uint64_t sequence_ = 0;
  std::size_t next_ = 0;
};

}  // namespace

std::uint64_t air_bytes_of(const Differences& differences) {
  std::uint64_t total = kAirBytesForADelete * differences.deletes.size();
  for (const RecordToWrite& write : differences.writes) total += write.air_bytes;
  return total;
}

void send_differences(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
                      const Differences& differences, double air_bytes_per_second,
                      const std::function<void(std::size_t)>& on_progress) {
  BatchMaker maker(schema, file, differences);
  std::deque<std::size_t> unanswered_sizes;
  std::size_t acknowledged = 0;
  Instant due = os::local_now();
  const auto next = [&]() -> std::optional<std::string> {
    if (maker.done()) return std::nullopt;
    BatchMaker::Made batch = maker.make(air_bytes_per_second * seconds(kAirTimeOfBatch));
    os::sleep_until(due);
    // Time lost to a slow feed is not made up for.
    due = std::max(due, os::local_now() - kAirTimeOfBatch) +
          from_seconds(batch.air_bytes / air_bytes_per_second);
    unanswered_sizes.push_back(batch.commands);
    return std::move(batch.request);
  };
  const auto read = [&](ReplyReader& replies) {
    constexpr std::size_t kFramingCommands = 3;
    for (std::size_t left = unanswered_sizes.front() + kFramingCommands; left > 0; --left) replies.next();
    acknowledged += unanswered_sizes.front();
    unanswered_sizes.pop_front();
    on_progress(acknowledged);
  };
  link.run({kBatchesInFlight, next, read});
}

}  // namespace kestrel::loader
