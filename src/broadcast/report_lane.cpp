#include "broadcast/report_lane.h"

#include "record/limits.h"
#include "wire/frames.h"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPieceBytes = 16 * 1024;
// A block's packets are spaced over this time, so that one burst of loss takes few of them.
constexpr Duration kSpread = 40ms;
// Terminals have stopped waiting for a second chance that is this late.
constexpr Duration kRepeatTooLate = kRepeatAfter + 1s;

}  // namespace

std::size_t ReportLane::add(const Commit& commit, Instant now) {
  Bytes bytes;
  Writer out(bytes);
  write_commit(out, commit);
  const auto parts = static_cast<std::uint32_t>((bytes.size() + kPieceBytes - 1) / kPieceBytes);
  for (std::uint32_t part = 0; part < parts; ++part) {
    const ByteView rest = ByteView(bytes).subspan(part * kPieceBytes);
    auto frame = std::make_shared<Bytes>();
    write_frame(*frame,
                ReportFrame{commit.version, part, parts, rest.first(std::min(rest.size(), kPieceBytes))});
    kept_.push_back({commit.version, part + 1 == parts, now, std::move(frame)});
    if (open_) queue(kept_.back());
  }
  // Counted in versions too, because a long stall must not empty what a takeover has to replay.
  constexpr Version kLeastKept = kOnAirDeadline / 100ms;
  while (now - kept_.front().at > kOnAirDeadline && commit.version - kept_.front().version > kLeastKept) {
    kept_.pop_front();
  }
  return bytes.size();
}

void ReportLane::queue(const Piece& piece) {
  waiting_.push_back(piece);
  backlog_bytes_ += piece.frame->size();
}

void ReportLane::open(Version heard) {
  close();
  open_ = true;
  for (const Piece& piece : kept_) {
    if (piece.version > heard) queue(piece);
  }
  sent_ = 0;
}

void ReportLane::close() {
  open_ = false;
  waiting_.clear();
  repeats_.clear();
  packets_.clear();
  backlog_bytes_ = 0;
}

void ReportLane::prepare(Instant now, const ReportPace& pace, BlockMaker& maker, const BeaconWriter& beacon) {
  const bool behind = !packets_.empty() && packets_.rbegin()->first < now;
  if (waiting_.empty() || behind) return;
  if (now < hold_until_ && backlog_bytes_ < pace.capacity) return;
  // A backlog leaves in full blocks, one after another, rather than all at once.
  if (packets_.size() > kMaxBlockPackets / 2) return;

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
  std::vector<Bytes> packets = maker.seal(Lane::kReport, payload, with_certificate);
  const std::size_t overhead = packets.size() * packets.front().size() - payload.size();
  hold_until_ = now + std::min(from_seconds(static_cast<double>(overhead) / pace.parity_rate), kLongestHold);
  spread(std::move(packets), now);
  while (now - repeats_.front().at > kRepeatTooLate) repeats_.pop_front();
}

void ReportLane::spread(std::vector<Bytes> packets, Instant now) {
  const Duration step = kSpread / packets.size();
  for (Bytes& packet : packets) {
    backlog_bytes_ += packet.size();
    packets_.emplace(now, std::move(packet));
    now += step;
  }
}

std::optional<Bytes> ReportLane::take_packet(Instant now) {
  if (packets_.empty() || packets_.begin()->first > now) return std::nullopt;
  Bytes packet = std::move(packets_.extract(packets_.begin()).mapped());
  backlog_bytes_ -= packet.size();
  return packet;
}

bool ReportLane::write_repeat(Instant now, Bytes& payload) {
  if (repeats_.empty() || now - repeats_.front().at < kRepeatAfter) return false;
  Writer(payload).raw(*repeats_.front().frame);
  repeats_.pop_front();
  return true;
}

}  // namespace kestrel
