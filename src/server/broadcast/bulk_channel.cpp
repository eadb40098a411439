#include "server/broadcast/bulk_channel.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// A run is made before any of it is sent, so it takes no longer than this, unless its manifest would cost
/// too much.
constexpr Duration kLongestRun = 200ms;
constexpr std::size_t kLeastRunPackets = 24;
/// A manifest has as many packets of parity as of data. With fewer, a burst takes it too often.
constexpr std::size_t kManifestPackets = 3;
/// A manifest's bytes: about the most besides its packets' entries, and for each of those.
constexpr std::size_t kManifestHeadingBytes = 72;
constexpr double kManifestEntryBytes = sizeof(wire::ShortDigest) + 1.5;
/// How long frames wait for a run to fill.
constexpr Duration kLongestFill = 100ms;
/// Sums take time to make, so the channel works ahead by no more than this for each packet that it sends.
constexpr int kPacketsMadeAtOnce = 2;
constexpr double kLaneMemoryBytes = 4e6;

}  // namespace

void BulkChannel::plan(double packets_per_second, const wire::ByLane<LanePlan>& lanes,
                       const BlockMaker& maker) {
  plans_ = lanes;
  row_bytes_ = maker.shard_bytes();
  const auto room =
      static_cast<double>(kManifestPackets * row_bytes_ - wire::kMostSealBytes - kManifestHeadingBytes);
  run_packets_ =
      std::max(kLeastRunPackets, static_cast<std::size_t>(std::min(packets_per_second * seconds(kLongestRun),
                                                                   room / kManifestEntryBytes)));
  const auto packets = static_cast<double>(run_packets_);
  const double manifest =
      maker.manifest_air(kManifestHeadingBytes + static_cast<std::size_t>(packets * kManifestEntryBytes));
  run_efficiency_ = packets * static_cast<double>(row_bytes_ - sizeof(wire::FirstFrame)) /
                    (packets * static_cast<double>(maker.packet_bytes()) + manifest);
}

double BulkChannel::efficiency() const {
  double bytes = 0;
  double with_sums = 0;
  for (std::size_t lane = 0; lane < wire::kLaneCount; ++lane) {
    const double weight = recent_bytes_[lane] + 1;
    bytes += weight;
    with_sums += weight * (1 + (lanes_.empty() ? plans_[lane].loss : lanes_[lane].sums_per_row()));
  }
  return run_efficiency_ * bytes / with_sums;
}

std::size_t BulkChannel::terminal_bytes() const {
  constexpr std::size_t kBytesForLentRow = 12;
  std::size_t bytes = bytes_in_flight() / 4;
  for (std::size_t lane = 0; lane < wire::kLaneCount; ++lane) {
    const std::size_t rows = manifest_.windows[lane].rows;
    bytes += rows * (plans_[lane].copied ? row_bytes_ : kBytesForLentRow);
  }
  return bytes;
}

bool BulkChannel::take_from_lanes(const BlockMaker& maker, Instant now) {
  const auto source = std::ranges::find_if(lanes_, &LaneSource::has_packet);
  if (source == lanes_.end()) return false;
  if (run_.empty()) {
    manifest_.first_number = static_cast<std::uint32_t>(made_);
    for (std::size_t lane = 0; lane < wire::kLaneCount; ++lane)
      manifest_.windows[lane] = lanes_[lane].begin_run(plans_[lane], now);
  }
  const wire::BlockId id =
      wire::block_id(maker.epoch(), wire::Channel::kBulk, static_cast<std::uint32_t>(made_++));
  const LaneSource::Packet packet = source->next();
  manifest_.packets.push_back({static_cast<wire::Lane>(source - lanes_.begin()), packet.reach,
                               packet.successor, wire::short_digest_of(packet.bytes)});
  run_.push_back(maker.wrap_row(id, packet.bytes));
  waiting_since_ = waiting_since_.value_or(now);
  return true;
}

