#include "tools/inspect/released_rows.h"

#include <algorithm>

#include "tools/inspect/released_frames.h"

namespace kestrel::inspect::released {
namespace {

constexpr std::size_t kStreams = 3;
constexpr std::size_t kRowHeaderBytes = 48;
constexpr std::size_t kMostRowsKept = 4096;

wire::BulkWindow read_window(Reader& in) {
  const wire::BulkWindow window{.next_row = in.bounded(std::uint64_t{1} << 44U),
                                .rows = in.bounded<std::uint32_t>(wire::kMostStreamWindowRows),
                                .reach = in.bounded<std::uint32_t>(wire::kMostStreamWindowRows),
                                .class_bits = in.bounded<std::uint8_t>(wire::kMostClassBits),
                                .spacing = in.bounded<std::uint8_t>(),
                                .sums = in.bounded<std::uint32_t>(wire::kMostSumsInClass)};
  if (window.rows > window.next_row || window.reach == 0 || window.spacing == 0)
    throw FormatError("a stream has an impossible window");
  return window;
}

}  // namespace

void RowReader::take_manifest(Epoch epoch, Reader body, std::vector<AirUse>& uses) {
  const std::uint64_t serial = body.varint();
  const std::size_t row_bytes = body.bounded<std::uint16_t>();
  if (row_bytes < wire::kLeastStreamRowBytes) throw FormatError("a stream's rows are too short");
  const std::array windows{read_window(body), read_window(body), read_window(body)};
  if (const std::tuple sender(epoch, serial, row_bytes); std::exchange(sender_, sender) != sender)
    streams_.clear();
  if (streams_.empty() || expected_.size() > kMostRowsKept) expected_.clear();
  std::array<std::uint64_t, kStreams> ends{};
  std::ranges::transform(windows, ends.begin(), &wire::BulkWindow::next_row);
  while (streams_.size() < kStreams) streams_.emplace_back(row_bytes, ends[streams_.size()], false);

  std::vector<Id> ids;
  auto number = body.bounded<std::uint32_t>();
  for (auto left = body.varint(); left > 0; --left) {
    const std::size_t role = body.varint();
    const std::size_t stream = role % kStreams;
    Expected& expected = expected_[ids.emplace_back(epoch, number++ & 0xFF'FFFFU)] = {stream, ends[stream]};
    if (role < kStreams) {
      uses.push_back({"headers", kRowHeaderBytes + sizeof(wire::FirstFrame)});
      ++ends[stream];
    } else {
      uses.insert(uses.end(), {{"headers", kRowHeaderBytes}, {"bulk_parity", row_bytes}});
      expected.sum = repair::Sum(windows[stream], ends[stream], static_cast<std::uint8_t>(role / kStreams),
                                 repair::Sum::kShortReach);
      expected.checks = body.fixed<std::uint32_t>();
    }
    std::ranges::copy(body.raw(expected.digest.size()), expected.digest.begin());
  }
  constexpr std::size_t kRoom = 16'000'000;
  for (std::size_t stream = 0; stream < kStreams; ++stream)
    streams_[stream].follow(windows[stream], ends[stream], {.window = kRoom, .running = kRoom});
  for (const Id& id : ids) {
    if (const auto early = waiting_.extract(id)) use(id, early.mapped(), uses);
  }
}

void RowReader::take_row(Epoch epoch, std::uint32_t number, ByteView row, std::vector<AirUse>& uses) {
  if (expected_.contains({epoch, number})) return use({epoch, number}, row, uses);
  if (waiting_.size() > kMostRowsKept) waiting_.clear();
  waiting_.try_emplace({epoch, number}, row.begin(), row.end());
}

void RowReader::use(Id id, ByteView row, std::vector<AirUse>& uses) {
  const Expected expected = expected_.at(id);
  if (wire::short_digest_of(row) != expected.digest) return;
  expected_.erase(id);
  const repair::FrameSink sink = [&](ByteView frame) { read_frames(3, frame, uses); };
  if (expected.sum) return streams_[expected.stream].take_sum(*expected.sum, row, expected.checks, sink);
  streams_[expected.stream].take_row(expected.row, row, sink);
}

}  // namespace kestrel::inspect::released
