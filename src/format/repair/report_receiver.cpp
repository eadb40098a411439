#include "format/repair/report_receiver.h"

#include <algorithm>

namespace kestrel::repair {
namespace {

constexpr std::size_t kMostAnnounced = 512;
constexpr std::size_t kMostEarly = 32;
/// Nothing vouches for them yet, so they must not crowd out pages.
constexpr std::size_t kMostEarlyBytes = kMostEarly * 1500;
/// Frames come more often than this unless the signal has gone.
constexpr double kLongestStepSeconds = 0.6;
constexpr double kRateMemorySeconds = 2;

}  // namespace

void ReportReceiver::learn_of(Version version, Instant arrival) {
  if (version <= latest_sent_) return;
  latest_sent_ = version;
  last_news_ = std::max(last_news_, arrival);
}

void ReportReceiver::take(const wire::Frame& frame, const wire::Block& block) {
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) {
    streams_[report->section].take(*report, block.label.epoch, block.arrival);
    if (report->version > latest_sent_) last_news_ = std::max(last_news_, block.arrival);
    const bool ends_version = report->section == kSections.back() && report->ends_report();
    learn_of(ends_version ? report->version : report->version - 1, block.arrival);
  } else if (const auto* repair = std::get_if<wire::RepairFrame>(&frame)) {
    measure_rate(*repair, block.arrival);
    take(*repair, block.label.epoch);
  } else if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) {
    learn_of(beacon->version, block.arrival);
  }
}

void ReportReceiver::take(const wire::RepairFrame& frame, Epoch epoch) {
  BySection<bool> wanted{};
  for (const Section section : kSections)
    wanted[section] = streams_[section].take(frame.stream, frame.windows[section]);
  if (wanted == BySection<bool>{}) {
    announced_.clear();
    early_.clear();
    return;
  }
  std::uint32_t number = frame.first_number;
  for (const auto& [section, row_class, digest] : frame.packets) {
    const wire::BlockId id = wire::block_id(epoch, wire::Channel::kRepair, number++);
    if (!wanted[section]) continue;
    if (announced_.size() == kMostAnnounced) announced_.pop_front();
    announced_.push_back({frame.stream, section, {frame.windows[section], row_class, id}, digest});
  }
  std::erase_if(early_, [this](const Early& packet) { return use({packet.id, packet.row}); });
}

void ReportReceiver::measure_rate(const wire::RepairFrame& frame, Instant arrival) {
  const double step = seconds(arrival - std::exchange(last_frame_, arrival));
  if (step < 0 || step > kLongestStepSeconds) return;
  const double kept = 1 - step / kRateMemorySeconds;
  recent_seconds_ = recent_seconds_ * kept + step;
  for (const Section section : kSections) {
    const auto packets = std::ranges::count(frame.packets, section, &wire::RepairFrame::Packet::section);
    recent_packets_[section] = recent_packets_[section] * kept + static_cast<double>(packets);
  }
}

std::optional<Duration> ReportReceiver::repair_time(Section section) const {
  const std::optional<std::size_t> lacking = streams_[section].packets_lacking();
  if (lacking == 0) return Duration::zero();
  if (!lacking || recent_packets_[section] < 1) return std::nullopt;
  return from_seconds(static_cast<double>(*lacking) * recent_seconds_ / recent_packets_[section]);
}

bool ReportReceiver::use(const wire::RepairPacket& packet) {
  const auto found = std::find_if(announced_.rbegin(), announced_.rend(), [&](const Announced& announced) {
    return announced.sum.packet == packet.id;
  });
  if (found == announced_.rend()) return false;
  if (wire::short_digest_of(packet.row) == found->digest) {
    streams_[found->section].take(found->stream, found->sum, packet.row);
    announced_.erase(std::prev(found.base()));
  }
  return true;
}

bool ReportReceiver::take(const wire::RepairPacket& packet) {
  if (announced_.empty() && std::ranges::none_of(streams_, &ReportStream::wants_repair)) return false;
  if (use(packet)) return true;
  early_.push_back({packet.id, {packet.row.begin(), packet.row.end()}});
  std::size_t bytes = 0;
  for (const Early& early : early_) bytes += early.row.size();
  for (; early_.size() > kMostEarly || bytes > kMostEarlyBytes; early_.pop_front())
    bytes -= early_.front().row.size();
  return false;
}

std::size_t ReportReceiver::own_bytes() const {
  std::size_t bytes = announced_.size() * sizeof(Announced);
  for (const Early& packet : early_) bytes += sizeof packet + packet.row.size();

  return bytes;
}

}  // namespace kestrel::repair