bool BulkChannel::make_packet(const BlockMaker& maker, const FrameSource& source, Instant now) {
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    if (std::cmp_greater(made_ - row_begun_[lane], run_packets_ / 2)) lanes_[lane].pad();
  }
  for (Bytes frame; !take_from_lanes(maker, now); frame.clear()) {
    if (!source(frame)) return false;
    if (lanes_.empty()) {
      manifest_.row_bytes = static_cast<std::uint16_t>(maker.shard_bytes());
      lanes_.assign(wire::kLaneCount, LaneSource(manifest_.row_bytes));
    }
    const std::optional<wire::PageFrame> page = wire::as_page(frame);
    const wire::Lane lane = page ? wire::lane_of(page->group) : wire::kLooseLane;
    if (page && page->end_slot == kSlotsPerPage)
      unsent_pages_.emplace_back(made_ + static_cast<std::int64_t>(frame.size() / manifest_.row_bytes),
                                 page->group, page->page);
    if (lanes_[lane].add(frame)) row_begun_[lane] = made_;
    if (frame.size() > wire::kLargeFrameBytes) lanes_[lane].pad();
    const auto bytes = static_cast<double>(frame.size());
    for (double& recent : recent_bytes_) recent *= 1 - bytes / kLaneMemoryBytes;
    recent_bytes_[lane] += bytes;
    waiting_since_ = waiting_since_.value_or(now);
  }
  return true;
}

void BulkChannel::seal_run(BlockMaker& maker) {
  Bytes payload;
  wire::write_frame(payload, manifest_);
  auto [datagrams, data_packets] = maker.seal(wire::Channel::kBulk, payload, true);
  // The data and one packet of parity are spread over the half run before, so that a terminal can nearly
  // always check each row as it comes. The other parity is spread over the run itself.
  const std::int64_t length = std::ssize(run_);
  const auto data = static_cast<std::int64_t>(data_packets);
  const std::int64_t later = std::ssize(datagrams) - data - 1;
  std::int64_t number = made_ - length;
  for (std::int64_t index = -data; Bytes & datagram : datagrams) {
    sealed_.emplace(number + index * length / (index <= 0 ? 2 * data : later), std::move(datagram));
    ++index;
  }
  for (Bytes& datagram : std::exchange(run_, {})) sealed_.emplace(number++, std::move(datagram));
  manifest_.packets.clear();
}

void BulkChannel::flush(BlockMaker& maker, Instant now) {
  for (const auto step : {&LaneSource::pad, &LaneSource::protect_last_rows}) {
    std::ranges::for_each(lanes_, step);
    while (take_from_lanes(maker, now)) {
      if (run_.size() >= run_packets_) seal_run(maker);
    }
  }
  if (!run_.empty()) seal_run(maker);
  waiting_since_.reset();
}

std::optional<Bytes> BulkChannel::take_packet(BlockMaker& maker, const FrameSource& source, Instant now) {
  for (int made = 0;
       sealed_.empty() ||
       (made < kPacketsMadeAtOnce && sealed_.size() + run_.size() < packets_ahead() + 2 * kManifestPackets);
       ++made) {
    if (!make_packet(maker, source, now)) break;
    if (run_.size() < run_packets_) continue;
    seal_run(maker);
    waiting_since_ = now;
  }
  if (sealed_.empty() && waiting_since_ && now - *waiting_since_ >= kLongestFill) flush(maker, now);
  if (sealed_.empty()) return std::nullopt;
  return std::move(sealed_.extract(sealed_.begin()).mapped());
}

std::optional<std::pair<GroupIndex, PageNumber>> BulkChannel::take_sent_page() {
  if (unsent_pages_.empty()) return std::nullopt;
  const auto [packet, group, page] = unsent_pages_.front();
  if (sealed_.empty() ? waiting_since_.has_value() : packet >= sealed_.begin()->first) return std::nullopt;
  unsent_pages_.pop_front();
  return std::pair(group, page);
}

void BulkChannel::clear() {
  unsent_pages_.clear();
  lanes_.clear();
  run_.clear();
  sealed_.clear();
  waiting_since_.reset();
  manifest_ = {.serial = manifest_.serial + 1};
}

}  // namespace kestrel::broadcast
