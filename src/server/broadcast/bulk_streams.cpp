#include "server/broadcast/bulk_streams.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// How long frames wait for a run to fill.
constexpr Duration kLongestFill = 100ms;
/// Sums take time to make, so it works ahead by no more than this for each packet that it sends.
constexpr int kPacketsMadeAtOnce = 2;
/// A row is ended early once half a run has passed it, and no fewer packets than this.
constexpr std::size_t kLeastRowLife = 12;
constexpr double kStreamMemoryBytes = 4e6;

}  // namespace

void BulkStreams::plan(double packets_per_second, const BulkPlan& plan, const BlockMaker& maker) {
  plan_ = plan;
  row_bytes_ = maker.row_bytes();
  run_.plan(packets_per_second, plan.streams[wire::kQuickStream].loss, plan.terminal_cache_bytes, maker);
  packet_efficiency_ = static_cast<double>(row_bytes_ - sizeof(wire::FirstFrame)) /
                       (static_cast<double>(maker.packet_bytes()) + run_.overhead_bytes());
}

double BulkStreams::sums_per_row(std::size_t stream) const {
  if (stream == wire::kLiveStream) return 0;  // It is no longer used.
  return streams_.empty() ? plan_.streams[stream].loss : streams_[stream].sums_per_row();
}

double BulkStreams::efficiency() const {
  double bytes = 0;
  double with_sums = 0;
  for (std::size_t stream = 0; stream < wire::kBulkStreamCount; ++stream) {
    const double weight = recent_bytes_[stream] + 1;
    bytes += weight;
    with_sums += weight * (1 + sums_per_row(stream));
  }
  return packet_efficiency_ * bytes / with_sums;
}

std::size_t BulkStreams::terminal_bytes() const {
  // Some packets wait for a manifest that has to be solved for.
  constexpr std::size_t kMostWaitingRows = 100;
  std::size_t bytes = std::min(packets_ahead() / 4, kMostWaitingRows) * row_bytes_;
  for (std::size_t stream = 0; stream < streams_.size(); ++stream)
    bytes += static_cast<std::size_t>(static_cast<double>(streams_[stream].window().rows * row_bytes_) *
                                      plan_.streams[stream].terminal_share);
  return bytes;
}

bool BulkStreams::take_from_streams(BlockMaker& maker, Instant now) {
  const auto source = std::ranges::find_if(streams_, &StreamSource::has_packet);
  if (source == streams_.end()) return false;
  const auto stream = static_cast<wire::BulkStream>(source - streams_.begin());
  run_.make_room(stream);
  if (run_.is_full()) seal_run(maker, now);
  for (std::size_t each = 0; run_.empty() && each < streams_.size(); ++each)
    streams_[each].begin_run(plan_.streams[each], now);
  waiting_since_ = waiting_since_.value_or(now);
  const wire::BulkWindow window = source->window();
  BulkPacket packet = source->next();
  for (auto& pages = pages_in_streams_[stream]; !pages.empty() && pages.front().first < source->next_row();
       pages.pop_front())
    unsent_pages_.emplace_back(run_.made(), pages.front().second);
  run_.add(stream, std::move(packet), window, maker);
  return true;
}

void BulkStreams::add(Bytes frame, const BlockMaker& maker) {
  if (streams_.empty()) streams_.assign(wire::kBulkStreamCount, StreamSource(maker.row_bytes()));
  const std::optional<wire::PageFrame> page = wire::as_page(frame);
  const wire::BulkStream stream = page ? plan_.stream_of(only(page->group)) : wire::stream_for(frame);
  const auto bytes = static_cast<double>(frame.size());
  for (double& recent : recent_bytes_) recent *= 1 - bytes / kStreamMemoryBytes;
  recent_bytes_[stream] += bytes;
  if (streams_[stream].add(frame)) row_begun_[stream] = run_.made();
  if (page && page->end_slot == kSlotsPerPage)
    pages_in_streams_[stream].emplace_back(streams_[stream].last_row(), Page(page->group, page->page));
  if (frame.size() > wire::kLargeFrameBytes) streams_[stream].pad();
}

bool BulkStreams::make_packet(BlockMaker& maker, const FrameSource& source, Instant now) {
  for (std::size_t stream = 0; stream < streams_.size(); ++stream) {
    if (std::cmp_greater(run_.made() - row_begun_[stream], std::max(run_.usual_packets() / 2, kLeastRowLife)))
      streams_[stream].pad();
  }
  while (!take_from_streams(maker, now)) {
    Bytes frame;
    if (!source(frame)) return false;
    add(std::move(frame), maker);
    waiting_since_ = waiting_since_.value_or(now);
  }
  return true;
}

void BulkStreams::seal_run(BlockMaker& maker, Instant now) {
  if (!run_.empty()) run_.seal(maker, sealed_);
  waiting_since_ = now;
}

void BulkStreams::flush(BlockMaker& maker, Instant now) {
  for (const auto step : {&StreamSource::pad, &StreamSource::protect_last_rows}) {
    std::ranges::for_each(streams_, step);
    while (take_from_streams(maker, now)) continue;
  }
  seal_run(maker, now);
  waiting_since_.reset();
}

std::optional<Bytes> BulkStreams::take_packet(BlockMaker& maker, const FrameSource& source, Instant now) {
  for (int made = 0; sealed_.empty() || (made < kPacketsMadeAtOnce &&
                                         std::cmp_less(run_.made() - sealed_.front().first, packets_ahead()));
       ++made) {
    if (!make_packet(maker, source, now)) break;
  }
  if (sealed_.empty() && waiting_since_ && now - *waiting_since_ >= kLongestFill) flush(maker, now);
  return take_sealed();
}

std::optional<Bytes> BulkStreams::take_sealed() {
  if (sealed_.empty()) return std::nullopt;
  Bytes datagram = std::move(sealed_.front().second);
  sealed_.pop_front();
  return datagram;
}

bool BulkStreams::has_sent_page() const {
  return !unsent_pages_.empty() &&
         unsent_pages_.front().first < (sealed_.empty() ? run_.sealed() : sealed_.front().first);
}

std::optional<std::pair<GroupIndex, PageNumber>> BulkStreams::take_sent_page() {
  if (!has_sent_page()) return std::nullopt;
  const Page page = unsent_pages_.front().second;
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
}

}  // namespace kestrel::broadcast
