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
/// For a stream's equations, and the rows around its holes. These pile up while it solves for
/// heavy loss, and if any were dropped the later sums would be of no use. So only a hopeless stream is held
/// to the least.
constexpr std::size_t kSolvingDivisor = 6;
constexpr std::size_t kLeastSolvingDivisor = 64;
constexpr std::size_t kLeastSolvingBytes = 200'000;
/// For a stream's short sums, and for the long ones of pages that the cache does not keep.
constexpr std::size_t kShortSumsDivisor = 4;
constexpr std::size_t kLongSumsDivisor = 16;
/// The stream of the keys has a longer window only where the first group fills the cache. Its pages are then
/// evicted soon, and any snapshot has the cache refuse the keys among them.
constexpr std::size_t kRecalledKeysDivisor = 4;
/// A stream keeps this part of its usual memory for solving in any case, which does for light loss.
constexpr std::size_t kLeastBacklogDivisor = 8;

}  // namespace

AirReceiver::AirReceiver(FeedId feed, const wire::PublicKey& root, std::uint32_t least_key_serial,
                         ReceiverMemory memory, std::uint8_t channel)
    : memory_(std::move(memory)),
      blocks_(feed, root, least_key_serial, channel),
      vouchers_(std::min(memory_.cache_bytes / kVoucherDivisor, kMostVoucherBytes)) {}

std::optional<wire::RowPacket> AirReceiver::receive(ByteView datagram, Instant arrival,
                                                    const OnBlock& on_block, bool may_hold) {
  const wire::Received received = blocks_.receive(datagram, arrival, may_hold);
  const auto* block = std::get_if<wire::Block>(&received);
  if ((block != nullptr && block->label.traffic == wire::Traffic::kReport) ||
      blocks_.held_bytes() > memory_.cache_bytes / kHeldDivisor)
    flush(on_block);
  if (block != nullptr) take_block(*block, on_block);
  const auto* packet = std::get_if<wire::RowPacket>(&received);
  if (packet == nullptr) return std::nullopt;
  if (wire::traffic_of(packet->id) != wire::Traffic::kBulk) return *packet;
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
      block.label.traffic == wire::Traffic::kBulk ? wire::as_manifest(block.payload) : std::nullopt;
  on_block(block);
  if (manifest && follow_streams(*manifest, block.label)) take_manifest(*manifest, block, on_block);
}

bool AirReceiver::follow_streams(const wire::ManifestFrame& manifest, const wire::BlockLabel& label) {
  if (memory_.follows && !memory_.follows(label)) return false;
  const auto order = std::tie(label.lineage, label.name, label.epoch, manifest.serial, manifest.row_bytes) <=>
                     std::tie(label_.lineage, label_.name, label_.epoch, serial_, row_bytes_);
  if (std::is_gt(order)) {
    vouchers_.forget_runs();
    for (const BulkDecoder& stream : std::exchange(streams_, {})) stream.add_to(earlier_streams_);
    for (const wire::BulkWindow& window : manifest.windows)
      streams_.emplace_back(manifest.row_bytes, window.next_row, streams_.size() != wire::kLooseStream);
    label_ = label;
    serial_ = manifest.serial;
    row_bytes_ = manifest.row_bytes;
  }
  if (std::is_eq(order)) label_.schema_version = std::max(label_.schema_version, label.schema_version);
  return std::is_gteq(order);
}

void AirReceiver::take_manifest(const wire::ManifestFrame& manifest, const wire::Block& block,
                                const OnBlock& on_block) {
  wire::ByBulkStream<std::uint64_t> ends{};
  std::ranges::transform(manifest.windows, ends.begin(), &wire::BulkWindow::next_row);
  std::vector<Vouchers<Role>::Voucher> vouchers;
  vouchers.reserve(manifest.packets.size());
  for (const auto& [stream, sum, checks, digest] : manifest.packets) {
    Role role{ends[stream], checks, stream};
    if (sum > 0) role.row_or_sum = BulkSum(manifest.windows[stream], ends[stream], sum);
    if (sum == 0) ++ends[stream];
    vouchers.push_back({role, digest, static_cast<std::uint16_t>(vouchers.size())});
  }
  for (const wire::BulkStream stream : {wire::kQuickStream, wire::kFlatStream, wire::kLooseStream}) {
    BulkDecoder& decoder = streams_[stream];
    decoder.follow(manifest.windows[stream], ends[stream], room_of(stream), memory_.recall);
    const std::size_t usual = decoder.window_copy_bytes() + usual_solving_bytes();
    if (decoder.solving_bytes() <= usual) continue;
    decoder.drop_given_up();
    decoder.give_up_beyond(usual + (decoder.is_overwhelmed() ? 0 : memory_.cache_bytes / kSolvingDivisor));
  }
  vouchers_.expect(
      wire::block_id(block.label.epoch, wire::Traffic::kBulk, manifest.first_number), manifest.packets.size(),
      std::move(vouchers), block.arrival,
      [&](const Role& role, const wire::RowPacket& packet) { use(role, packet, block.arrival, on_block); });
}

