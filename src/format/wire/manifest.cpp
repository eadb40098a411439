#include "format/wire/manifest.h"

#include "base/record/limits.h"

namespace kestrel::wire {
namespace {

constexpr std::uint64_t kMostRowNumber = std::uint64_t{1} << 44U;

BulkWindow read_window(Reader& in, std::size_t row_bytes) {
  const std::size_t most_rows = std::min(kMostStreamWindowRows, kMostStreamWindowBytes / row_bytes);
  const BulkWindow window{.next_row = in.bounded(kMostRowNumber),
                          .rows = in.bounded<std::uint32_t>(most_rows),
                          .reach = in.bounded<std::uint32_t>(most_rows),
                          .class_bits = in.bounded<std::uint8_t>(kMostClassBits),
                          .spacing = in.bounded<std::uint8_t>(),
                          .sums = in.bounded<std::uint32_t>(kMostSumsInClass)};
  if (window.rows > std::min<std::uint64_t>(window.next_row, window.reach))
    throw FormatError("a stream's window has more rows than it can");
  if (window.reach == 0 || window.spacing == 0) throw FormatError("a stream's sums have no rows");
  return window;
}

}  // namespace

const BulkWindow* ManifestFrame::window_of(BulkStream stream) const {
  const auto found = std::ranges::find(streams, stream, &Stream::name);
  return found == streams.end() ? nullptr : &found->window;
}

void write_manifest(Writer& out, const ManifestFrame& frame) {
  out.varint(frame.serial);
  out.varint(frame.row_bytes);
  out.varint(frame.streams.size());
  for (const auto& [name, window] : frame.streams) {
    out.varint(name);
    out.varint(window.next_row);
    out.varint(window.rows);
    out.varint(window.reach);
    out.varint(window.class_bits);
    out.varint(window.spacing);
    out.varint(window.sums);
  }
  out.varint(frame.first_number);
  out.varint(frame.packets.size());
  for (const ManifestFrame::Packet& packet : frame.packets) {
    out.varint(std::uint64_t{packet.sum} * kMostBulkStreams + packet.stream);
    if (packet.sum > 0) out.fixed(packet.checks);
    out.raw(packet.digest);
  }
}

ManifestFrame read_manifest(Reader& in) {
  ManifestFrame frame{.serial = in.bounded<std::uint32_t>(),
                      .row_bytes = in.bounded<std::uint16_t>(kMaxPacketBytes)};
  if (frame.row_bytes < kLeastStreamRowBytes) throw FormatError("a stream's rows are too short");
  for (auto left = in.bounded(kMostBulkStreams); left > 0; --left) {
    const BulkStream name{in.bounded<std::uint8_t>(kMostBulkStreams - 1)};
    if (frame.window_of(name) != nullptr) throw FormatError("a manifest has a stream twice");
    frame.streams.push_back({name, read_window(in, frame.row_bytes)});
  }
  frame.first_number = in.bounded<std::uint32_t>();
  frame.packets.resize(in.bounded(in.remaining() / sizeof(ShortDigest)));
  for (ManifestFrame::Packet& packet : frame.packets) {
    const auto role = in.bounded<std::uint32_t>((UINT8_MAX + 1) * kMostBulkStreams - 1);
    packet.stream = static_cast<BulkStream>(role % kMostBulkStreams);
    packet.sum = static_cast<std::uint8_t>(role / kMostBulkStreams);
    if (packet.sum > 0) packet.checks = in.fixed<Checksum>();
    std::ranges::copy(in.raw(packet.digest.size()), packet.digest.begin());
  }
  return frame;
}

}  // namespace kestrel::wire
