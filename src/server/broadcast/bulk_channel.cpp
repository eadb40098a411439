#include "server/broadcast/bulk_channel.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// A run is made before any of it is sent, so it takes no longer than this, unless its manifest would cost
/// too much.
constexpr Duration kLongestRun = 200ms;
constexpr std::size_t kLeastRunPackets = 24;
/// Each manifest costs a terminal a signature check, and one that is held up makes its whole run wait in
/// memory.
constexpr std::size_t kManifestPackets = 4;
/// A manifest's bytes: about the most besides its packets' entries, and for each of those.
constexpr std::size_t kManifestHeadingBytes = 80;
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
      static_cast<double>(kManifestPackets * row_bytes_ - maker.most_seal_bytes() - kManifestHeadingBytes);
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
  std::size_t bytes = bytes_in_flight() / 4;
  for (std::size_t lane = 0; lane < wire::kLaneCount; ++lane)
    bytes += static_cast<std::size_t>(static_cast<double>(manifest_.windows[lane].rows * row_bytes_) *
                                      plans_[lane].terminal_share);
  return bytes;
}

bool BulkChannel::take_from_lanes(const BlockMaker& maker, Instant now) {
  const auto source = std::ranges::find_if(lanes_, &LaneSource::has_packet);
  if (source == lanes_.end()) return false;
  if (run_.empty()) {
    manifest_.first_number = static_cast<std::uint32_t>(made_);
    for (std::size_t each = 0; each < wire::kLaneCount; ++each)
      manifest_.windows[each] = lanes_[each].begin_run(plans_[each], now);
  }
  const auto lane = static_cast<wire::Lane>(source - lanes_.begin());
  const LaneSource::Packet packet = source->next();
  for (auto& pages = pages_in_lanes_[lane]; !pages.empty() && pages.front().first < source->next_row();
       pages.pop_front())
    unsent_pages_.emplace_back(made_, pages.front().second);
  const wire::BlockId id =
      wire::block_id(maker.epoch(), wire::Channel::kBulk, static_cast<std::uint32_t>(made_++));
  manifest_.packets.push_back({lane, packet.sum, packet.checks, wire::short_digest_of(packet.bytes)});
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
    if (lanes_[lane].add(frame)) row_begun_[lane] = made_;
    if (page && page->end_slot == kSlotsPerPage)
      pages_in_lanes_[lane].emplace_back(lanes_[lane].last_row(), Page(page->group, page->page));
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
  // The data and one packet of parity go just before the run, so that a terminal can nearly always check each
  // row as it comes. The other parity goes after the run, so a burst that takes the manifest twice takes the
  // run too.
  std::int64_t number = made_ - std::ssize(run_);
  const auto after_run = datagrams.begin() + static_cast<std::ptrdiff_t>(data_packets + 1);
  for (Bytes& datagram : std::ranges::subrange(datagrams.begin(), after_run))
    sealed_.emplace_back(number, std::move(datagram));
  for (Bytes& datagram : std::exchange(run_, {})) sealed_.emplace_back(number++, std::move(datagram));
  for (Bytes& datagram : std::ranges::subrange(after_run, datagrams.end()))
    sealed_.emplace_back(number, std::move(datagram));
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
  Bytes datagram = std::move(sealed_.front().second);
  sealed_.pop_front();
  return datagram;
}

std::optional<std::pair<GroupIndex, PageNumber>> BulkChannel::take_sent_page() {
  if (unsent_pages_.empty()) return std::nullopt;
  const auto [packet, page] = unsent_pages_.front();
  if (packet >= (sealed_.empty() ? made_ - std::ssize(run_) : sealed_.front().first)) return std::nullopt;
  unsent_pages_.pop_front();
  return page;
}

void BulkChannel::clear() {
  pages_in_lanes_ = {};
  unsent_pages_.clear();
  lanes_.clear();
  run_.clear();
  sealed_.clear();
  waiting_since_.reset();
  manifest_ = {.serial = manifest_.serial + 1};
}

}  // namespace kestrel::broadcast