BulkDecoder::Room AirReceiver::room_of(wire::BulkStream stream) const {
  const std::size_t cache = memory_.cache_bytes;
  std::size_t for_long = most_running_bytes(cache);
  if (stream != wire::kLooseStream)
    for_long = memory_.has_room_for_all && memory_.has_room_for_all() ? 0 : cache / kLongSumsDivisor;
  return {copied_window_bytes(cache), cache / kShortSumsDivisor + for_long, for_long,
          stream == wire::kQuickStream ? cache / kRecalledKeysDivisor : SIZE_MAX};
}

std::size_t AirReceiver::usual_solving_bytes() const {
  const std::size_t cache = memory_.cache_bytes;
  return std::max(cache / kLeastSolvingDivisor, std::min(cache / 4, kLeastSolvingBytes));
}

void AirReceiver::drop_backlog(std::size_t bytes) {
  if (streams_.empty()) return;
  const std::size_t room = memory_bytes() - std::min(bytes, memory_bytes());
  for (BulkDecoder& stream : streams_) stream.drop_given_up();
  const auto backlog = [this](wire::BulkStream stream) { return streams_[stream].solving_bytes(); };
  const auto [smaller, larger] = std::ranges::minmax({wire::kQuickStream, wire::kFlatStream}, {}, backlog);
  for (const wire::BulkStream stream : {larger, smaller}) {
    const std::size_t excess = memory_bytes() - std::min(room, memory_bytes());
    const std::size_t least =
        streams_[stream].window_copy_bytes() + usual_solving_bytes() / kLeastBacklogDivisor;
    streams_[stream].give_up_beyond(std::max(least, backlog(stream) - std::min(excess, backlog(stream))));
  }
}

void AirReceiver::use(const Role& role, const wire::RowPacket& packet, Instant arrival,
                      const OnBlock& on_block) {
  const auto give = [&](ByteView frame) { on_block({label_, frame, arrival, true}); };
  const FrameSink sink{std::ref(give), memory_.recall};
  BulkDecoder& stream = streams_[role.stream];
  stream.set_short_of_time(short_of_time_);
  if (const auto* sum = std::get_if<BulkSum>(&role.row_or_sum))
    return stream.take_sum(*sum, packet.row, role.checks, sink);
  last_stream_ = role.stream;
  stream.take_row(std::get<std::uint64_t>(role.row_or_sum), packet.row, sink);
}

void AirReceiver::shrink(std::size_t bytes, Instant now) {
  const auto room_for = [&](std::size_t part) { return bytes - std::min(bytes, memory_bytes() - part); };
  for (BulkDecoder& stream : streams_) {
    if (memory_bytes() > bytes) stream.drop_given_up();
  }
  // A page that stays lost costs a turn, where the loose stream's frames come again sooner.
  if (!streams_.empty()) {
    BulkDecoder& loose = streams_[wire::kLooseStream];
    loose.stop_running_beyond(room_for(loose.running_bytes()));
    loose.give_up_beyond(room_for(loose.solving_bytes()));
  }
  for (BulkDecoder& stream : streams_) stream.give_up_beyond(room_for(stream.solving_bytes()));
  // A lost block of reports costs a gap, which is worse than what a stream had yet to solve.
  blocks_.shrink(room_for(blocks_.memory_bytes()), now, wire::Spared::kNewReports);
  if (memory_bytes() > bytes) vouchers_.shed(0);
  for (BulkDecoder& stream : streams_) stream.stop_running_beyond(room_for(stream.running_bytes()));
  for (BulkDecoder& stream : streams_) {
    if (memory_bytes() > bytes) stream.forget_the_past();
  }
  for (std::size_t stream = 0; stream < streams_.size() && memory_bytes() > bytes; ++stream) {
    if (stream != last_stream_ && streams_[stream].solving_bytes() > wire::kLargeFrameBytes)
      streams_[stream].drop_arriving_frame();
  }
}

void AirReceiver::drop_new_reports(std::size_t bytes, Instant now) {
  blocks_.shrink(blocks_.memory_bytes() - std::min(bytes, blocks_.memory_bytes()), now);
}

std::size_t AirReceiver::memory_bytes() const {
  std::size_t bytes = blocks_.memory_bytes() + vouchers_.memory_bytes();
  for (const BulkDecoder& stream : streams_) bytes += stream.memory_bytes();
  return bytes;
}

wire::ReceiverCounters AirReceiver::counters() const {
  wire::ReceiverCounters counters = blocks_.counters();
  counters.bulk_bytes = earlier_streams_.bulk_bytes;
  counters.bulk_bytes_lost = earlier_streams_.bulk_bytes_lost;
  counters.rows_recovered = earlier_streams_.rows_recovered;
  counters.rows_refused = earlier_streams_.rows_refused;
  for (const BulkDecoder& stream : streams_) stream.add_to(counters);
  return counters;
}

}  // namespace kestrel::repair
