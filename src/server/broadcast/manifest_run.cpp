#include "server/broadcast/manifest_run.h"

#include <cmath>
#include <utility>

namespace kestrel::broadcast {
namespace {

/// A run is made before any of it is sent, so it takes no longer than this, unless its manifest would cost
/// too much.
constexpr double kLongestRunSeconds = 0.2;
constexpr double kLeastRunPackets = 24;
/// A page that waits for longer is older than any report that a new terminal has, and so of no use to it.
constexpr double kLongestWaitSeconds = 2.5;
constexpr double kFewestRunPackets = 3;
/// Within that it has so many manifests, or more on a link where these would pass in under the shortest time.
constexpr double kUsualManifests = 6;
constexpr double kShortestRunSeconds = 0.025;
constexpr std::size_t kManifestsAtOnce = 2;
/// Sums come this much faster than manifests are lost, since packets wait in memory for theirs.
constexpr double kManifestSumsMargin = 1.6;
constexpr double kMostManifestLoss = 0.6;
/// They reach back no further than packets wait.
constexpr double kManifestWindowSeconds = 1;
constexpr std::size_t kUsualStreams = 3;

}  // namespace

void ManifestRun::plan(double packets_per_second, double loss, std::size_t terminal_cache_bytes,
                       const BlockMaker& maker) {
  loss = std::min(loss, kMostManifestLoss);
  const double entry = std::lerp(wire::manifest_entry_bytes(false), wire::manifest_entry_bytes(true), loss);
  constexpr std::size_t kHeading = wire::kManifestHeadingBytes + kUsualStreams * wire::kManifestStreamBytes;
  const auto entries = [&](bool is_first) {
    return static_cast<double>(maker.manifest_room(is_first) - kHeading) / entry;
  };
  const double least =
      std::clamp(packets_per_second * kLongestWaitSeconds, kFewestRunPackets, kLeastRunPackets);
  const double by_time = std::max(packets_per_second * kLongestRunSeconds, least);
  const double wanted = std::max(kUsualManifests, packets_per_second * kShortestRunSeconds / entries(false));
  const double fitting = std::min(wanted, by_time / entries(false));
  most_manifests_ = fitting < 1.5 ? 1 : kManifestsAtOnce * std::lround(fitting / kManifestsAtOnce);
  most_packets_ = most_manifests_ == 1 ? static_cast<std::size_t>(by_time) : SIZE_MAX;
  const auto manifests = static_cast<double>(most_manifests_);
  const double packets =
      std::min(entries(true) + (manifests - 1) * entries(false), static_cast<double>(most_packets_));
  usual_packets_ = static_cast<std::size_t>(packets);

  sums_per_manifest_ =
      std::max(kManifestSumsMargin * loss / (1 - loss), 1 / std::min<double>(manifests, kManifestsAtOnce));
  const auto in_time =
      static_cast<std::size_t>(packets_per_second * kManifestWindowSeconds / packets * manifests);
  const std::size_t kept = wire::kept_manifest_bytes(terminal_cache_bytes) / maker.row_bytes();
  window_ = std::max(std::min({in_time, kept, wire::kMostSealsInBlock}),
                     std::min(most_manifests_, kManifestsAtOnce));
  // A burst could otherwise take a manifest with every sum that comes in time.
  ends_with_sum_ = in_time < 2 * kManifestsAtOnce;
  const double manifest =
      static_cast<double>(maker.packet_bytes()) - std::max(entries(true) - packets, 0.0) * entry;
  overhead_bytes_ = (manifests * (1 + sums_per_manifest_) + (ends_with_sum_ ? 1 : 0)) * manifest / packets;
}

void ManifestRun::make_room(wire::BulkStream stream) {
  const std::size_t heading = manifest_.window_of(stream) == nullptr ? wire::kManifestStreamBytes : 0;
  if (room_ < heading + wire::manifest_entry_bytes(true)) end_manifest();
}

void ManifestRun::add(wire::BulkStream stream, BulkPacket packet,
                      const std::optional<wire::BulkWindow>& window, BlockMaker& maker) {
  if (manifest_.packets.empty()) {
    manifest_ = {.serial = serial_,
                 .row_bytes = static_cast<std::uint16_t>(maker.row_bytes()),
                 .first_number = maker.next_id(wire::Flow::kBulk).number};
    room_ = maker.manifest_room(ended_.empty()) - wire::kManifestHeadingBytes;
  }
  if (window && manifest_.window_of(stream) == nullptr) {
    manifest_.streams.push_back({stream, *window});
    room_ -= wire::kManifestStreamBytes;
  }
  manifest_.packets.push_back({stream, packet.sum});
  room_ -= wire::manifest_entry_bytes(packet.sum > 0);
  packets_.emplace_back(maker.take_id(wire::Flow::kBulk), std::move(packet));
  ++made_;
}

void ManifestRun::end_manifest() {
  if (manifest_.packets.empty()) return;
  ended_.push_back(std::exchange(manifest_, {}));
  ends_.push_back(packets_.size());
}

Bytes ManifestRun::finish_manifest(std::size_t index, const BlockMaker& maker) {
  wire::ManifestFrame& manifest = ended_[index];
  for (std::size_t at = ends_[index] - manifest.packets.size();
       wire::ManifestFrame::Packet & entry : manifest.packets) {
    auto& [id, packet] = packets_[at++];
    entry.checks = packet.add_up();
    entry.digest = wire::short_digest_of(packet.bytes);
    packet = {maker.wrap(id, packet.bytes)};
  }
  Bytes frame;
  wire::write_frame(frame, manifest);
  return frame;
}

void ManifestRun::air_manifests(std::span<const Bytes> manifests, std::int64_t place, BlockMaker& maker,
                                Sealed& out) {
  for (const Bytes& manifest : manifests) {
    out.emplace_back(place, recent_.emplace_back(manifest));
    sums_owed_ += sums_per_manifest_;
  }
  recent_.erase(recent_.begin(), recent_.end() - static_cast<std::ptrdiff_t>(
                                                     std::clamp(window_, manifests.size(), recent_.size())));
  for (sums_owed_ = std::max(sums_owed_, 1.0); sums_owed_ >= 1; --sums_owed_)
    out.emplace_back(place, maker.sum_seals(wire::Flow::kManifestSums, recent_));
}

void ManifestRun::seal(BlockMaker& maker, Sealed& out) {
  end_manifest();
  std::vector<Bytes> frames(ended_.size());
  maker.share_work(frames.size(), [&](std::size_t index) { frames[index] = finish_manifest(index, maker); });
  ended_.clear();
  const std::vector<Bytes> manifests = maker.seal_manifests(frames);
  std::int64_t place = sealed();
  std::size_t packet = 0;
  for (std::size_t first = 0; first < manifests.size(); first += kManifestsAtOnce) {
    const std::size_t count = std::min(kManifestsAtOnce, manifests.size() - first);
    air_manifests(std::span(manifests).subspan(first, count), place, maker, out);
    for (; packet < ends_[first + count - 1]; ++packet)
      out.emplace_back(place++, std::move(packets_[packet].second.bytes));
  }
  if (ends_with_sum_) out.emplace_back(place, maker.sum_seals(wire::Flow::kManifestSums, recent_));
  ends_.clear();
  packets_.clear();
}

void ManifestRun::clear() {
  ++serial_;
  manifest_ = {};
  ended_.clear();
  ends_.clear();
  packets_.clear();
  recent_.clear();
}

}  // namespace kestrel::broadcast
