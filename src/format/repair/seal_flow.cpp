#include "format/repair/seal_flow.h"

#include <algorithm>
#include <ranges>

#include "base/record/limits.h"
#include "format/repair/sum_code.h"
#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

/// A seal is added up behind its length, and as if zeros followed it.
using SealLength = std::uint16_t;
/// The first seal's number, and how many there are.
constexpr std::size_t kSealWindowBytes = sizeof(std::uint32_t) + 1;
static_assert(kSealWindowBytes + sizeof(SealLength) == wire::kSealSumBytes);
constexpr std::size_t kMostAwaitedBytes = 2 * kMaxFrameBytes;
constexpr std::size_t kMostKeptSums = 5;

void add_seal(std::uint8_t factor, ByteView body, Bytes& sum) {
  sum.resize(std::max(sum.size(), sizeof(SealLength) + body.size()));
  const auto length =
      std::bit_cast<std::array<std::uint8_t, sizeof(SealLength)>>(static_cast<SealLength>(body.size()));
  wire::add_multiple(factor, length, sum);
  wire::add_multiple(factor, body, std::span(sum).subspan(length.size()));
}

/// How many places one seal comes after another of the same sender. Numbers wrap.
std::int32_t places_after(wire::PacketId id, wire::PacketId other) {
  return static_cast<std::int32_t>(id.number - other.number);
}

}  // namespace

Bytes sum_of_seals(wire::PacketId id, std::span<const Bytes> seals) {
  Bytes sum;
  for (const Bytes& datagram : seals) {
    const wire::AirPacket seal = wire::peek_packet(datagram).value();
    add_seal(coefficient(id.seed(), seal.id.number), seal.body, sum);
  }
  Bytes body;
  Writer out(body);
  out.fixed(wire::peek_packet(seals.front()).value().id.number);
  out.fixed(static_cast<std::uint8_t>(seals.size()));
  out.raw(sum);
  return body;
}

SealFlow::Had SealFlow::had(wire::PacketId id, const wire::Seal& seal) {
  return {id.number, (Reader(seal.digest).fixed<std::uint32_t>() | 1U) << 8U | id.sender};
}

bool SealFlow::has_had(wire::PacketId id, const wire::Seal& seal) const {
  return had_[id.number % had_.size()] == had(id, seal);
}

bool SealFlow::has_had(wire::PacketId id) const {
  const Had& last = had_[id.number % had_.size()];
  return last.mark != 0 && last.number == id.number && static_cast<std::uint8_t>(last.mark) == id.sender;
}

SealFlow::Kept* SealFlow::find(wire::PacketId id) {
  const auto found = std::ranges::find(kept_, id, &Kept::id);
  return found == kept_.end() ? nullptr : &*found;
}

template <typename Wanted>
void SealFlow::keep_only(const Wanted& wanted) {
  std::erase_if(kept_, [&](const Kept& kept) {
    if (wanted(kept)) return false;
    // A slower line may still bring the whole block.
    if (kept.awaited) had_[kept.id.number % had_.size()] = {};
    kept_bytes_ -= sizeof(Kept) + kept.body.size();
    return true;
  });
}

void SealFlow::count_missed(wire::PacketId id) {
  const std::int32_t step = newest_ ? places_after(id, *newest_) : 1;
  if (step <= 0) return;
  missed_ += step - 1;
  newest_ = id;
}

std::optional<wire::Block> SealFlow::add(const wire::AirPacket& packet, const wire::Seal& seal,
                                         Instant arrival, Bytes& joined) {
  const wire::PacketId id = packet.id;
  // A sender of a later lineage may have the tag and the numbers of an earlier one.
  if (seal.label.lineage > lineage_) had_ = {};
  lineage_ = std::max(lineage_, seal.label.lineage);
  const std::pair sender(seal.label.lineage, seal.label.epoch);
  if (std::exchange(last_sender_, sender) != sender) newest_ = newest_finished_ = std::nullopt;
  had_[id.number % had_.size()] = had(id, seal);
  count_missed(id);
  if (id.sender == summed_sender_ && system_.involves(id.number)) {
    Bytes value;
    add_seal(1, packet.body, value);
    solve(std::array{LinearSystem::Term{{id.number}, 1}}, std::move(value));
  }
  const wire::PacketId first{id.flow, id.sender, id.number - seal.part};
  std::optional<wire::Block> block = wire::Block{seal.label, seal.payload, arrival};
  if (seal.parts > 1 || window_bytes_ > 0) {
    keep_only([&](const Kept& kept) { return kept.id != id; });
    kept_.push_back({id,
                     first,
                     seal.label,
                     wire::shorten(seal.digest),
                     seal.link,
                     {packet.body.begin(), packet.body.end()},
                     seal.payload.size(),
                     arrival,
                     seal.parts > 1});
    kept_bytes_ += sizeof(Kept) + packet.body.size();
    if (seal.parts > 1) block = join(first, seal.parts, arrival, joined);
    trim();
  }
  if (block && (!newest_finished_ || places_after(id, *newest_finished_) > 0)) newest_finished_ = id;
  return block;
}

