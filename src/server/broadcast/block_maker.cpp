#include "server/broadcast/block_maker.h"

#include <algorithm>
#include <cmath>

#include "base/record/limits.h"
#include "format/repair/seal_flow.h"

namespace kestrel::broadcast {
namespace {

// A lost seal stalls a terminal for about 0.1 s until repair brings its report, and there are forty a second.
constexpr double kSealResidual = 1.1e-4;
// Below this rate there are only three a second, and a second spare would take most of the pages' air.
constexpr double kSlowBitsPerSecond = 256'000;
/// Rows that their own sums do not mend are not lost, since the next sums cover them too.
constexpr double kRowsResidual = 5e-3;
constexpr std::size_t kRowsInLongRun = 4 * kMostRowsInBlock;
constexpr std::size_t kMostSums = 100;
/// Seals that vouch for this many times their size get another spare each. In heavy loss that saves more
/// repair than it costs. They get no more than that or than rows would, since their rows wait for repair as
/// often whatever the seals have.
constexpr std::size_t kWorthAnotherSpare = 16;
/// Rows may take this much more air than the same bytes in seals, since each is of use without the others.
constexpr double kRowsAllowance = 1.15;
/// About what the frame of the sums takes besides their digests.
constexpr std::size_t kRepairHeadingBytes = 24;

/// Up to this rate, one thread makes the packets in about a quarter of its time.
constexpr std::uint64_t kBitsForOneMaker = 200'000'000;

/// The chance of losing more than `bearable` of `packets`.
double chance_of_more(std::size_t bearable, std::size_t packets, double loss) {
  double chance = 0;
  double exactly = std::pow(1 - loss, static_cast<double>(packets));
  for (std::size_t lost = 1; lost <= packets; ++lost) {
    exactly *= static_cast<double>(packets - lost + 1) / static_cast<double>(lost) * loss / (1 - loss);
    if (lost > bearable) chance += exactly;
  }
  return chance;
}

}  // namespace

std::size_t sums_for(std::size_t packets, double loss, double residual) {
  constexpr double kWorstLoss = 0.85;  // Beyond this the chances underflow.
  loss = std::clamp(loss, 0.0, kWorstLoss);
  std::size_t sums = 0;
  while (sums < kMostSums && chance_of_more(sums, packets + sums, loss) > residual) ++sums;
  return sums;
}

std::size_t spare_seals(std::size_t seals, const AirSettings& settings) {
  const double slowness =
      std::max(1.0, kSlowBitsPerSecond / static_cast<double>(settings.rate_bits_per_second));
  return sums_for(seals, settings.design_loss, kSealResidual * slowness);
}

BlockMaker::BlockMaker(FeedId feed, Lineage lineage, const wire::SigningKey& key, const AirSettings& settings,
                       ForEach for_each)
    : label_{.traffic = wire::Traffic::kReport, .lineage = lineage, .chained = true},
      writer_(feed, key, settings.max_packet_bytes),
      for_each_(std::move(for_each)) {
  configure(key, settings);
}

void BlockMaker::configure(const wire::SigningKey& key, const AirSettings& settings) {
  label_.channel = settings.channel;
  is_fast_ = settings.rate_bits_per_second > kBitsForOneMaker;
  writer_.change_key(key);
  writer_.change_packet_bytes(settings.max_packet_bytes);
  packet_bytes_ = settings.max_packet_bytes;
  for (std::size_t seals = 1; seals < spare_seals_.size(); ++seals)
    spare_seals_[seals] = static_cast<std::uint8_t>(spare_seals(seals, settings));
  for (std::size_t rows = 1; rows < short_sums_.size(); ++rows)
    short_sums_[rows] = static_cast<std::uint8_t>(sums_for(rows, settings.design_loss, kRowsResidual));
  short_sums_per_row_ =
      static_cast<double>(sums_for(kRowsInLongRun, settings.design_loss, kRowsResidual)) / kRowsInLongRun;
}

void BlockMaker::set_lineage(LineageRank rank, LineageName name) {
  label_.lineage = rank.lineage;
  label_.origin = rank.origin;
  label_.name = name;
}

std::size_t BlockMaker::short_sums(std::size_t rows, bool more_follow) const {
  const std::size_t alone = short_sums_[std::min(rows, kMostRowsInBlock)];
  // Past this, the long run's count has been cut short.
  if (!more_follow || short_sums_per_row_ * kRowsInLongRun >= kMostSums - 1) return alone;
  return std::min(alone,
                  static_cast<std::size_t>(std::ceil(static_cast<double>(rows) * short_sums_per_row_)));
}

std::size_t BlockMaker::spares(std::size_t seals, std::size_t seal_bytes, std::size_t vouched_bytes) const {
  const std::size_t for_loss = spare_seals_[std::min(seals, wire::kMostSealsInBlock)];
  if (for_loss == 0 || seal_bytes * kWorthAnotherSpare >= vouched_bytes) return for_loss;
  return std::max<std::size_t>(short_sums_[std::min(seals, kMostRowsInBlock)], seals + 1);
}

std::size_t BlockMaker::sealed_air(std::size_t payload_bytes, std::size_t vouched_bytes) const {
  const std::size_t seals = writer_.seals_for(label_, payload_bytes);
  const std::size_t bytes = payload_bytes + seals * (packet_bytes_ - row_bytes() + writer_.overhead(label_));
  return bytes + bytes / seals * spares(seals, bytes, vouched_bytes);
}

std::size_t BlockMaker::air_in_seals(std::size_t bytes, std::size_t records) const {
  return sealed_air(bytes + records * kFrameHeadingBytes + kRepairHeadingBytes, 0);
}

std::size_t BlockMaker::air_in_rows(std::size_t bytes, std::size_t records, bool more_follow) const {
  const std::size_t rows = bytes / row_bytes() + records - 1;
  const std::size_t sums =
      records == 1 ? short_sums(rows, more_follow) : 2 * short_sums((rows + 1) / 2, more_follow);
  const std::size_t vouched = bytes + rows * (packet_bytes_ - row_bytes()) + sums * packet_bytes_;
  const std::size_t frames =
      records * kFrameHeadingBytes + kRepairHeadingBytes + (rows + sums) * sizeof(wire::ShortDigest);
  return vouched + sealed_air(frames, vouched);
}

bool BlockMaker::suits_rows(std::size_t bytes, std::size_t records) const {
  return static_cast<double>(air_in_rows(bytes, records, false)) <=
         kRowsAllowance * static_cast<double>(air_in_seals(bytes, records));
}

std::size_t BlockMaker::full_air(std::size_t rows) const {
  const std::size_t bytes = rows * row_bytes();
  return suits_rows(bytes, 1) ? air_in_rows(bytes, 1, true) : air_in_seals(bytes, 1);
}

std::size_t BlockMaker::capacity(double packets) const {
  auto rows = static_cast<std::size_t>(std::clamp<double>(packets, 1, kMostRowsInBlock));
  while (rows > 1 && static_cast<double>(full_air(rows)) > packets * static_cast<double>(packet_bytes_))
    --rows;
  return rows * row_bytes();
}

double BlockMaker::efficiency(double packets) const {
  const std::size_t bytes = capacity(packets);
  return static_cast<double>(bytes) / static_cast<double>(full_air(bytes / row_bytes()));
}

SealedBlock BlockMaker::seal(ByteView payload, bool with_certificate, bool chained,
                             std::size_t vouched_bytes) {
  wire::BlockLabel label = label_;
  label.with_certificate = with_certificate;
  label.chained = chained;
  SealedBlock block{writer_.write(label, payload)};
  const std::size_t seals = block.seals.size();
  block.spares.resize(spares(seals, seals * wire::air_bytes(block.seals.front()), vouched_bytes));
  for (Bytes& spare : block.spares)
    spare = seals == 1 ? block.seals.front() : sum_seals(wire::Flow::kSealSums, block.seals);
  return block;
}

std::size_t BlockMaker::manifest_room(bool is_first) const {
  // The label's numbers may each grow by a byte before the manifest is sealed.
  constexpr std::size_t kGrowth = 4;
  wire::BlockLabel label = label_;
  label.with_certificate = is_first;
  return writer_.room(label) - kGrowth;
}

Bytes BlockMaker::sum_seals(wire::Flow flow, std::span<const Bytes> seals) {
  return wrap_next(flow, repair::sum_of_seals(next_id(flow), seals));
}

wire::PacketId BlockMaker::take_id(wire::Flow flow) {
  const wire::PacketId id = next_id(flow);
  ++numbers_.at(static_cast<std::size_t>(flow));
  return id;
}

void BlockMaker::share_work(std::size_t count, const std::function<void(std::size_t)>& task) const {
  is_fast_ ? for_each_(count, task) : one_by_one(count, task);
}

}  // namespace kestrel::broadcast
