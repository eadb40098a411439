#include "format/repair/air_receiver.h"

#include "base/record/limits.h"

namespace kestrel::repair {
namespace {

// Shares of the cache.

/// For report blocks that wait for one signature check.
constexpr std::size_t kHeldDivisor = 128;
/// For the packets that wait for their manifest, up to two of the longest runs.
constexpr std::size_t kVoucherDivisor = 8;
constexpr std::size_t kMostVoucherBytes = 800'000;
/// For a lane's equations, and the rows around its holes. These pile up while it solves for
/// heavy loss, and if any were dropped the later sums would be of no use. So only a hopeless lane is held to
/// the least.
constexpr std::size_t kSolvingDivisor = 6;
constexpr std::size_t kLeastSolvingDivisor = 64;
constexpr std::size_t kLeastSolvingBytes = 200'000;

}  // namespace

AirReceiver::AirReceiver(FeedId feed, const wire::PublicKey& root, std::uint32_t least_key_serial,
                         ReceiverMemory memory)
    : memory_(std::move(memory)),
      blocks_(feed, root, least_key_serial),
      vouchers_(std::min(memory_.cache_bytes / kVoucherDivisor, kMostVoucherBytes)) {}

std::optional<wire::RowPacket> AirReceiver::receive(ByteView datagram, Instant arrival,
                                                    const OnBlock& on_block, bool may_hold) {
  const wire::Received received = blocks_.receive(datagram, arrival, may_hold);
  const auto* block = std::get_if<wire::Block>(&received);
  if ((block != nullptr && block->label.channel == wire::Channel::kReport) ||
      blocks_.held_bytes() > memory_.cache_bytes / kHeldDivisor)
    flush(on_block);
  if (block != nullptr) take_block(*block, on_block);
  const auto* packet = std::get_if<wire::RowPacket>(&received);
  if (packet == nullptr) return std::nullopt;
  if (wire::channel_of(packet->id) != wire::Channel::kBulk) return *packet;
  vouchers_.take(*packet, arrival, [&](const Role& role, const wire::RowPacket& vouched) {
    use(role, vouched, arrival, on_block);
  });
  return std::nullopt;
}

void AirReceiver::flush(const OnBlock& on_block) {
  while (const std::optional<wire::Block> block = blocks_.take_held()) on_block(*block);
}

void AirReceiver::take_block(const wire::Block& block, const OnBlock& on_block) {
  const std::optional<wire::ManifestFrame> manifest =
      block.label.channel == wire::Channel::kBulk ? wire::as_manifest(block.payload) : std::nullopt;
  on_block(block);
  if (manifest && follow_lanes(*manifest, block.label)) take_manifest(*manifest, block, on_block);
}

bool AirReceiver::follow_lanes(const wire::ManifestFrame& manifest, const wire::BlockLabel& label) {
  const auto order = std::tie(label.lineage, label.epoch, manifest.serial, manifest.row_bytes) <=>
                     std::tie(label_.lineage, label_.epoch, serial_, row_bytes_);
  if (std::is_gt(order)) {
    vouchers_.forget_runs();
    for (const LaneDecoder& lane : std::exchange(lanes_, {})) lane.add_to(earlier_lanes_);
    for (const wire::ManifestFrame::Window& window : manifest.windows)
      lanes_.emplace_back(manifest.row_bytes, window.next_row);
    label_ = label;
    serial_ = manifest.serial;
    row_bytes_ = manifest.row_bytes;
  }
  if (std::is_eq(order)) label_.schema_version = std::max(label_.schema_version, label.schema_version);
  return std::is_gteq(order);
}

void AirReceiver::take_manifest(const wire::ManifestFrame& manifest, const wire::Block& block,
                                const OnBlock& on_block) {
  wire::ByLane<wire::ManifestFrame::Window> windows = manifest.windows;
  std::vector<Vouchers<Role>::Voucher> vouchers;
  vouchers.reserve(manifest.packets.size());
  for (const auto& [lane, reach, successor, digest] : manifest.packets) {
    vouchers.push_back({{windows[lane].next_row, windows[lane].next_sum, reach, lane, windows[lane].classes},
                        digest,
                        static_cast<std::uint16_t>(vouchers.size())});
    ++(reach == 0 ? windows[lane].next_row : windows[lane].next_sum);
  }
  for (const wire::Lane lane : {wire::kQuickLane, wire::kFlatLane, wire::kLooseLane}) {
    LaneDecoder& decoder = lanes_[lane];
    decoder.follow(manifest.windows[lane], windows[lane].next_row, block.arrival);
    decoder.set_lending(decoder.window_bytes() > most_copied(lane));
    decoder.shed(allowance(lane));
  }
  for (const auto& voucher : vouchers) {
    if (voucher.role.reach > 0)
      lanes_[voucher.role.lane].expect(voucher.role.sum(row_bytes_),
                                       manifest.packets[voucher.place].successor, memory_.recall);
  }
  vouchers_.expect(
      wire::block_id(block.label.epoch, wire::Channel::kBulk, manifest.first_number), manifest.packets.size(),
      std::move(vouchers), block.arrival,
      [&](const Role& role, const wire::RowPacket& packet) { use(role, packet, block.arrival, on_block); });
}

std::size_t AirReceiver::most_copied(wire::Lane lane) const {
  // A tiny cache has better uses for its memory, since running sums take so little.
  const std::size_t loose = most_loose_window_bytes(memory_.cache_bytes);
  return lane == wire::kLooseLane && loose > kLeastSolvingBytes ? loose
                                                                : copied_window_bytes(memory_.cache_bytes);
}

void AirReceiver::drop_backlog() {
  for (const wire::Lane lane : {wire::kQuickLane, wire::kFlatLane}) {
    if (!lanes_.empty()) lanes_[lane].shed(allowance(lane, true));
  }
}

std::size_t AirReceiver::allowance(wire::Lane lane, bool cramped) const {
  const std::size_t cache = memory_.cache_bytes;
  const std::size_t window = lanes_[lane].window_bytes();
  const std::size_t copies =
      window > most_copied(lane) ? std::min(lanes_[lane].running_bytes(), cache / 2) : window * 3 / 2;
  const std::size_t least =
      copies + std::max(cache / kLeastSolvingDivisor, std::min(cache / 4, kLeastSolvingBytes));
  const bool is_held = cramped || lanes_[lane].sheddable_bytes() <= least || lanes_[lane].is_overwhelmed();
  return is_held ? least : std::max(least, copies + cache / kSolvingDivisor);
}

void AirReceiver::use(const Role& role, const wire::RowPacket& packet, Instant arrival,
                      const OnBlock& on_block) {
  const auto give = [&](ByteView frame) { on_block({label_, frame, arrival, true}); };
  const FrameSink sink{std::ref(give), memory_.recall};
  if (role.reach > 0) return lanes_[role.lane].take_sum(role.sum(row_bytes_), packet.row, sink);
  last_lane_ = role.lane;
  lanes_[role.lane].take_row(role.row, packet.row, sink);
}

void AirReceiver::shrink(std::size_t bytes, Instant now) {
  const auto room_for = [&](std::size_t part) { return bytes - std::min(bytes, memory_bytes() - part); };
  blocks_.shrink(room_for(blocks_.memory_bytes()), now);
  if (memory_bytes() > bytes) vouchers_.shed(0);
  for (LaneDecoder& lane : lanes_)
    lane.shed(std::max(room_for(lane.sheddable_bytes()), lane.running_bytes()));
  for (LaneDecoder& lane : lanes_) lane.shed(room_for(lane.sheddable_bytes()));
  for (std::size_t lane = 0; lane < lanes_.size() && memory_bytes() > bytes; ++lane) {
    if (lane != last_lane_ && lanes_[lane].sheddable_bytes() > wire::kLargeFrameBytes)
      lanes_[lane].drop_arriving_frame();
  }
}

std::size_t AirReceiver::memory_bytes() const {
  std::size_t bytes = blocks_.memory_bytes() + vouchers_.memory_bytes();
  for (const LaneDecoder& lane : lanes_) bytes += lane.memory_bytes();
  return bytes;
}

wire::ReceiverCounters AirReceiver::counters() const {
  wire::ReceiverCounters counters = blocks_.counters();
  counters.bulk_bytes = earlier_lanes_.bulk_bytes;
  counters.bulk_bytes_lost = earlier_lanes_.bulk_bytes_lost;
  counters.rows_recovered = earlier_lanes_.rows_recovered;
  for (const LaneDecoder& lane : lanes_) lane.add_to(counters);
  return counters;
}

}  // namespace kestrel::repair
