// What one channel's tap heard: when each version aired, in which packets, and how long the cycle took.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <numeric>

#include "lab/bench/check/cycle_meter.h"
#include "lab/bench/check/findings.h"
#include "lab/bench/check/manifests.h"
#include "lab/bench/check/revalidation.h"
#include "lab/bench/recording/event_log.h"

namespace kestrel::lab::check {

/// For each block that one terminal lost packets of, how many.
using Losses = absl::flat_hash_map<std::uint32_t, std::uint32_t>;

class AirRecord {
 public:
  /// Finds forks in the versions on air, and a cycle that is announced too long. The cycle is measured from
  /// `start`.
  AirRecord(const std::filesystem::path& tap_log, recording::Time start, Findings& findings);

  /// Each lineage but the first needs a stop of all servers that ended the one before. Their versions are
  /// judged as one history.
  void judge_lineages(std::span<const recording::FaultMade> faults, Findings& findings) const;
  [[nodiscard]] std::uint64_t last_lineage() const {
    return lineages_.empty() ? 0 : lineages_.rbegin()->first;
  }
  /// Whether the lineage had aired by then, and the version is not one of a later lineage.
  [[nodiscard]] bool is_of_lineage(std::uint64_t version, std::uint64_t lineage, recording::Time time) const;
  /// When the whole of a version's report had aired, or could be rebuilt from repair. Or Time::max().
  [[nodiscard]] recording::Time aired(std::uint64_t version) const;
  /// When any of it, or of a later one, first aired. It had been committed by then. Or Time::max().
  [[nodiscard]] recording::Time first_seen(std::uint64_t version) const;
  /// The first version that neither aired before `time` nor, by its stamp, was waiting to.
  [[nodiscard]] std::uint64_t first_made_after(recording::Time time) const;

  /// `dropped` holds a packet once for each time that it was dropped. A manifest that sums bring back is not
  /// lost.
  [[nodiscard]] Losses losses(const std::vector<workload::Digest>& dropped) const;
  /// What a terminal with these losses could have had of one section of a version.
  struct Reception {
    recording::Time whole = recording::Time::max();  ///< When it had all of it without repair, if ever.
    std::uint64_t lost_bytes = 0;
    /// The blocks that held or vouched for its first part and its last, when it first aired.
    std::optional<std::pair<std::uint32_t, std::uint32_t>> vouchers;
  };
  [[nodiscard]] Reception reception(std::uint64_t version, std::uint32_t section, const Losses& losses) const;
  /// The earliest that it could have had so many bytes of a section's repair after a version aired, with the
  /// frames that vouch for them. Or Time::max().
  [[nodiscard]] recording::Time repairable(std::uint64_t version, std::uint32_t section, std::uint64_t bytes,
                                           const Losses& losses) const;
  /// The first version whose first section it had whole after a beacon that aired after `from`, or
  /// UINT64_MAX.
  [[nodiscard]] std::uint64_t tuned_in_at(recording::Time from, const Losses& losses) const;
  /// Whether it could rebuild anything in this span that can clear a suspect item.
  [[nodiscard]] bool could_revalidate(recording::Time from, recording::Time to, const Losses& losses) const;

  [[nodiscard]] const CycleMeter& meter() const { return meter_; }
  [[nodiscard]] Duration cycle() const { return cycle_; }
  [[nodiscard]] Duration announced_cycle() const { return announced_cycle_; }
  [[nodiscard]] std::uint64_t bytes() const {
    return std::reduce(totals_.bytes_by_use.begin(), totals_.bytes_by_use.end());
  }
  void describe(Result& result) const;

 private:
  /// When its first block and its last aired.
  struct Lineage {
    recording::Time began;
    recording::Time ended;
  };
  struct Block {
    recording::BlockAired aired{.at = recording::Time::max()};
    std::uint32_t packets = 0;  ///< Distinct ones.
  };
  struct Packet {
    std::uint32_t block = 0;
    std::uint32_t airings = 0;
  };
  struct Sighting {
    std::uint64_t version = 0;
    recording::Time at;
    recording::Time stamp;
  };
  struct Part {
    workload::Digest bytes = 0;
    std::vector<std::pair<std::uint32_t, std::uint32_t>> blocks;  ///< Each with the one that vouches for it.
  };
  /// The block whose frame announced a repair packet.
  struct Voucher {
    std::uint32_t block = 0;
    std::uint32_t section = 0;
  };
  struct Section {
    std::uint32_t size = 0;
    std::map<std::tuple<bool, std::uint32_t, std::uint32_t>, Part>
        parts;  ///< By whether they are rows, and where they begin and end.
    recording::Time repaired = recording::Time::max();
    std::uint32_t checksum = 0;
  };

  Block& block(std::uint32_t number);
  void add_report(const recording::ReportAired& report, const recording::BlockAired& carrier,
                  Findings& findings);
  [[nodiscard]] static bool keeps(const Block& block, std::uint32_t packets, const Losses& losses);

  std::map<std::uint64_t, Lineage> lineages_;
  std::vector<Block> blocks_;
  absl::flat_hash_map<workload::Digest, Packet> packets_;
  std::map<std::pair<std::uint64_t, std::uint32_t>, Section> sections_;  ///< By version and number.
  std::vector<recording::RepairAired> repairs_;
  /// By epoch, number and traffic.
  absl::flat_hash_map<std::tuple<std::uint32_t, std::uint32_t, bool>, Voucher> vouchers_;
  std::vector<Sighting> newest_;  ///< Each version that was the highest so far.
  std::uint32_t epoch_ = 0;
  std::uint64_t takeovers_ = 0;
  Manifests manifests_;
  std::vector<std::uint32_t> beacons_;  ///< Their blocks.
  Revalidation revalidation_;
  CycleMeter meter_;
  CycleMeter::Announcement worst_announcement_;
  Duration cycle_{};
  bool cycle_complete_ = false;
  Duration announced_cycle_{};
  recording::AirTotals totals_;
};

}  // namespace kestrel::lab::check
