#include "format/repair/air_receiver.h"

#include <ranges>
#include <utility>

#include "base/record/limits.h"

namespace kestrel::repair {
namespace {

using wire::Flow;

/// The share of the cache for reports that wait for one signature check.
constexpr std::size_t kHeldDivisor = 256;

/// A packet that arrived this much before one that was given earlier is from the other port's socket.
constexpr Duration kPortsApart = std::chrono::milliseconds(20);

bool is_seal(Flow flow) { return flow == Flow::kSeals || flow == Flow::kManifests; }

}  // namespace

AirReceiver::AirReceiver(FeedId feed, const wire::PublicKey& root, std::uint32_t least_key_serial,
                         ReceiverMemory memory, std::uint8_t channel)
    : feed_(feed), channel_(channel), checker_(feed, root, least_key_serial), bulk_(std::move(memory)) {
  set_cache_bytes(bulk_.cache_bytes());
}

void AirReceiver::set_cache_bytes(std::size_t bytes) {
  most_held_bytes_ = bytes / kHeldDivisor;
  manifests_.set_window_bytes(wire::kept_manifest_bytes(bytes));
  bulk_.set_cache_bytes(bytes);
}

std::optional<wire::AirPacket> AirReceiver::read(ByteView datagram) {
  const auto parsed = wire::read_packet(datagram);
  if (const auto* fault = std::get_if<wire::PacketFault>(&parsed)) {
    ++(*fault == wire::PacketFault::kDamaged ? counters_.damaged : counters_.unknown_format);
    if (*fault == wire::PacketFault::kEarlierFormat) ++counters_.earlier_format;
    return std::nullopt;
  }
  const auto& packet = std::get<wire::AirPacket>(parsed);
  // Anybody can claim a sender's tag. A seal that is held may yet prove it to be this feed's.
  const bool is_foreign = !is_seal(packet.id.flow) && packet.id.sender == foreign_sender_ &&
                          foreign_sender_ != own_sender_ && foreign_sender_ != earlier_sender_ &&
                          held_.empty();
  if (packet.channel == channel_ && !is_foreign) return packet;
  ++(packet.channel == channel_ ? counters_.other_feed : counters_.other_channel);
  return std::nullopt;
}

void AirReceiver::flush_before_new_key(const wire::AirPacket& packet, const OnBlock& on_block,
                                       const OnRow& on_row) {
  if (packet.id.flow != Flow::kManifests || held_.empty()) return;
  const std::optional<wire::Seal> seal = wire::read_seal(feed_, packet);
  if (seal && seal->key_serial > checker_.key_serial()) flush(on_block, on_row);
}

void AirReceiver::receive(ByteView datagram, Instant arrival, const OnBlock& on_block, const OnRow& on_row,
                          bool may_hold) {
  if (wire::channel_of(datagram) == wire::kProbeChannel) return;
  ++counters_.datagrams;
  const std::optional<wire::AirPacket> claimed = wire::peek_packet(datagram);
  if (!held_.empty() && arrival + kPortsApart < held_.back().arrival && !wire::is_for_second_port(datagram)) {
    // No more reports will share this signature check, and these may turn out to need repair.
    flush(on_block, on_row);
    may_hold = false;
  }
  if (claimed && claimed->channel == channel_ && is_spare_sum(claimed->id.flow, may_hold)) return;
  if (claimed && claimed->id.flow == Flow::kBulk && claimed->channel == channel_ &&
      bulk_.take({claimed->id, claimed->body}, arrival, on_block))
    return;
  const std::optional<wire::AirPacket> packet = read(datagram);
  if (!packet) return;
  checker_.pass_time(arrival);
  const Flow flow = packet->id.flow;
  if (wire::traffic_of(flow) == wire::Traffic::kBulk) {
    flush_before_new_key(*packet, on_block, on_row);
    return take(*packet, arrival, on_block, on_row);
  }
  if (held_.empty() && (!may_hold || flow != Flow::kSeals)) return take(*packet, arrival, on_block, on_row);
  if (held_.empty()) held_bodies_.reserve(std::min(last_held_bytes_ * 5 / 4, most_held_bytes_));
  held_.push_back({packet->id, static_cast<std::uint32_t>(held_bodies_.size()),
                   static_cast<std::uint32_t>(packet->body.size()), arrival});
  Writer(held_bodies_).raw(packet->body);
  if (!may_hold || held_bodies_.size() > most_held_bytes_) flush(on_block, on_row);
}

bool AirReceiver::passes_over(ByteView enciphered, bool may_hold) {
  const std::optional<wire::AirPacket> claimed = wire::peek_packet(enciphered);
  if (!claimed || claimed->channel != channel_) return false;
  wire::PacketId id = claimed->id;
  id.flow = static_cast<Flow>(static_cast<std::uint8_t>(id.flow) % wire::kEncipheredFlag);
  if (id.flow == Flow::kBulk ? !bulk_.passes_over(id) : !is_spare_sum(id.flow, may_hold)) return false;
  ++counters_.datagrams;
  return true;
}

void AirReceiver::flush(const OnBlock& on_block, const OnRow& on_row) {
  const std::vector<Held> held = std::exchange(held_, {});
  const Bytes bodies = std::exchange(held_bodies_, {});
  if (!held.empty()) last_held_bytes_ = bodies.size();
  const auto packet_of = [&](const Held& each) {
    return wire::AirPacket{each.id, ByteView(bodies).subspan(each.at, each.size), channel_};
  };
  for (const Held& each : std::views::reverse(held)) {
    if (each.id.flow != Flow::kSeals) continue;
    const std::optional<wire::Seal> seal = wire::read_seal(feed_, packet_of(each));
    if (seal && !seals_.has_had(each.id, *seal)) checker_.preview(*seal);
  }
  for (const Held& each : held) take(packet_of(each), each.arrival, on_block, on_row);
  checker_.forget_previews();
}

void AirReceiver::take(const wire::AirPacket& packet, Instant arrival, const OnBlock& on_block,
                       const OnRow& on_row) {
  SealFlow& flow = wire::traffic_of(packet.id.flow) == wire::Traffic::kBulk ? manifests_ : seals_;
  switch (packet.id.flow) {
    case Flow::kSeals:
    case Flow::kManifests:
      take_seal(flow, packet, arrival, on_block);
      break;
    case Flow::kSealSums:
    case Flow::kManifestSums:
      flow.add_sum(packet, arrival);
      break;
    case Flow::kReportRows:
    case Flow::kShortSums:
    case Flow::kLongSums:
      if (on_row) on_row({packet.id, packet.body}, arrival);
      return;
    case Flow::kBulk:
      return bulk_.keep({packet.id, packet.body}, arrival);
    case Flow::kKeys:
      return;
  }
  while (const std::optional<SealFlow::Solved> solved = flow.take_solved()) {
    const wire::AirPacket seal{solved->id, solved->body, channel_};
    flush_before_new_key(seal, on_block, on_row);
    if (take_seal(flow, seal, arrival, on_block)) {
      ++counters_.blocks_repaired;
    } else {
      flow.doubt_sums();
    }
  }
}

bool AirReceiver::take_seal(SealFlow& flow, const wire::AirPacket& packet, Instant arrival,
                            const OnBlock& on_block) {
  using Verdict = wire::SealChecker::Verdict;
  const std::optional<wire::Seal> seal = wire::read_seal(feed_, packet);
  if (seal && seal->feed_tag != wire::feed_tag(feed_)) {
    foreign_sender_ = packet.id.sender;
    ++counters_.other_feed;
    return false;
  }
  if (seal && flow.has_had(packet.id, *seal)) return true;
  const Verdict verdict = seal ? checker_.check(*seal) : Verdict::kFalse;
  if (!seal || verdict != Verdict::kTrue) {
    ++(verdict == Verdict::kBeforeKey ? counters_.before_key : counters_.bad_signature);
    return false;
  }
  if (own_sender_ != packet.id.sender) earlier_sender_ = std::exchange(own_sender_, packet.id.sender);
  if (foreign_sender_ == own_sender_) foreign_sender_.reset();
  Bytes joined;
  const std::optional<wire::Block> block = flow.add(packet, *seal, arrival, joined);
  if (!seal->is_plain) ++counters_.unknown_format;
  if (!block || !seal->is_plain) return true;
  ++counters_.blocks;
  if (block->label.traffic == wire::Traffic::kReport) ++counters_.report_blocks;
  on_block(*block);
  if (block->label.traffic == wire::Traffic::kBulk) bulk_.take_manifest(*block, on_block);
  return true;
}

void AirReceiver::expire(Instant now) {
  seals_.expire(now);
  manifests_.expire(now);
}

void AirReceiver::shrink(std::size_t bytes) {
  const auto for_bulk = [&] { return bytes - std::min(bytes, memory_bytes() - bulk_.memory_bytes()); };
  bulk_.give_up_solving(for_bulk());
  // A lost seal costs all that it vouches for, which is worse than what a stream had yet to solve.
  for (SealFlow* flow : {&manifests_, &seals_}) {
    if (memory_bytes() > bytes) flow->shed();
  }
  bulk_.shrink(for_bulk());
}

std::size_t AirReceiver::memory_bytes() const {
  return held_bodies_.capacity() + seals_.memory_bytes() + manifests_.memory_bytes() + bulk_.memory_bytes();
}

wire::ReceiverCounters AirReceiver::counters() const {
  wire::ReceiverCounters counters = counters_;
  counters.signatures_checked = checker_.signatures_checked();
  counters.blocks_lost = seals_.missed();
  bulk_.add_to(counters);
  return counters;
}

}  // namespace kestrel::repair
