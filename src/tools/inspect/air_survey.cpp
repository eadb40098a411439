#include "tools/inspect/air_survey.h"

#include <utility>

namespace kestrel::inspect {
namespace {

constexpr std::size_t kRecentParts = 20'000;
constexpr std::array<std::string_view, std::variant_size_v<wire::Frame>> kFrameUses{
    "reports", "pages", "rows", "models", "windows", "history", "beacons"};

}  // namespace

void AirSurvey::add(ByteView datagram, Instant arrival) {
  count_rate(wire::air_bytes(datagram), arrival);
  const auto block = receiver_.receive(datagram, arrival);
  if (!block) return;
  try {
    count_block(*block, std::get<wire::AirPacket>(wire::read_packet(datagram)));
  } catch (const FormatError&) {
    ++tally_.unreadable_blocks;
  }
  receiver_.expire(arrival);
}

void AirSurvey::count_rate(std::size_t bytes, Instant arrival) {
  if (!start_) start_ = arrival;
  tally_.length = arrival - *start_;
  tally_.bytes_heard += bytes;
  last_second_.add(arrival, bytes);
  tally_.busiest_second_bytes = std::max(tally_.busiest_second_bytes, last_second_.bytes(arrival));
}

void AirSurvey::count_block(const wire::Block& block, const wire::AirPacket& last_packet) {
  if (block.label.lineage < tally_.lineage) return;
  if (std::exchange(tally_.lineage, block.label.lineage) != block.label.lineage) {
    tally_.versions.clear();
    recent_parts_.clear();
  }
  tally_.epochs.insert(block.label.epoch);
  const std::size_t packets = std::size_t{last_packet.data_packets} + last_packet.parity_packets;
  const std::size_t shard = last_packet.shard.size();
  const std::size_t seal = wire::seal_bytes(block.label.with_certificate);
  auto& uses = tally_.bytes_by_use;
  tally_.block_bytes += packets * (wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes + shard);
  uses["headers"] += packets * (wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes);
  uses[block.label.channel == wire::Channel::kReport ? "report_parity" : "bulk_parity"] +=
      last_packet.parity_packets * shard;
  uses["signatures"] += seal;
  uses["padding"] += last_packet.data_packets * shard - seal - block.payload.size();
  for (Reader payload(block.payload); !payload.done();) {
    const std::size_t before = payload.remaining();
    const auto frame = wire::read_frame(payload);
    const std::size_t bytes = before - payload.remaining();
    uses[frame ? count_frame(*frame, bytes, block.arrival) : "unknown_frames"] += bytes;
  }
}

std::string_view AirSurvey::count_frame(const wire::Frame& frame, std::size_t bytes, Instant arrival) {
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) tally_.disks.add(*page, bytes, arrival);
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) tally_.disks.add(*rows, bytes, arrival);
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) tally_.beacon = *beacon;
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) {
    tally_.versions.insert(report->version);
    if (!recent_parts_.emplace(report->version, report->part).second) return "repeated_reports";
    if (recent_parts_.size() > kRecentParts) recent_parts_.erase(recent_parts_.begin());
  }
  return kFrameUses.at(frame.index());
}

}  // namespace kestrel::inspect
