// What one terminal has heard that could make an item good again after a gap. It shares no logic with the
// core.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <memory>
#include <set>

#include "format/wire/frames.h"
#include "lab/simulate/world.h"

namespace kestrel::lab::simulate {

/// For one lineage, since one start. In doubt it sides with the terminal.
class ReloadEvidence {
 public:
  /// `saved` is what stood behind the cache that the terminal started with.
  explicit ReloadEvidence(std::shared_ptr<const ReloadEvidence> saved = nullptr) : saved_(std::move(saved)) {}

  void note(const wire::Frame& frame);

  /// The last version up to `through` whose report was neither heard nor within reach of repair, or zero.
  [[nodiscard]] Version last_lost(Section section, Version through) const;
  /// Whether a page or a row from that version on has been heard, or a window that reaches over it.
  [[nodiscard]] bool vouches_for(GroupIndex group, RecordId id, Version lost) const;
  /// Whether nothing was heard of some report after `after`, up to `through`.
  [[nodiscard]] bool missed_any(Section section, Version after, Version through) const;

 private:
  struct Heard {
    wire::StreamId stream;
    wire::StreamOffset end = 0;
  };
  struct Stream {
    std::map<Version, Heard> heard;  ///< Those of which any part came.
    std::set<Version> before_holes;  ///< Of those, the ones whose successor did not.
    std::map<wire::StreamId, boost::icl::interval_set<wire::StreamOffset>> repairable;
  };

  void note_report(const wire::ReportFrame& report);
  void note_repair(const wire::RepairFrame& repair);
  /// The same as last_lost(), for a version from before the first that was heard in this start.
  [[nodiscard]] Version last_lost_before_start(Section section, Version through) const;

  std::shared_ptr<const ReloadEvidence> saved_;
  BySection<Stream> streams_;
  std::map<std::pair<GroupIndex, PageNumber>, Version> pages_;  ///< The latest of each.
  std::map<std::pair<GroupIndex, RecordId>, Version> rows_;
  std::vector<wire::WindowFrame> windows_;
};

}  // namespace kestrel::lab::simulate
