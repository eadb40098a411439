#include "lab/simulate/reload_evidence.h"

namespace kestrel::lab::simulate {

void ReloadEvidence::note_report(const wire::ReportFrame& report) {
  Stream& stream = streams_[report.section];
  stream.heard[report.version] = {report.stream, report.offset + report.size};
  stream.before_holes.erase(report.version - 1);
  if (!stream.heard.contains(report.version + 1)) stream.before_holes.insert(report.version);
}

void ReloadEvidence::note_repair(const wire::RepairFrame& repair) {
  for (const wire::RepairFrame::Sums* sums : {&repair.long_sums, &repair.short_sums}) {
    for (const wire::RepairFrame::Packet& packet : sums->packets) {
      const wire::RepairWindow window = repair.window_of(*sums, packet.section);
      streams_[packet.section].repairable[repair.stream].add(
          boost::icl::interval<wire::StreamOffset>::right_open(window.first_row * repair.stream.row_bytes,
                                                               window.end));
    }
  }
}

void ReloadEvidence::note(const wire::Frame& frame) {
  const auto raise = [](Version& latest, Version version) { latest = std::max(latest, version); };
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) note_report(*report);
  if (const auto* repair = std::get_if<wire::RepairFrame>(&frame)) note_repair(*repair);
  if (const auto* window = std::get_if<wire::WindowFrame>(&frame)) windows_.push_back(*window);
  if (const auto* page = std::get_if<wire::PageFrame>(&frame))
    raise(pages_[{page->group, page->page}], page->version);
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) {
    for (const wire::RowsFrame::Part& part : rows->parts) {
      for (const RecordId id : rows->ids) raise(rows_[{part.group, id}], rows->version);
    }
  }
}

Version ReloadEvidence::last_lost(Section section, Version through) const {
  const Stream& stream = streams_[section];
  if (stream.heard.empty()) return 0;
  for (auto hole = stream.before_holes.lower_bound(through); hole != stream.before_holes.begin();) {
    const auto before = stream.heard.find(*--hole);
    const auto after = std::next(before);
    // Another stream may have begun with the missing reports.
    if (after == stream.heard.end() || after->second.stream != before->second.stream) continue;
    const auto covered = stream.repairable.find(before->second.stream);
    if (covered == stream.repairable.end() || !boost::icl::contains(covered->second, before->second.end))
      return *hole + 1;
  }
  return last_lost_before_start(section, std::min(stream.heard.begin()->first - 1, through));
}

Version ReloadEvidence::last_lost_before_start(Section section, Version through) const {
  if (!saved_) return through;
  const auto& heard = saved_->streams_[section].heard;
  if (heard.empty()) return saved_->last_lost_before_start(section, through);
  return heard.rbegin()->first >= through ? saved_->last_lost(section, through) : through;
}

bool ReloadEvidence::vouches_for(GroupIndex group, RecordId id, Version lost) const {
  const auto reaches = [&](const auto& latest, auto place) {
    const auto found = latest.find({group, place});
    return found != latest.end() && found->second >= lost;
  };
  return reaches(pages_, page_of(id)) || reaches(rows_, id) ||
         (saved_ && saved_->vouches_for(group, id, lost)) ||
         std::ranges::any_of(windows_, [&](const wire::WindowFrame& window) {
           return window.group == group && window.version >= lost &&
                  window.unchanged_since(page_of(id)).value_or(lost) < lost;
         });
}

bool ReloadEvidence::missed_any(Section section, Version after, Version through) const {
  const auto hole = streams_[section].before_holes.lower_bound(after);
  return hole != streams_[section].before_holes.end() && *hole < through;
}

}  // namespace kestrel::lab::simulate