std::optional<wire::Block> SealFlow::join(wire::PacketId first, std::size_t parts, Instant arrival,
                                          Bytes& joined) {
  std::vector<Kept*> seals;
  for (std::size_t part = 0; part < parts; ++part) {
    Kept* kept = seals.emplace_back(find(first + part));
    if (kept == nullptr || kept->first != first || !kept->awaited) return std::nullopt;
    // Two senders may share a tag.
    if (part > 0 && kept->link != seals[part - 1]->digest) return std::nullopt;
  }
  for (Kept* kept : seals) {
    kept->awaited = false;
    Writer(joined).raw(ByteView(kept->body).last(kept->payload_bytes));
  }
  return wire::Block{seals.front()->label, joined, arrival};
}

void SealFlow::add_sum(const wire::AirPacket& packet, Instant arrival) {
  if (packet.body.size() <= wire::kSealSumBytes) return;
  Reader in(packet.body);
  const wire::PacketId first{flow_, packet.id.sender, in.fixed<std::uint32_t>()};
  const auto places = std::views::iota(std::size_t{0}, std::size_t{in.fixed<std::uint8_t>()});
  if (places.size() > wire::kMostSealsInBlock ||
      std::ranges::all_of(places, [&](std::size_t place) { return has_had(first + place); }))
    return;
  system_.forget_before(first.number - std::min<std::uint64_t>(first.number, 2 * places.size()));
  if (std::exchange(summed_sender_, first.sender) != first.sender ||
      system_.unknowns().size() > 2 * wire::kMostSealsInBlock)
    forget_sums();
  summed_at_ = arrival;
  if (sums_.size() == kMostKeptSums) sums_.erase(sums_.begin());
  sums_.push_back({packet.id, {packet.body.begin(), packet.body.end()}});
  std::exchange(doubts_, 0) > 0 ? doubt_sums() : enter_sum(sums_.back());
}

void SealFlow::enter_sum(const Sum& sum) {
  Reader in(sum.body);
  const wire::PacketId first{flow_, sum.id.sender, in.fixed<std::uint32_t>()};
  const auto places = std::views::iota(std::size_t{0}, std::size_t{in.fixed<std::uint8_t>()});
  Bytes rest;
  Writer(rest).raw(in.rest());
  std::vector<LinearSystem::Term> terms;
  for (const std::size_t place : places) {
    const wire::PacketId id = first + place;
    const std::uint8_t factor = coefficient(sum.id.seed(), id.number);
    const Kept* known = find(id);
    known != nullptr ? add_seal(factor, known->body, rest) : terms.push_back({{id.number}, factor});
  }
  solve(terms, std::move(rest));
}

void SealFlow::solve(std::span<const LinearSystem::Term> terms, Bytes sum) {
  for (auto& [unknown, bytes] : system_.add(terms, std::move(sum))) {
    const wire::PacketId id{flow_, summed_sender_, static_cast<std::uint32_t>(unknown.row)};
    if (has_had(id)) continue;
    Reader in(bytes);
    const std::size_t length = in.fixed<SealLength>();
    Writer(solved_.emplace_back(Solved{id}).body).raw(in.raw(std::min(length, in.remaining())));
  }
}

std::optional<SealFlow::Solved> SealFlow::take_solved() {
  if (solved_.empty()) {
    if (doubts_ <= sums_.size()) doubts_ = 0;
    if (doubts_ == 0 && system_.equations() == 0) sums_.clear();
    return std::nullopt;
  }
  Solved oldest = std::move(solved_.front());
  solved_.erase(solved_.begin());
  return oldest;
}

void SealFlow::forget_sums() {
  system_ = {};
  sums_.clear();
  doubts_ = 0;
}

void SealFlow::doubt_sums() {
  solved_.clear();
  while (solved_.empty()) {
    system_ = {};
    const std::size_t left_out = doubts_++;
    if (left_out >= sums_.size()) return;
    for (std::size_t at = 0; at < sums_.size(); ++at) {
      if (at != left_out) enter_sum(sums_[at]);
    }
  }
}

void SealFlow::trim() {
  std::size_t awaited = 0;
  std::size_t finished = 0;
  for (const Kept& kept : kept_) (kept.awaited ? awaited : finished) += kept.body.size();
  keep_only([&](const Kept& kept) {
    std::size_t& bytes = kept.awaited ? awaited : finished;
    if (bytes <= (kept.awaited ? kMostAwaitedBytes : window_bytes_)) return true;
    bytes -= kept.body.size();
    return false;
  });
}

void SealFlow::expire(Instant now) {
  if (now - summed_at_ > wire::kPacketPatience) forget_sums();
  if (!kept_.empty() && now - kept_.front().arrival > wire::kPacketPatience)
    keep_only([&](const Kept& kept) { return now - kept.arrival <= wire::kPacketPatience; });
}

void SealFlow::shed() {
  keep_only([this](const Kept& kept) {
    return kept.awaited &&
           !(newest_finished_ && last_sender_ == std::pair(kept.label.lineage, kept.label.epoch) &&
             places_after(*newest_finished_, kept.id) > 0);
  });
  sums_.clear();
  doubts_ = 0;
  if (kept_.empty()) system_ = {};
}

void SealFlow::drop_unfinished() {
  if (kept_.empty()) return;
  const wire::PacketId arriving = kept_.back().first;
  keep_only([&](const Kept& kept) { return kept.first == arriving; });
  system_.forget_before(arriving.number);
}

std::size_t SealFlow::memory_bytes() const {
  std::size_t bytes = kept_bytes_ + system_.memory_bytes();
  for (const Sum& sum : sums_) bytes += sum.body.size();
  return bytes;
}

}  // namespace kestrel::repair
