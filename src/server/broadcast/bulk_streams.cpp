#include "server/broadcast/bulk_streams.h"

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
/// Sums take time to make, so the traffic works ahead by no more than this for each packet that it sends.
constexpr int kPacketsMadeAtOnce = 2;
constexpr double kStreamMemoryBytes = 4e6;

}  // namespace

void BulkStreams::plan(double packets_per_second, const wire::ByBulkStream<StreamPlan>& streams,
                       const BlockMaker& maker) {
  plans_ = streams;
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

double BulkStreams::efficiency() const {
  double bytes = 0;
  double with_sums = 0;
  for (std::size_t stream = 0; stream < wire::kBulkStreamCount; ++stream) {
    const double weight = recent_bytes_[stream] + 1;
    bytes += weight;
    with_sums += weight * (1 + (streams_.empty() ? plans_[stream].loss : streams_[stream].sums_per_row()));
  }
  return run_efficiency_ * bytes / with_sums;
}

std::size_t BulkStreams::terminal_bytes() const {
  std::size_t bytes = bytes_in_flight() / 4;
  for (std::size_t stream = 0; stream < wire::kBulkStreamCount; ++stream)
    bytes += static_cast<std::size_t>(static_cast<double>(manifest_.windows[stream].rows * row_bytes_) *
                                      plans_[stream].terminal_share);
  return bytes;
}

bool BulkStreams::take_from_streams(const BlockMaker& maker, Instant now) {
  const auto source = std::ranges::find_if(streams_, &StreamSource::has_packet);
  if (source == streams_.end()) return false;
  if (run_.empty()) {
    manifest_.first_number = static_cast<std::uint32_t>(made_);
    for (std::size_t each = 0; each < wire::kBulkStreamCount; ++each)
      manifest_.windows[each] = streams_[each].begin_run(plans_[each], now);
  }
  const auto stream = static_cast<wire::BulkStream>(source - streams_.begin());
  const StreamSource::Packet packet = source->next();
  for (auto& pages = pages_in_streams_[stream]; !pages.empty() && pages.front().first < source->next_row();
       pages.pop_front())
    unsent_pages_.emplace_back(made_, pages.front().second);
  const wire::BlockId id =
      wire::block_id(maker.epoch(), wire::Traffic::kBulk, static_cast<std::uint32_t>(made_++));
  manifest_.packets.push_back({stream, packet.sum, packet.checks, wire::short_digest_of(packet.bytes)});
  run_.push_back(maker.wrap_row(id, packet.bytes));
  waiting_since_ = waiting_since_.value_or(now);
  return true;
}

bool BulkStreams::make_packet(const BlockMaker& maker, const FrameSource& source, Instant now) {
  for (std::size_t stream = 0; stream < streams_.size(); ++stream) {
    if (std::cmp_greater(made_ - row_begun_[stream], run_packets_ / 2)) streams_[stream].pad();
  }
  for (Bytes frame; !take_from_streams(maker, now); frame.clear()) {
    if (!source(frame)) return false;
    if (streams_.empty()) {
      manifest_.row_bytes = static_cast<std::uint16_t>(maker.shard_bytes());
      streams_.assign(wire::kBulkStreamCount, StreamSource(manifest_.row_bytes));
    }
    const std::optional<wire::PageFrame> page = wire::as_page(frame);
    const wire::BulkStream stream = page ? wire::stream_of(page->group) : wire::kLooseStream;
    if (streams_[stream].add(frame)) row_begun_[stream] = made_;
    if (page && page->end_slot == kSlotsPerPage)
      pages_in_streams_[stream].emplace_back(streams_[stream].last_row(), Page(page->group, page->page));
    if (frame.size() > wire::kLargeFrameBytes) streams_[stream].pad();
    const auto bytes = static_cast<double>(frame.size());
    for (double& recent : recent_bytes_) recent *= 1 - bytes / kStreamMemoryBytes;
    recent_bytes_[stream] += bytes;
    waiting_since_ = waiting_since_.value_or(now);
  }
  return true;
}

void BulkStreams::seal_run(BlockMaker& maker) {
  Bytes payload;
  wire::write_frame(payload, manifest_);
  auto [datagrams, data_packets] = maker.seal(wire::Traffic::kBulk, payload, true);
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

void BulkStreams::flush(BlockMaker& maker, Instant now) {
  for (const auto step : {&StreamSource::pad, &StreamSource::protect_last_rows}) {
    std::ranges::for_each(streams_, step);
    while (take_from_streams(maker, now)) {
      if (run_.size() >= run_packets_) seal_run(maker);
    }
  }
  if (!run_.empty()) seal_run(maker);
  waiting_since_.reset();
}

std::optional<Bytes> BulkStreams::take_packet(BlockMaker& maker, const FrameSource& source, Instant now) {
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

std::optional<std::pair<GroupIndex, PageNumber>> BulkStreams::take_sent_page() {
  if (unsent_pages_.empty()) return std::nullopt;
  const auto [packet, page] = unsent_pages_.front();
  if (packet >= (sealed_.empty() ? made_ - std::ssize(run_) : sealed_.front().first)) return std::nullopt;
  unsent_pages_.pop_front();
  return page;
}

void BulkStreams::clear() {
  pages_in_streams_ = {};
  unsent_pages_.clear();
  streams_.clear();
  run_.clear();
  sealed_.clear();
  waiting_since_.reset();
  manifest_ = {.serial = manifest_.serial + 1};
}

}  // namespace kestrel::broadcast
