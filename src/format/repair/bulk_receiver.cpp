#include "format/repair/bulk_receiver.h"

#include <bitset>

#include "base/record/limits.h"
#include "format/repair/bulk_decoder.h"

namespace kestrel::repair {
namespace {

// Shares of the cache.

/// For the packets that wait for their manifest. Past the usual amount, they get the smaller share.
constexpr std::size_t kVoucherDivisor = 8;
constexpr std::size_t kUsualVoucherBytes = 800'000;
constexpr std::size_t kLargeVoucherDivisor = 80;
/// For a stream's equations, and the rows around its holes. These pile up while it solves for
/// heavy loss, and if any were dropped the later sums would be of no use. So only a hopeless stream is held
/// to the least.
constexpr std::size_t kSolvingDivisor = 6;
constexpr std::size_t kLeastSolvingDivisor = 64;
constexpr std::size_t kLeastSolvingBytes = 200'000;
/// For the rows of a stream's short sums. They take nothing more while the cache keeps their pages.
constexpr std::size_t kShortReachDivisor = 16;
/// For a stream's running short sums, and for the long ones of pages that the cache does not keep.
constexpr std::size_t kShortSumsDivisor = 4;
constexpr std::size_t kLongSumsDivisor = 16;
/// For the rows that wait for those sums. That only saves time, so a small cache has room for none.
constexpr std::size_t kWaitingRowsDivisor = 1024;
/// The stream of the keys has a longer window only where the first group fills the cache. Its pages are then
/// evicted soon, and any snapshot has the cache refuse the keys among them.
constexpr std::size_t kCachedKeysDivisor = 4;
/// A stream keeps this part of its usual memory for solving in any case, which does for light loss.
constexpr std::size_t kLeastBacklogDivisor = 8;

/// A stream that none of so many manifests names has ended.
constexpr std::uint64_t kMostIdleManifests = 4096;

}  // namespace

void BulkReceiver::set_cache_bytes(std::size_t bytes) {
  memory_.cache_bytes = bytes;
  vouchers_.set_most_bytes(
      std::clamp(kUsualVoucherBytes, bytes / kLargeVoucherDivisor, bytes / kVoucherDivisor));
}

void BulkReceiver::close_streams(const std::function<bool(wire::BulkStream, const Stream&)>& is_over) {
  std::erase_if(streams_, [&](const auto& stream) {
    const bool closes = is_over(stream.first, stream.second);
    if (closes) stream.second.decoder->add_to(closed_streams_);
    return closes;
  });
}

bool BulkReceiver::follow_streams(const wire::ManifestFrame& manifest, const wire::BlockLabel& label) {
  if (memory_.follows && !memory_.follows(label)) return false;
  const auto order = std::tie(label.lineage, label.name, label.epoch, manifest.serial, manifest.row_bytes) <=>
                     std::tie(label_.lineage, label_.name, label_.epoch, serial_, row_bytes_);
  if (std::is_gt(order)) {
    vouchers_.forget_runs();
    close_streams([](wire::BulkStream, const Stream&) { return true; });
    label_ = label;
    serial_ = manifest.serial;
    row_bytes_ = manifest.row_bytes;
  }
  if (std::is_eq(order)) label_.schema_version = std::max(label_.schema_version, label.schema_version);
  return std::is_gteq(order);
}

void BulkReceiver::follow_stream(const wire::ManifestFrame::Stream& stream, std::uint64_t end,
                                 Instant arrival) {
  const auto& [name, window] = stream;
  Stream& followed = streams_[name];
  if (!followed.decoder) {
    const bool of_pages = wire::holds_pages(name);
    followed.decoder = std::make_shared<BulkDecoder>(row_bytes_, window.next_row, of_pages,
                                                     of_pages ? memory_.chunks : nullptr, name);
  }
  followed.last_manifest = manifests_;
  BulkDecoder& decoder = *followed.decoder;
  decoder.follow(window, end, room_of(name));
  auto& runs = followed.runs;
  if (runs.empty() || end > runs.back().first) runs.emplace_back(end, arrival);
  for (const std::uint64_t first = decoder.first_awaited(); !runs.empty() && runs.front().first <= first;)
    runs.pop_front();
  const std::size_t usual = decoder.usual_pinned_bytes() + usual_solving_bytes();
  if (decoder.solving_bytes() <= usual) return;
  decoder.drop_given_up();
  // The first class of a burst to be solved opens the chunks for all the others.
  const std::size_t most = memory_.cache_bytes / kSolvingDivisor;
  decoder.give_up_beyond(usual +
                         (decoder.is_overwhelmed() ? 0 : most + std::min(decoder.hole_bytes(), most)));
}

void BulkReceiver::take_manifest(const wire::Block& block, const OnBlock& on_block) {
  const std::optional<wire::ManifestFrame> manifest = wire::as_manifest(block.payload);
  if (!manifest || !follow_streams(*manifest, block.label)) return;
  ++manifests_;
  std::bitset<wire::kMostBulkStreams> wanted;
  for (std::uint8_t name = 0; name < wire::kBulkStreamCount; ++name)
    wanted[name] = !memory_.wants || memory_.wants(wire::BulkStream{name});
  close_streams([&](wire::BulkStream name, const Stream& stream) {
    return !wanted[name] || manifests_ - stream.last_manifest > kMostIdleManifests;
  });

  std::array<std::uint64_t, wire::kMostBulkStreams> rows{};
  std::vector<Vouchers<Role>::Voucher> vouchers;
  vouchers.reserve(manifest->packets.size());
  for (std::uint16_t place = 0; const auto& [stream, sum, checks, digest] : manifest->packets) {
    Role role{WholeFrame{}, checks, stream};
    if (const wire::BulkWindow* window = manifest->window_of(stream)) {
      if (sum > 0) role.content = Sum(*window, window->next_row + rows[stream], sum);
      if (sum == 0) role.content = window->next_row + rows[stream]++;
    }
    if (wanted[stream]) vouchers.push_back({role, digest, place});
    ++place;
  }
  for (const wire::ManifestFrame::Stream& stream : manifest->streams) {
    if (wanted[stream.name]) follow_stream(stream, stream.window.next_row + rows[stream.name], block.arrival);
  }
  vouchers_.expect(
      {wire::Flow::kBulk, block.label.sender(), manifest->first_number}, manifest->packets.size(),
      std::move(vouchers), block.arrival,
      [&](const Role& role, const wire::RowPacket& packet) { use(role, packet, block.arrival, on_block); });
}

wire::ByBulkStream<Duration> BulkReceiver::mending_times() const {
  wire::ByBulkStream<Duration> times{};
  for (const auto& [name, stream] : streams_) {
    if (!stream.runs.empty()) times[name] = stream.runs.back().second - stream.runs.front().second;
  }
  return times;
}

std::vector<HeardRows> BulkReceiver::heard_rows() const {
  std::vector<HeardRows> all;
  for (const auto& [name, stream] : streams_) {
    HeardRows heard{{label_.lineage, label_.epoch, serial_, label_.channel}, name};
    stream.decoder->describe(heard);
    if (heard.span.first < heard.span.end) all.push_back(std::move(heard));
  }
  return all;
}

DecoderRoom BulkReceiver::room_of(wire::BulkStream stream) const {
  const std::size_t cache = memory_.cache_bytes;
  std::size_t for_long = most_running_bytes(cache);
  if (wire::holds_pages(stream))
    for_long = memory_.has_room_for_all && memory_.has_room_for_all() ? 0 : cache / kLongSumsDivisor;
  else if (memory_.is_whole && memory_.is_whole())
    for_long = 0;
  DecoderRoom room{copied_window_bytes(cache), cache / kShortReachDivisor,
                   cache / kShortSumsDivisor + for_long, for_long};
  room.waiting_rows = cache / kWaitingRowsDivisor;
  if (stream == wire::kQuickStream) room.in_cache = cache / kCachedKeysDivisor;
  if (stream == wire::kFlatStream && memory_.lasting_page_bytes) room.in_cache = memory_.lasting_page_bytes();
  return room;
}

std::size_t BulkReceiver::usual_solving_bytes() const {
  const std::size_t cache = memory_.cache_bytes;
  return std::max(cache / kLeastSolvingDivisor, std::min(cache / 4, kLeastSolvingBytes));
}

void BulkReceiver::skim(WantsPage wants) {
  if (!wants) return skimmer_.reset();
  if (!skimmer_) skimmer_.emplace(std::move(wants));
}

bool BulkReceiver::take(const wire::RowPacket& packet, Instant arrival, const OnBlock& on_block) {
  const Role* role = skimmer_ ? vouchers_.role_of(packet.id) : nullptr;
  const auto stream =
      role != nullptr && role->stream == wire::kFlatStream ? streams_.find(role->stream) : streams_.end();
  if (!skimmer_ || stream == streams_.end() || !std::holds_alternative<std::uint64_t>(role->content))
    return redeem(packet, arrival, on_block);
  const std::uint64_t row = std::get<std::uint64_t>(role->content);
  const RowSkimmer::Verdict verdict = skimmer_->judge(row, packet.row);
  if (verdict == RowSkimmer::Verdict::kUnwanted) {
    // Its voucher stays, since this packet may be false.
    stream->second.decoder->pass_over_row(row);
    ++rows_skipped_;
    return true;
  }
  const bool is_true = redeem(packet, arrival, on_block);
  if (is_true && skimmer_) skimmer_->took(row, verdict);
  return is_true;
}

bool BulkReceiver::redeem(const wire::RowPacket& packet, Instant arrival, const OnBlock& on_block) {
  return vouchers_.redeem(
      packet, [this](const Role& role) { return is_of_use(role); },
      [&](const Role& role, const wire::RowPacket& vouched) { use(role, vouched, arrival, on_block); });
}

bool BulkReceiver::passes_over(wire::PacketId id) {
  return vouchers_.passes_over(id, [this](const Role& role) { return is_of_use(role); });
}

bool BulkReceiver::is_of_use(const Role& role) {
  if (std::holds_alternative<WholeFrame>(role.content)) return true;
  const auto stream = streams_.find(role.stream);
  if (stream == streams_.end()) return false;
  const auto* sum = std::get_if<Sum>(&role.content);
  if (sum != nullptr && skimmer_ && role.stream == wire::kFlatStream) return false;
  stream->second.decoder->set_short_of_time(short_of_time_);
  return sum == nullptr || !stream->second.decoder->passes_over(*sum);
}

void BulkReceiver::use(const Role& role, const wire::RowPacket& packet, Instant arrival,
                       const OnBlock& on_block) {
  const auto give = [&](ByteView frame) { on_block({label_, frame, arrival, true}); };
  if (std::holds_alternative<WholeFrame>(role.content)) return give(packet.row);
  const auto stream = streams_.find(role.stream);
  if (stream == streams_.end()) return;
  const FrameSink sink = std::ref(give);
  BulkDecoder& decoder = *stream->second.decoder;
  if (const auto* sum = std::get_if<Sum>(&role.content))
    return decoder.take_sum(*sum, packet.row, role.checks, sink);
  last_stream_ = role.stream;
  decoder.take_row(std::get<std::uint64_t>(role.content), packet.row, sink);
}

void BulkReceiver::drop_backlog(std::size_t bytes) {
  const std::size_t room = memory_bytes() - std::min(bytes, memory_bytes());
  std::vector<BulkDecoder*> of_pages;
  for (auto& [name, stream] : streams_) {
    stream.decoder->drop_given_up();
    if (wire::holds_pages(name)) of_pages.push_back(stream.decoder.get());
  }
  std::ranges::stable_sort(of_pages, std::greater(), &BulkDecoder::solving_bytes);
  for (BulkDecoder* decoder : of_pages) {
    const std::size_t least = decoder->usual_pinned_bytes() + usual_solving_bytes() / kLeastBacklogDivisor;
    decoder->give_up_beyond(std::max(least, room_for(decoder->solving_bytes(), room)));
  }
}

void BulkReceiver::give_up_solving(std::size_t bytes) {
  for (auto& [name, stream] : streams_) {
    if (memory_bytes() > bytes) stream.decoder->drop_given_up();
  }
  // A page that stays lost costs a turn, where the other streams' frames come again sooner.
  for (const bool of_pages : {false, true}) {
    for (auto& [name, stream] : streams_) {
      if (wire::holds_pages(name) != of_pages) continue;
      BulkDecoder& decoder = *stream.decoder;
      if (!of_pages) decoder.stop_running_beyond(room_for(decoder.running_bytes(), bytes));
      decoder.give_up_beyond(room_for(decoder.solving_bytes(), bytes));
    }
  }
}

void BulkReceiver::shrink(std::size_t bytes) {
  if (memory_bytes() > bytes) vouchers_.shed(0);
  for (auto& [name, stream] : streams_)
    stream.decoder->stop_running_beyond(room_for(stream.decoder->running_bytes(), bytes));
  for (auto& [name, stream] : streams_) {
    if (memory_bytes() > bytes) stream.decoder->forget_the_past();
  }
  for (auto& [name, stream] : streams_) {
    if (memory_bytes() > bytes && name != last_stream_ &&
        stream.decoder->solving_bytes() > wire::kLargeFrameBytes)
      stream.decoder->drop_arriving_frame();
  }
}

std::size_t BulkReceiver::memory_bytes() const {
  std::size_t bytes = vouchers_.memory_bytes();
  for (const auto& [name, stream] : streams_) bytes += stream.decoder->memory_bytes();
  return bytes;
}

void BulkReceiver::check_invariants() const {
  for (const auto& [name, stream] : streams_) stream.decoder->check_invariants();
}

void BulkReceiver::add_to(wire::ReceiverCounters& counters) const {
  counters.bulk_bytes += closed_streams_.bulk_bytes;
  counters.bulk_bytes_lost += closed_streams_.bulk_bytes_lost;
  counters.rows_recovered += closed_streams_.rows_recovered;
  counters.rows_refused += closed_streams_.rows_refused;
  for (const auto& [name, stream] : streams_) stream.decoder->add_to(counters);
}

}  // namespace kestrel::repair
