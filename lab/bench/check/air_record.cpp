#include "lab/bench/check/air_record.h"

#include <boost/icl/interval_set.hpp>

namespace kestrel::lab::check {
namespace {

/// A fault is recorded just before it is made, and blocks may be on their way then.
constexpr Duration kTimeToFallSilent = std::chrono::seconds(1);

}  // namespace

AirRecord::AirRecord(const std::filesystem::path& tap_log, recording::Time start, Findings& findings)
    : meter_(start) {
  recording::BlockAired carrier;
  const auto add_block = [&](const recording::BlockAired& aired) {
    if (aired.lineage < last_lineage()) {
      findings.broke(Promise::kNoRewind, aired.at,
                     fmt::format("the air went back to lineage {}", aired.lineage));
    }
    Lineage& lineage = lineages_.try_emplace(aired.lineage, Lineage{aired.at, aired.at}).first->second;
    lineage.ended = std::max(lineage.ended, aired.at);
    meter_.on_air(aired.at, aired.epoch);
    if (aired.at >= start && aired.epoch > epoch_ && epoch_ != 0) ++takeovers_;
    epoch_ = std::max(epoch_, aired.epoch);
    block(aired.block).aired = carrier = aired;
  };
  const auto add_packet = [this](const recording::PacketAired& aired) {
    Packet& packet = packets_.try_emplace(aired.packet, Packet{aired.block}).first->second;
    if (packet.airings++ == 0) ++block(aired.block).packets;
  };
  recording::read_events(
      tap_log, add_block, add_packet,
      [&](const recording::ReportAired& report) { add_report(report, carrier, findings); },
      [&](const recording::ReportRepaired& report) {
        Section& section = sections_.try_emplace({report.version, report.section}, report.size).first->second;
        section.repaired = std::min(section.repaired, report.at);
      },
      [&](const recording::RepairAired& repair) { repairs_.push_back(repair); },
      [&](const recording::RepairAnnounced& frame) {
        for (std::uint32_t number = frame.first_number; const std::uint32_t section : frame.sections)
          vouchers_[{carrier.epoch, number++, frame.is_short}] = {carrier.block, section};
      },
      [&](const recording::ValuesAired& frame) { revalidation_.add(frame); },
      [&](const recording::SumAired& sum) { revalidation_.add(sum); },
      [&](const recording::ManifestAired& manifest) { manifests_.add(manifest.block); },
      [&](const recording::ManifestSumAired& sum) { manifests_.add_sum(sum.block, sum.first, sum.last); },
      [&](const recording::PageAired& page) { meter_.aired(page, carrier.at); },
      [&](const recording::PageOpenedOrClosed& change) { meter_.told(change); },
      [&](const recording::TableAired& table) { meter_.aired(table); },
      [&](const recording::SymbolAired& symbol) { meter_.aired(symbol, carrier.at); },
      [&](const recording::RowsAired& rows) { meter_.aired(rows, carrier.at); },
      [&](const recording::BeaconAired& beacon) {
        announced_cycle_ = std::max(announced_cycle_, beacon.cycle);
        beacons_.push_back(carrier.block);
        meter_.announced(beacon.cycle, carrier.at);
      },
      [&](const recording::AirTotals& totals) { totals_ = totals; });
  cycle_complete_ = meter_.complete();
  cycle_ = meter_.longest();
  if (!cycle_complete_) cycle_ = std::max(cycle_, carrier.at - start);
  worst_announcement_ = meter_.worst_announcement();
  if (worst_announcement_.too_long()) {
    findings.broke(Promise::kFresh, worst_announcement_.at,
                   fmt::format("a cycle of {:.1f} s was announced, and the real one was {:.1f} s",
                               seconds(worst_announcement_.cycle), seconds(worst_announcement_.real)));
  }
}

void AirRecord::judge_lineages(std::span<const recording::FaultMade> faults, Findings& findings) const {
  const Lineage* before = nullptr;
  for (const auto& next : lineages_) {
    const auto explains = [&](const recording::FaultMade& fault) {
      return fault.lost_all && fault.at > std::max(before->began, before->ended - kTimeToFallSilent) &&
             fault.at < next.second.began;
    };
    if (before != nullptr && std::ranges::none_of(faults, explains))
      findings.broke(Promise::kNoRewind, next.second.began,
                     fmt::format("the air changed to lineage {}", next.first));
    before = &next.second;
  }
}

bool AirRecord::is_of_lineage(std::uint64_t version, std::uint64_t lineage, recording::Time time) const {
  const auto found = lineages_.find(lineage);
  if (found == lineages_.end() || found->second.began > time) return false;
  const auto next = std::next(found);
  return next == lineages_.end() || first_seen(version) < next->second.began;
}

AirRecord::Block& AirRecord::block(std::uint32_t number) {
  if (number >= blocks_.size()) blocks_.resize(number + 1);
  return blocks_[number];
}

void AirRecord::add_report(const recording::ReportAired& report, const recording::BlockAired& carrier,
                           Findings& findings) {
  if (!report.is_row) meter_.reported(report.version);
  Section& section = sections_.try_emplace({report.version, report.section}, report.size).first->second;
  // Parts that overlap without being equal could not be compared. Rows are cut wherever their stream's end,
  // so
  // those are compared by the report's checksum.
  const std::tuple span(report.is_row, report.begin, report.end);
  const bool cut_alike = std::ranges::all_of(section.parts, [&](const auto& other) {
    const auto [is_row, begin, end] = other.first;
    return other.first == span || is_row || report.is_row || end <= report.begin || begin >= report.end;
  });
  if (section.checksum == 0) section.checksum = report.checksum;
  Part& part = section.parts.try_emplace(span, report.bytes).first->second;
  if (section.size != report.size || !cut_alike || part.bytes != report.bytes ||
      (report.checksum != 0 && report.checksum != section.checksum)) {
    findings.broke(Promise::kNoRewind, carrier.at,
                   fmt::format("version {} aired in two forms", report.version));
    return;
  }
  part.blocks.emplace_back(carrier.block, report.is_row ? report.voucher : carrier.block);
  if (newest_.empty() || report.version > newest_.back().version) {
    newest_.push_back({report.version, carrier.at, report.stamp});
  }
}

recording::Time AirRecord::aired(std::uint64_t version) const {
  const auto whole = [&](std::uint32_t number) {
    const auto section = sections_.find({version, number});
    if (section == sections_.end()) return recording::Time::max();
    return std::min(reception(version, number, {}).whole, section->second.repaired);
  };
  return std::max(whole(0), whole(1));
}

recording::Time AirRecord::first_seen(std::uint64_t version) const {
  const auto found = std::ranges::lower_bound(newest_, version, {}, &Sighting::version);
  return found == newest_.end() ? recording::Time::max() : found->at;
}

// Stamps are placed on the bench's clock by the least time that any took to air. Without a stamp, a version
// counts as old. The margin covers a commit that was under way.
std::uint64_t AirRecord::first_made_after(recording::Time time) const {
  constexpr Duration kMargin = std::chrono::milliseconds(50);
  Duration offset = Duration::max();
  for (const Sighting& sighting : newest_) {
    if (sighting.at < time) offset = std::min(offset, sighting.at - sighting.stamp);
    if (sighting.at >= time && sighting.stamp - time > kMargin - offset) return sighting.version;
  }
  return UINT64_MAX;
}

Losses AirRecord::losses(const std::vector<workload::Digest>& dropped) const {
  absl::flat_hash_map<workload::Digest, std::uint32_t> drops;
  Losses losses;
  for (const workload::Digest digest : dropped) {
    const auto packet = packets_.find(digest);
    if (packet == packets_.end() || ++drops[digest] != packet->second.airings) continue;
    ++losses[packet->second.block];
  }
  const auto never_had = manifests_.never_had([&](std::uint32_t block) { return losses.contains(block); });
  for (const std::uint32_t manifest : manifests_.all()) losses.erase(manifest);
  for (const std::uint32_t manifest : never_had) losses[manifest] = 1;
  return losses;
}

bool AirRecord::keeps(const Block& block, std::uint32_t packets, const Losses& losses) {
  const auto lost = losses.find(block.aired.block);
  return lost == losses.end() || block.packets >= packets + lost->second;
}

AirRecord::Reception AirRecord::reception(std::uint64_t version, std::uint32_t section,
                                          const Losses& losses) const {
  const auto aired = sections_.find({version, section});
  if (aired == sections_.end()) return {.lost_bytes = UINT32_MAX};
  std::vector<std::pair<recording::Time, std::pair<std::uint32_t, std::uint32_t>>> heard;
  Reception result;
  for (const auto& [span, part] : aired->second.parts) {
    // A replay may lie in its seals, and then sorts before the rows that it repeats.
    if (std::get<0>(span) == std::get<0>(aired->second.parts.rbegin()->first) && !part.blocks.empty()) {
      const std::uint32_t voucher = part.blocks.front().second;
      result.vouchers = {result.vouchers ? result.vouchers->first : voucher, voucher};
    }
    const auto is_kept = [&](std::uint32_t number) {
      return keeps(blocks_[number], blocks_[number].aired.packets_needed, losses);
    };
    for (const auto& [carrier, voucher] : part.blocks) {
      if (is_kept(carrier) && is_kept(voucher))
        heard.emplace_back(blocks_[carrier].aired.at, std::pair(std::get<1>(span), std::get<2>(span)));
    }
  }
  std::ranges::sort(heard);
  boost::icl::interval_set<std::uint32_t> held;
  for (const auto& [at, span] : heard) {
    held.add(boost::icl::interval<std::uint32_t>::right_open(span.first, span.second));
    if (held.size() == aired->second.size) return {at, 0, result.vouchers};
  }
  result.lost_bytes = aired->second.size - held.size();
  return result;
}

recording::Time AirRecord::repairable(std::uint64_t version, std::uint32_t section, std::uint64_t bytes,
                                      const Losses& losses) const {
  auto repair = std::ranges::lower_bound(repairs_, first_seen(version), {}, &recording::RepairAired::at);
  for (std::uint64_t heard = 0; repair != repairs_.end(); ++repair) {
    const auto voucher = vouchers_.find({repair->epoch, repair->number, repair->is_short});
    if (voucher == vouchers_.end() || voucher->second.section != section || losses.contains(repair->block))
      continue;
    const Block& carrier = blocks_[voucher->second.block];
    if (keeps(carrier, carrier.aired.packets_needed, losses)) heard += repair->bytes;
    if (heard >= bytes) return repair->at;
  }
  return recording::Time::max();
}

std::uint64_t AirRecord::tuned_in_at(recording::Time from, const Losses& losses) const {
  const auto beacon = std::ranges::find_if(beacons_, [&](std::uint32_t number) {
    const Block& block = blocks_.at(number);
    return block.aired.at > from && keeps(block, block.aired.packets_needed, losses);
  });
  if (beacon == beacons_.end()) return UINT64_MAX;
  const auto first = std::find_if(
      std::ranges::upper_bound(newest_, blocks_[*beacon].aired.at, {}, &Sighting::at), newest_.end(),
      [&](const Sighting& each) { return reception(each.version, 0, losses).lost_bytes == 0; });
  return first == newest_.end() ? UINT64_MAX : first->version;
}

bool AirRecord::could_revalidate(recording::Time from, recording::Time to, const Losses& losses) const {
  const auto had = [&](const recording::VouchedPacket& packet) {
    const Block& voucher = blocks_.at(packet.voucher);
    return !losses.contains(packet.block) && keeps(voucher, voucher.aired.packets_needed, losses);
  };
  const auto is_whole = [&](const Block& block) {
    const recording::BlockAired& aired = block.aired;
    return aired.revalidates && from <= aired.at && aired.at <= to &&
           keeps(block, aired.packets_needed, losses);
  };
  return revalidation_.is_possible(from, to, had) || std::ranges::any_of(blocks_, is_whole);
}

void AirRecord::describe(Result& result) const {
  result["cycle_s"] = seconds(cycle_);
  result["air_mbit_s"] = static_cast<double>(totals_.busiest_second_bytes) * 8 / 1e6;
  Result& air = result["air"];
  air = {{"cycle_seen_whole", cycle_complete_},
         {"announced_cycle_s", seconds(announced_cycle_)},
         {"announced_over_real", worst_announcement_.excess()},
         {"takeovers", takeovers_},
         {"packets", totals_.packets},
         {"dropped_over_rate", totals_.over_rate},
         {"dropped_oversize", totals_.oversize},
         {"unreadable", totals_.unreadable},
         {"missed_by_the_link", totals_.missed}};
  for (std::size_t use = 0; use < totals_.uses.size(); ++use) {
    air["shares"][totals_.uses[use]] = std::round(share(totals_.bytes_by_use[use], bytes()) * 1e4) / 1e4;
  }
}

}  // namespace kestrel::lab::check
