#include "server/broadcast/report_loops.h"

#include <cmath>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// A report airs for the last time when it is this near the end of its disk, whatever the disk's credit.
constexpr Duration kLastChance = 500ms;
constexpr Duration kShortestDisk = 2s;
constexpr std::size_t kPartBytes = 16 * 1024;

}  // namespace

void ReportLoops::write(const RepairPlan& plan, Version sent, Instant now, std::size_t capacity,
                        Bytes& payload) {
  const double earned = seconds(now - std::exchange(credited_, now)) * plan.bytes_per_second;
  disks_.resize(plan.loops);
  const auto count = static_cast<double>(disks_.size());
  const double ratio = std::pow(seconds(kShortestDisk) / seconds(plan.window), 1 / std::max(count - 1, 1.0));
  double reach = seconds(plan.window);
  for (Disk& disk : disks_) {
    disk.credit = std::clamp(disk.credit + earned / count, -plan.bytes_per_second * reach, earned);
    turn(disk, now - from_seconds(reach), sent, capacity, payload);
    reach *= ratio;
  }
}

void ReportLoops::turn(Disk& disk, Instant oldest, Version sent, std::size_t capacity, Bytes& payload) const {
  const auto first =
      std::ranges::lower_bound(journal_->entries(), oldest, {}, &ReportJournal::Entry::committed);
  if (first == journal_->entries().end() || first->version > sent) return;
  while (payload.size() + kPartBytes < capacity) {
    if (disk.next < first->version || disk.next > sent) disk = {first->version, 0, disk.credit};
    const ReportJournal::Entry& entry = *journal_->from(disk.next);
    const std::int64_t offset = journal_->offset(entry, section_);
    if (disk.credit <= 0 && entry.committed > oldest + kLastChance) return;
    const Bytes& record = entry.records[section_];
    const ByteView part = ByteView(record).subspan(disk.at, std::min(kPartBytes, record.size() - disk.at));
    if (offset >= 0) {
      wire::write_frame(payload, wire::ReportFrame{journal_->stream(), section_, entry.version,
                                                   static_cast<wire::StreamOffset>(offset),
                                                   static_cast<std::uint32_t>(record.size()),
                                                   static_cast<std::uint32_t>(disk.at), part});
    }
    disk.credit -= static_cast<double>(part.size());
    disk.at += part.size();
    if (disk.at == record.size()) disk = {disk.next + 1, 0, disk.credit};
    if (disk.next > sent) return;
  }
}

}  // namespace kestrel::broadcast
