#include "format/repair/report_receiver.h"

#include <algorithm>

namespace kestrel::repair {
namespace {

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
    take(*repair, block);
  } else if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) {
    learn_of(beacon->version, block.arrival);
  }
}

void ReportReceiver::take(const wire::RepairFrame& frame, const wire::Block& block) {
  BySection<bool> wanted{};
  for (const Section section : kSections)
    wanted[section] = streams_[section].take(frame.stream, frame.windows[section]);
  if (wanted == BySection<bool>{}) return vouchers_.clear();
  const auto id_at = [&](std::uint16_t place) {
    return wire::block_id(block.label.epoch, wire::Channel::kRepair, frame.first_number + place);
  };
  std::vector<Vouchers<Announced>::Voucher> vouchers;
  for (std::uint16_t place = 0; const auto& [section, row_class, digest] : frame.packets) {
    if (wanted[section])
      vouchers.push_back(
          {{frame.stream, section, {frame.windows[section], row_class, id_at(place)}}, digest, place});
    ++place;
  }
  vouchers_.expect(id_at(0), frame.packets.size(), std::move(vouchers), block.arrival,
                   std::bind_front(&ReportReceiver::use, this));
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

void ReportReceiver::use(const Announced& announced, const wire::RowPacket& packet) {
  streams_[announced.section].take(announced.stream, announced.sum, packet.row);
}

bool ReportReceiver::wants_repair() const {
  return std::ranges::any_of(streams_, &ReportStream::wants_repair);
}

bool ReportReceiver::take(const wire::RowPacket& packet, Instant arrival) {
  if (!wants_repair()) return false;
  bool used = false;
  vouchers_.take(packet, arrival, [&](const Announced& announced, const wire::RowPacket& vouched) {
    use(announced, vouched);
    used = true;
  });
  return used;
}

}  // namespace kestrel::repair
