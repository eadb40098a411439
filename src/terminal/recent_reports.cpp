#include "terminal/recent_reports.h"

namespace kestrel {

std::size_t RecentReports::Report::memory_bytes() const {
  return sizeof(Report) + log.size() + starts.size() * sizeof(Start) + rebounds.size() * sizeof(Rebound);
}

void RecentReports::restart(Version version) {
  base_ = version;
  reports_.clear();
  memory_bytes_ = 0;
}

void RecentReports::add(const Commit& commit, const Changes& changes) {
  lateness_ *= 0.999;
  draft_.time = commit.time;
  draft_.rebounds = changes.rebounds;
  draft_.log.clear();
  draft_.starts.clear();
  for (PageEdits page(changes); page.next();) {
    draft_.starts.push_back({page.page(), static_cast<std::uint32_t>(draft_.log.size())});
    EditLogWriter out(draft_.log, {commit.time.time_since_epoch().count(), 0});
    for (const Edit& edit : page.edits()) out.append(edit);
  }
  // A copy has no spare capacity.
  memory_bytes_ += reports_.emplace_back(draft_).memory_bytes();
  if (draft_.log.size() > kMaxFrameBytes * 4) draft_ = {};
}

void RecentReports::expect(Version version) {
  const Version latest = base_ + reports_.size();
  if (version < latest) lateness_ = std::max(lateness_, static_cast<double>(latest - version));
}

void RecentReports::trim(FeedTime time, std::size_t most_bytes) {
  const auto spare = [&] {
    return reports_.front().time<time&& static_cast<double>(reports_.size())> 1.2 * lateness_ + 2;
  };
  while (!reports_.empty() && (spare() || memory_bytes_ > most_bytes)) {
    memory_bytes_ -= reports_.front().memory_bytes();
    reports_.pop_front();
    ++base_;
  }
}

std::span<const Edit> RecentReports::edits_after(Version version, PageNumber page) {
  edits_.clear();
  for (std::size_t index = version - base_; index < reports_.size(); ++index) {
    const Report& report = reports_[index];
    const auto start = std::ranges::lower_bound(report.starts, page, {}, &Start::page);
    if (start == report.starts.end() || start->page != page) continue;
    const std::size_t end = start + 1 == report.starts.end() ? report.log.size() : (start + 1)->offset;
    EditLogReader log(ByteView(report.log).subspan(start->offset, end - start->offset),
                      {report.time.time_since_epoch().count(), 0}, page);
    for (Edit edit; log.next(edit);) edits_.push_back(std::move(edit));
  }
  return edits_;
}

const Rebound* RecentReports::rebound_after(Version version, PageNumber page) const {
  const Rebound* last = nullptr;
  for (std::size_t index = version - base_; index < reports_.size(); ++index) {
    const std::vector<Rebound>& rebounds = reports_[index].rebounds;
    const auto found = std::ranges::lower_bound(rebounds, page, {}, &Rebound::page);
    if (found != rebounds.end() && found->page == page) last = &*found;
  }
  return last;
}

}  // namespace kestrel
