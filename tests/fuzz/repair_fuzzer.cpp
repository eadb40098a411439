// A true stream of reports, in blocks and in rows, and its repair, lost, repeated, reordered and forged as
// the input says.
#include <numeric>

#include "format/repair/report_receiver.h"
#include "format/repair/stream_record.h"
#include "server/broadcast/repair_source.h"
#include "tests/fuzz/fuzz_target.h"

namespace kestrel::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr wire::StreamId kStream{.epoch = 1, .row_bytes = 64};
constexpr Version kVersions = 60;
constexpr Duration kInterval = 25ms;
constexpr std::size_t kPartBytes = 200;

struct Row {
  wire::PacketId id;
  Bytes bytes;
};

struct TrueAir {
  std::deque<Bytes> records;  ///< From version 1.
  std::deque<Bytes> digests;
  std::vector<std::variant<wire::Frame, Row>> messages;

  [[nodiscard]] std::uint32_t next_number() const { return static_cast<std::uint32_t>(messages.size()); }

  void add_report(Version version, wire::StreamOffset offset, ByteView record) {
    for (std::size_t at = 0; at < record.size(); at += kPartBytes) {
      messages.emplace_back(wire::ReportFrame{
          kStream, kFirstSection, version, offset, static_cast<std::uint32_t>(record.size()),
          static_cast<std::uint32_t>(at), record.subspan(at, std::min(kPartBytes, record.size() - at))});
    }
  }

  void add_rows(Version version, wire::StreamOffset offset, ByteView record) {
    const auto size = static_cast<std::uint32_t>(record.size());
    wire::ReportFrame frame{kStream, kFirstSection, version, offset, size, 0, {}, {size, next_number()}};
    const std::size_t place = messages.size();
    messages.emplace_back();
    Bytes& row_digests = digests.emplace_back();
    for (std::uint32_t index = 0; index < frame.row_count(); ++index) {
      const ByteView row = record.subspan(frame.row(index).at, frame.row(index).size);
      Writer(row_digests).raw(wire::short_digest_of(row));
      messages.emplace_back(Row{{wire::Flow::kReportRows, kStream.epoch, frame.rows.first_number + index},
                                {row.begin(), row.end()}});
    }
    frame.rows.digests = row_digests;
    messages[place] = frame;
  }

  void add_repair(broadcast::RepairSource& source, std::size_t count,
                  std::optional<std::uint64_t> short_from) {
    wire::RepairFrame frame{
        .stream = kStream, .windows = {source.window()}, .short_from = {short_from.value_or(0)}};
    wire::RepairFrame::Sums& sums = short_from ? frame.short_sums : frame.long_sums;
    sums.first_number = next_number();
    const std::size_t place = messages.size();
    messages.emplace_back();
    while (sums.packets.size() < count) {
      const repair::RowSum sum{frame.window_of(sums, kFirstSection),
                               short_from ? std::uint8_t{0} : source.next_class(),
                               sums.first({.epoch = kStream.epoch}) + sums.packets.size()};
      Bytes row = source.sum(sum);
      sums.packets.push_back({kFirstSection, sum.row_class, wire::short_digest_of(row)});
      messages.emplace_back(Row{sum.packet, std::move(row)});
    }
    messages[place] = std::move(frame);
  }
};

const TrueAir& true_air() {
  static const TrueAir kAir = [] {
    TrueAir air;
    broadcast::RepairSource source(kStream.row_bytes, {});
    wire::StreamOffset offset = 0;
    for (Version version = 1; version <= kVersions; ++version) {
      const Instant now(version * kInterval);
      Bytes body(version * version * 31 % 500);
      std::iota(body.begin(), body.end(), version);
      const Bytes& record = air.records.emplace_back(repair::make_record(version, body));
      version % 3 == 0 ? air.add_report(version, offset, record) : air.add_rows(version, offset, record);
      source.add(std::exchange(offset, offset + record.size()), record, now);
      const std::size_t due = source.advance({30 * kInterval, 1'000'000, 15'000, kInterval}, now);
      air.add_repair(source, 1, source.short_from(offset - record.size()));
      air.add_repair(source, due, std::nullopt);
    }
    return air;
  }();
  return kAir;
}

void take_reports(repair::ReportStream& stream, Instant now) {
  do {
    while (const std::optional<repair::StreamRecord> record = stream.next()) {
      Bytes scratch;
      insist(record->version > stream.taken(), "reports come out of order");
      insist(std::ranges::equal(stream.body(*record, scratch),
                                repair::open_record(true_air().records.at(record->version - 1)).second),
             "a report differs from the one that was sent");
      stream.advance(*record, now);
    }
  } while (stream.give_up({.for_repair = 1s}, now));
  stream.discard_before(std::min(stream.cursor(), stream.window_start()));
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs(2);
  for (std::size_t message = 0; message < true_air().messages.size(); ++message) {
    Writer(inputs[0]).raw(Bytes{1, 0});
    Writer(inputs[1]).raw(Bytes{static_cast<std::uint8_t>(message % 50 == 49 ? 20 : 1), 0});
  }
  return inputs;
}

/// Each step says how far to move among the messages, and which byte of a row to forge, if any.
void try_input(ByteView input) {
  const auto& messages = true_air().messages;
  repair::ReportReceiver receiver;
  std::size_t place = SIZE_MAX;
  Instant now;
  for (Reader steps(input); steps.remaining() >= 2; now += 5ms) {
    place += steps.fixed<std::int8_t>();
    const std::size_t forged = steps.fixed<std::uint8_t>();
    if (place >= messages.size()) continue;
    if (const auto* frame = std::get_if<wire::Frame>(&messages[place])) {
      receiver.take(*frame, {.label = {.epoch = kStream.epoch}, .arrival = now});
    } else {
      Row row = std::get<Row>(messages[place]);
      if (forged != 0) ++row.bytes[forged % row.bytes.size()];
      receiver.take({row.id, row.bytes}, now);
    }
    take_reports(receiver.stream(kFirstSection), now);
  }
}

}  // namespace kestrel::fuzz
