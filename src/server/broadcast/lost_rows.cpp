#include "server/broadcast/lost_rows.h"

#include "base/record/assert.h"
#include "format/wire/frames.h"
#include "format/wire/seal.h"

namespace kestrel::broadcast {
namespace {

/// Credit fades over this long. So a sound link saves up for a hole as long as rows are kept, and no more.
constexpr Duration kCreditMemory = LostRows::kLongestKept * LostRows::kNewForEachRepeat;
/// A terminal takes a late row for this many of its stream's windows, and a little longer.
constexpr double kWindowsKept = 1.5;
/// The rest of a row's life is for the monitors to name it, and for a second try.
constexpr double kMostStalenessToRelyOn = 2.0 / 3;

}  // namespace

void LostRows::sent(const Bytes& datagram, Instant now) {
  const double faded = seconds(std::min(now - std::exchange(credited_, now), kCreditMemory));
  credit_ = credit_ * (1 - faded / seconds(kCreditMemory)) + 1.0 / kNewForEachRepeat;
  const wire::AirPacket packet = wire::peek_packet(datagram).value();
  if (packet.id.flow == wire::Flow::kBulk) sent_packet(packet.id.number, datagram, now);
  if (packet.id.flow != wire::Flow::kManifests) return;
  sent_manifest(packet, datagram);
  forget_stale_rows(now);
}

void LostRows::sent_manifest(const wire::AirPacket& packet, const Bytes& datagram) {
  const wire::Seal seal = wire::read_seal(feed_, packet).value();
  manifests_.push_back({std::make_shared<const Bytes>(datagram), wire::as_manifest(seal.payload).value()});
  name_ = {seal.label.lineage, seal.label.epoch, manifests_.back().frame.serial, packet.channel};
}

void LostRows::sent_packet(std::uint32_t number, const Bytes& datagram, Instant now) {
  KESTREL_ASSERT(!manifests_.empty());
  auto& [manifest, frame] = manifests_.front();
  const std::size_t place = number - frame.first_number;
  const wire::ManifestFrame::Packet& entry = frame.packets.at(place);
  for (auto& [name, window] : frame.streams) {
    if (name != entry.stream || entry.sum > 0) continue;
    Stream& stream = streams_[name];
    stream.unheard.emplace_hint(stream.unheard.end(), window.next_row,
                                Row{datagram, manifest, rows_sent_++, now});
    stream.next_row = ++window.next_row;
    stream.window_rows = window.reach;
  }
  if (place + 1 == frame.packets.size()) manifests_.pop_front();
}

double LostRows::staleness(const Stream& stream, Instant now) {
  if (stream.unheard.empty()) return 0;
  const auto& [number, row] = *stream.unheard.begin();
  return std::max(seconds(now - row.sent) / seconds(kLongestKept),
                  static_cast<double>(stream.next_row - number) /
                      (kWindowsKept * static_cast<double>(stream.window_rows)));
}

void LostRows::forget_stale_rows(Instant now) {
  for (Stream& stream : streams_) {
    for (; staleness(stream, now) > 1; stream.unheard.erase(stream.unheard.begin())) {
      const Row& row = stream.unheard.begin()->second;
      due_.erase(row.place);
      // So loss that it cannot keep up with gets no air. That may be the monitors' own weather.
      if (row.has_been_missed()) --credit_;
    }
  }
}

void LostRows::heard(const repair::HeardRows& rows, Instant now) {
  if (rows.of != name_ || rows.stream >= streams_.size()) return;
  auto& unheard = streams_[rows.stream].unheard;
  auto hole = rows.holes.begin();
  for (auto each = unheard.lower_bound(rows.span.first);
       each != unheard.end() && each->first < rows.span.end;) {
    auto& [number, row] = *each;
    while (hole != rows.holes.end() && hole->end <= number) ++hole;
    if (hole == rows.holes.end() || number < hole->first) {
      due_.erase(row.place);
      each = unheard.erase(each);
      continue;
    }
    if (rows.span.end > row.followed_by) {
      row.missed = row.missed.value_or(now);
      if (now - *row.missed >= mending_) due_.try_emplace(row.place, rows.stream, number);
    }
    ++each;
  }
}

void LostRows::ready_next_row() {
  Row* row = nullptr;
  if (!due_.empty()) {
    const auto [name, number] = due_.extract(due_.begin()).mapped();
    row = &streams_[name].unheard.at(number);
    row->missed.reset();
    row->followed_by = streams_[name].next_row;
  }
  if (row == nullptr || row->manifest != repeated_manifest_) {
    // A terminal that lost the one copy would lose all these rows with it, and no sum takes it any more.
    if (std::exchange(repeated_rows_, 0) > 1) ready_.push_back(*repeated_manifest_);
    repeated_manifest_ = row != nullptr ? row->manifest : nullptr;
    if (row == nullptr) return;
    ready_.push_back(*repeated_manifest_);
  }
  ready_.push_back(row->datagram);
  ++repeated_rows_;
}

std::optional<Bytes> LostRows::take_packet(Instant now) {
  if (credit_ < 1) return std::nullopt;
  if (!due_.empty()) forget_stale_rows(now);
  if (ready_.empty()) ready_next_row();
  if (ready_.empty()) return std::nullopt;
  --credit_;
  Bytes datagram = std::move(ready_.front());
  ready_.pop_front();
  return datagram;
}

void LostRows::clear() {
  manifests_.clear();
  streams_ = {};
  due_.clear();
  ready_.clear();
  repeated_manifest_.reset();
  repeated_rows_ = 0;
}

bool LostRows::will_make_up_for(Instant loss_began, Instant now) const {
  bool lacks_since_then = false;
  std::size_t rows = 0;
  for (const Stream& stream : streams_) {
    if (stream.unheard.empty()) continue;
    if (staleness(stream, now) > kMostStalenessToRelyOn) return false;
    lacks_since_then = lacks_since_then || stream.unheard.begin()->second.sent <= loss_began + mending_;
    rows += stream.unheard.size();
  }
  return lacks_since_then && static_cast<double>(rows) <= credit_;
}

std::optional<Instant> LostRows::oldest_missed() const {
  std::optional<Instant> oldest;
  if (credit_ < 1) return oldest;
  for (const Stream& stream : streams_) {
    if (stream.unheard.empty()) continue;
    const Row& row = stream.unheard.begin()->second;
    if (row.has_been_missed()) oldest = std::min(oldest.value_or(row.sent), row.sent);
  }
  return oldest;
}

}  // namespace kestrel::broadcast
