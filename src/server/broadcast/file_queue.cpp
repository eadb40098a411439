#include "server/broadcast/file_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "format/files/flow.h"
#include "format/files/pieces.h"

namespace kestrel::broadcast {
namespace {

constexpr Duration kMostQueuedFiles = std::chrono::milliseconds(500);
/// A share that went unused for longer than this is lost.
constexpr Duration kLongestFileArrears = std::chrono::milliseconds(20);
constexpr double kShareUnit = 1e-6;

std::size_t air_bytes_of_body(ByteView body) { return wire::air_bytes(body) + wire::kPacketHeaderBytes; }

}  // namespace

void FileOffer::check_signings(const files::Trust& trust, FeedTime now) const {
  for (const Bytes& body : bodies) {
    const auto claim = files::read_body(body);
    const auto* signing = std::get_if<files::ManifestClaim>(&claim);
    const auto manifest =
        signing != nullptr ? files::open_manifest(signing->signed_manifest, trust) : std::nullopt;
    if (!manifest || manifest->signed_at <= now || (allows_future && manifest->release)) continue;
    throw InputError(
        fmt::format("its time of signing is {:.3f} s ahead of the feed's time: set that machine's clock, and "
                    "sign it again",
                    seconds(manifest->signed_at - now)));
  }
}

Bytes FileOffer::encode() const {
  Bytes bytes;
  Writer out(bytes);
  out.varint(std::llround(share / kShareUnit));
  out.fixed(channels.bits());
  out.varint(allows_future ? 1 : 0);
  for (const Bytes& body : bodies) out.sized(body);
  return bytes;
}

FileOffer FileOffer::decode(ByteView bytes) {
  Reader in(bytes);
  FileOffer offer{static_cast<double>(in.varint()) * kShareUnit,
                  ChannelSet::from_bits(in.fixed<std::uint16_t>()), in.bounded(1) == 1};
  while (!in.done()) Writer(offer.bodies.emplace_back()).raw(in.sized());
  return offer;
}

void FileQueue::set_link(const Link& link) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(link_, link) == link) return;
  waiting_.clear();
  waiting_time_ = {};
}

std::size_t FileQueue::offer(FileOffer offer) {
  if (offer.share <= 0 || offer.share > files::kMostShare + kShareUnit / 2)
    throw InputError(fmt::format("files may take at most {} of the link", files::kMostShare));
  const std::scoped_lock lock(mutex_);
  std::vector<ChannelIndex> channels;
  double least_rate = link_.rate;
  std::size_t packet_bytes = SIZE_MAX;
  for (const ChannelIndex channel : offer.channels) {
    if (link_.rates[channel] == 0) continue;
    channels.push_back(channel);
    least_rate = std::min(least_rate, link_.rates[channel]);
    packet_bytes = std::min(packet_bytes, link_.packet_bytes[channel]);
  }
  if (channels.empty()) throw InputError("the feed has none of those channels");
  const double rate = offer.share * std::min(link_.rate, least_rate * static_cast<double>(channels.size()));
  std::size_t taken = 0;
  for (; taken < offer.bodies.size() && waiting_time_ < kMostQueuedFiles; ++taken) {
    const std::size_t bytes = air_bytes_of_body(offer.bodies[taken]);
    if (bytes > packet_bytes)
      throw InputError(fmt::format("sign the files again, with --max-packet-bytes {}", packet_bytes));
    waiting_.push_back({std::move(offer.bodies[taken]), channels[dealer_() % channels.size()],
                        from_seconds(static_cast<double>(bytes) / rate)});
    waiting_time_ += waiting_.back().time;
  }
  return taken;
}

void FileQueue::take(Instant now, std::uint8_t sender, const Admit& admit, std::vector<Bytes>& datagrams) {
  const std::scoped_lock lock(mutex_);
  for (; !waiting_.empty() && due_ <= now; waiting_.pop_front()) {
    const auto& [body, channel, time] = waiting_.front();
    if (!admit(channel, air_bytes_of_body(body))) return;
    datagrams.push_back(wire::write_packet({{files::kFileFlow, sender, numbers_[channel]++}, body, channel}));
    due_ = std::max(due_, now - kLongestFileArrears) + time;
    waiting_time_ -= time;
  }
}

}  // namespace kestrel::broadcast
