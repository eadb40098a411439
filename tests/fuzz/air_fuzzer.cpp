// Well-signed blocks with any frames in them, and any repair that those vouch for, into a terminal that is
// being asked for answers.
#include "format/repair/air_receiver.h"
#include "format/repair/stream_record.h"
#include "format/wire/seal.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(5);
constexpr Epoch kEpoch = 1;
/// From this variant on, a block's reports follow it in rows. Each later one loses one of those.
constexpr unsigned kInRows = 3;

/// Signs what it is given, and supplies the checksums and digests that a mutation would spoil.
class Sender {
 public:
  explicit Sender(core::TerminalCore& terminal) : terminal_(terminal) {}

  void send_block(wire::Traffic traffic, unsigned variant, Bytes payload, Instant now) {
    mend_and_note(payload);
    std::vector<Bytes> rows;
    if (variant >= kInRows) move_to_rows(payload, rows);
    const wire::BlockLabel label{traffic, kEpoch, variant == 1 ? 2U : 1U, variant == 2 ? 2U : 1U, true};
    for (const Bytes& datagram : encoder_.write(label, payload)) terminal_.receive(datagram, now);
    for (std::size_t place = 0; place < rows.size(); ++place) {
      if (place + 1 != variant - kInRows) terminal_.receive(rows[place], now);
    }
  }

  /// As one of the packets of the last repair frame.
  void send_repair(std::size_t index, ByteView row, Instant now) {
    wire::RepairFrame frame = repair_;
    const std::size_t short_ones = frame.short_sums.packets.size();
    wire::RepairFrame::Sums& sums = index < short_ones ? frame.short_sums : frame.long_sums;
    if (index >= short_ones) index -= short_ones;
    if (index >= sums.packets.size()) return;
    if (std::exchange(sums.packets[index].digest, wire::short_digest_of(row)) != sums.packets[index].digest) {
      Bytes payload;
      wire::write_frame(payload, frame);
      send_block(wire::Traffic::kReport, 0, payload, now);
    }
    terminal_.receive(wire::write_packet({sums.first({.epoch = kEpoch}) + index, row}), now);
  }

 private:
  void move_to_rows(Bytes& payload, std::vector<Bytes>& rows) try {
    Bytes moved;
    for (Reader in(payload); !in.done();) {
      wire::Frame frame = wire::read_frame(in).value_or(wire::ModelFrame());
      Bytes digests;
      if (auto* report = std::get_if<wire::ReportFrame>(&frame);
          report != nullptr && !report->bytes.empty()) {
        const ByteView bytes = std::exchange(report->bytes, {});
        report->rows = {static_cast<std::uint32_t>(bytes.size()), rows_sent_};
        for (std::size_t place = 0; place < report->row_count(); ++place) {
          const ByteView row = bytes.subspan(report->row(place).at - report->at, report->row(place).size);
          Writer(digests).raw(wire::short_digest_of(row));
          rows.push_back(wire::write_packet({{wire::Flow::kReportRows, kEpoch, rows_sent_++}, row}));
        }
        report->rows.digests = digests;
      }
      wire::write_frame(moved, frame);
    }
    payload = std::move(moved);
  } catch (const FormatError&) {
    return;  // The terminal is to meet the same fault.
  }

  void mend_and_note(Bytes& payload) try {
    for (Reader in(payload); !in.done();) {
      const wire::Frame frame = wire::read_frame(in).value_or(wire::ModelFrame());
      if (const auto* repair = std::get_if<wire::RepairFrame>(&frame)) repair_ = *repair;
      const auto* report = std::get_if<wire::ReportFrame>(&frame);
      if (report == nullptr || report->bytes.size() < repair::kLeastRecordBytes) continue;
      const ByteView covered = report->bytes.first(report->bytes.size() - sizeof(wire::Checksum));
      const wire::Checksum checksum = wire::checksum_of(covered);
      std::memcpy(&payload[covered.data() + covered.size() - payload.data()], &checksum, sizeof checksum);
    }
  } catch (const FormatError&) {
    return;  // The terminal is to meet the same fault.
  }

  core::TerminalCore& terminal_;
  wire::SealWriter encoder_{Rig::kFeed, sample_air().key, kMaxPacketBytes};
  wire::RepairFrame repair_;
  std::uint32_t rows_sent_ = 0;
};

/// A piece is the ticks since the last one, a byte for the traffic and a number, and the payload or the row.
void play(ByteView input, Listener& listener) {
  Sender sender(listener.core);
  Instant now = sample_air().start;
  for (const ByteView piece : pieces_of(input)) {
    if (piece.size() < 2) continue;
    now += piece[0] * kTick;
    const auto traffic = static_cast<wire::Traffic>(piece[1] % 3);
    if (traffic == wire::Traffic::kRepair) {
      sender.send_repair(piece[1] / 3, piece.subspan(2), now);
    } else {
      sender.send_block(traffic, piece[1] / 3, {piece.begin() + 2, piece.end()}, now);
    }
    listener.advance(now);
  }
}

/// The sample air, less the blocks of one traffic from the `first` up to the `end`.
Bytes seed(wire::Traffic lossy, std::size_t first, std::size_t end, unsigned variant = 0) {
  const SampleAir& air = sample_air();
  repair::AirReceiver receiver(Rig::kFeed, air.settings.root_key);
  Bytes input;
  Instant last = air.start;
  std::size_t blocks = 0;
  std::size_t rows = 0;
  for (const auto& [arrival, datagram] : air.datagrams) {
    const auto add = [&, at = arrival](wire::Traffic traffic, std::size_t number, ByteView bytes) {
      Bytes piece = {static_cast<std::uint8_t>((at - std::exchange(last, at)) / kTick),
                     static_cast<std::uint8_t>(number * 3 + static_cast<std::size_t>(traffic))};
      Writer(piece).raw(bytes);
      append_piece(input, piece);
    };
    receiver.receive(
        datagram, arrival,
        [&](const wire::Block& block) {
          const wire::Traffic traffic = block.label.traffic;
          if (traffic == wire::Traffic::kReport) rows = 0;
          if (traffic == lossy) ++blocks;
          if (traffic != lossy || blocks < first || blocks >= end) add(traffic, variant, block.payload);
        },
        [&](const wire::RowPacket& packet, Instant) { add(wire::Traffic::kRepair, rows++, packet.row); });
  }
  return input;
}

}  // namespace

std::vector<Bytes> seeds() {
  using enum wire::Traffic;
  return {seed(kReport, 0, 0), seed(kReport, 3, 4),          seed(kReport, 3, 6),
          seed(kBulk, 2, 6),   seed(kReport, 3, 4, kInRows), seed(kReport, 0, 0, kInRows + 2)};
}

void try_input(ByteView input) {
  Listener listener;
  listener.open_reads();
  try {
    play(input, listener);
  } catch (const InputError& error) {
    throw std::logic_error(std::string("the air must never make a terminal throw: ") + error.what());
  }
  // This may be the first to decode a report. A terminal then warns that its cache was not saved.
  listener.core.save_cache([](ByteView) {});
}

}  // namespace kestrel::fuzz
