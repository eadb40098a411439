#include "server/broadcast/report_channel.h"

#include <algorithm>

#include "base/record/limits.h"
#include "format/wire/frames.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPieceBytes = 16 * 1024;
// A block's packets are spaced out, so that one burst of loss takes few of them. Its data and enough parity
// for ordinary loss come before the next report, because a terminal that hears that one first has a gap.

constexpr Duration kTrailingSpan = 30ms;
// Seven times the mean of the bursts that satellite links show. A longer one needs the second chance.
constexpr Duration kLongestBurst = 17ms;
// Terminals have stopped waiting for a second chance that is this late.
constexpr Duration kRepeatTooLate = kRepeatAfter + 1s;

}  // namespace

std::size_t ReportChannel::add(const Commit& commit, Instant now) {
  Bytes bytes;
  Writer out(bytes);
  write_commit(out, commit);
  const auto parts = static_cast<std::uint32_t>((bytes.size() + kPieceBytes - 1) / kPieceBytes);
  for (std::uint32_t part = 0; part < parts; ++part) {
    const ByteView rest = ByteView(bytes).subspan(part * kPieceBytes);
    auto frame = std::make_shared<Bytes>();
    wire::write_frame(*frame, wire::ReportFrame{commit.version, part, parts,
                                                rest.first(std::min(rest.size(), kPieceBytes))});
    kept_.push_back({commit.version, part + 1 == parts, now, std::move(frame)});
    kept_bytes_ += kept_.back().frame->size();
    if (open_) queue(kept_.back());
  }
  // Kept by amount too, because a long outage must not empty what a takeover has to replay.
  while (now - kept_.front().at > kOnAirDeadline &&
         (commit.version - kept_.front().version > kReplayableVersions || kept_bytes_ > kReplayableBytes)) {
    kept_bytes_ -= kept_.front().frame->size();
    kept_.pop_front();
  }
  return bytes.size();
}

Duration ReportChannel::age_after(Version version, Instant now) const {
  const auto first = std::ranges::upper_bound(kept_, version, {}, &Piece::version);
  return first == kept_.end() ? Duration::zero() : now - first->at;
}

void ReportChannel::queue(const Piece& piece) {
  waiting_.push_back(piece);
  backlog_bytes_ += piece.frame->size();
}

void ReportChannel::open(Version heard) {
  close();
  open_ = true;
  for (const Piece& piece : kept_) {
    if (piece.version > heard) queue(piece);
  }
  sent_ = 0;
}

void ReportChannel::close() {
  open_ = false;
  waiting_.clear();
  repeats_.clear();
  front_.clear();
  trailing_.clear();
  backlog_bytes_ = 0;
}

void ReportChannel::prepare(Instant now, const ReportPace& pace, BlockMaker& maker,
                            const BeaconWriter& beacon) {
  if (waiting_.empty() || !front_.empty()) return;
  if (now < hold_until_ && backlog_bytes_ < pace.capacity) return;

  Bytes payload;
  const bool with_certificate = beacon(payload, sent_);
  do {
    Piece piece = std::move(waiting_.front());
    waiting_.pop_front();
    backlog_bytes_ -= piece.frame->size();
    Writer(payload).raw(*piece.frame);
    if (piece.last) sent_ = piece.version;
    piece.at = now;
    repeats_.push_back(std::move(piece));
  } while (!waiting_.empty() && payload.size() + waiting_.front().frame->size() <= pace.capacity);
  std::vector<Bytes> packets = maker.seal(wire::Channel::kReport, payload, with_certificate,
                                          seconds(kLongestBurst) / seconds(pace.front_span));
  const std::size_t overhead = packets.size() * packets.front().size() - payload.size();
  hold_until_ = now + std::min(from_seconds(static_cast<double>(overhead) / pace.parity_rate), kLongestHold);
  const std::size_t data_packets = packets.size() - overhead / packets.front().size();
  spread(std::move(packets), data_packets, pace.front_span, now);
  while (now - repeats_.front().at > kRepeatTooLate) repeats_.pop_front();
}

void ReportChannel::spread(std::vector<Bytes> packets, std::size_t data_packets, Duration front_span,
                           Instant now) {
  const std::size_t trailing = (packets.size() - data_packets + 1) / 2;
  const std::size_t front = packets.size() - trailing;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    backlog_bytes_ += packets[index].size();
    if (index < front) {
      front_.emplace_back(now + front_span * index / front, std::move(packets[index]));
    } else {
      trailing_.emplace(now + front_span + kTrailingSpan * (index - front + 1) / trailing,
                        std::move(packets[index]));
    }
  }
}

std::optional<Bytes> ReportChannel::take_packet(Instant now) {
  std::optional<Bytes> packet;
  if (!trailing_.empty() && trailing_.begin()->first <= now) {
    packet = std::move(trailing_.extract(trailing_.begin()).mapped());
  } else if (!front_.empty() && front_.front().first <= now) {
    packet = std::move(front_.front().second);
    front_.pop_front();
  }
  if (packet) backlog_bytes_ -= packet->size();
  return packet;
}

bool ReportChannel::write_repeat(Instant now, Bytes& payload) {
  if (repeats_.empty() || now - repeats_.front().at < kRepeatAfter) return false;
  Writer(payload).raw(*repeats_.front().frame);
  repeats_.pop_front();
  return true;
}

}  // namespace kestrel::broadcast
