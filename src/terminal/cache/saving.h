// The one order in which a terminal gives things up when its memory is full.
#pragma once

#include <cstdint>

namespace kestrel::core {

/// What costs reads least comes first. A terminal goes down the list until it is within its memory.
/// Past its end, the reads themselves give way: see OpenReads::make_room() and give_way().
enum class Saving : std::uint8_t {
  /// Old values that no open snapshot needs, and any past their share of the cache.
  kSpareOldValues,
  /// The older pages that are kept for a snapshot, if it has old values instead or the reports since have
  /// grown large. Also a repair window that was sized for a larger cache.
  kSpareReports,
  /// The room that replaced pages have left between others.
  kHoles,
  /// Equations for lost pages, while an older copy of every page is held.
  kPageRepair,
  /// The reports that a waiting snapshot holds only in case it has a further step, once they are many.
  kWaitingSnapshots,
  /// Pages that no valuation reads. Of every kind of page, those that air soonest go first.
  kOtherPages,
  /// The rest of the groups after the first: names, and then what a total needs.
  kValuedPages,
  kFirstGroupPages,
  /// What the receiver holds for pages that are lost or not yet whole, if the next savings would end a
  /// snapshot, or take the reports with which a lost one is being mended.
  kUnsolvedPages,
  /// The oldest reports of a long first ring. Few of them touch the keys, so most pages of keys survive.
  kLongRing,
  kKeyPages,
  /// Every report but the latest, which pages that are on their way will need. Then the pages that tapes'
  /// followers have yet to read, which the earlier savings leave.
  kRings,
  kLatestReports,
  /// The records of reads that have ended, and models that no page uses.
  kRecentRecords,
  /// Packets of frames and blocks that are not yet whole.
  kArrivingPackets,
  /// The old values of open snapshots, which then abort.
  kOldValues,
  /// Up to half of the reports that are always kept, where that is enough.
  kLeastRings,
  /// Unfinished blocks of reports that no whole one has overtaken. Without them a terminal goes on answering
  /// from before versions that have reached it, until it hears of a later one.
  kNewReports,
  kCount
};

}  // namespace kestrel::core
