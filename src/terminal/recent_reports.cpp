#include "terminal/recent_reports.h"

namespace kestrel {

void RecentReports::restart(Version version) {
  base_ = version;
  reports_.clear();
  rebounds_.clear();
  memory_bytes_ = 0;
}

void RecentReports::add(const Commit& commit, const Changes& changes, std::int64_t anchor) {
  lateness_ *= 0.999;
  for (const Rebound& rebound : changes.rebounds) rebounds_.emplace_back(commit.version, rebound);
  const Position oldest = reports_.empty() ? end_ : reports_.front().start;
  draft_.clear();
  Writer out(draft_);
  for (PageEdits page(changes); page.next();) {
    if (page.page() >= latest_.size()) latest_.resize(page.page() + 1);
    const Position here = end_ + draft_.size();
    const Position previous = std::exchange(latest_[page.page()], here);
    out.varint(previous >= oldest ? here - previous : 0);
    page_draft_.clear();
    append_edits(page.edits(), {anchor, 0}, page_draft_);
    out.sized(page_draft_);
  }
  reports_.push_back({commit.time, anchor, end_, draft_});
  end_ += draft_.size();
  memory_bytes_ += sizeof(Report) + draft_.size();
  if (draft_.size() > kMaxFrameBytes * 4) draft_ = page_draft_ = Bytes();
}

void RecentReports::expect(Version version) {
  const Version latest = base_ + reports_.size();
  // Anything later than this is a replay, not a slow link.
  constexpr Version kMostLateness = 600;
  if (version < latest && latest - version <= kMostLateness)
    lateness_ = std::max(lateness_, static_cast<double>(latest - version));
}

void RecentReports::trim(FeedTime time, std::size_t most_bytes) {
  const auto spare = [&] {
    return reports_.front().time<time&& static_cast<double>(reports_.size())> 1.2 * lateness_ + 2;
  };
  while (!reports_.empty() && (spare() || memory_bytes_ > most_bytes)) {
    memory_bytes_ -= sizeof(Report) + reports_.front().log.size();
    reports_.pop_front();
    ++base_;
  }
  while (!rebounds_.empty() && rebounds_.front().first <= base_) rebounds_.pop_front();
}

std::span<const Edit> RecentReports::edits_after(Version version, PageNumber page) {
  edits_.clear();
  if (version - base_ >= reports_.size() || page >= latest_.size()) return edits_;
  const auto first = reports_.begin() + static_cast<std::ptrdiff_t>(version - base_);
  entries_.clear();
  for (Position at = latest_[page]; at >= first->start;) {
    const Report& report =
        *std::prev(std::ranges::upper_bound(first, reports_.end(), at, {}, &Report::start));
    Reader in(ByteView(report.log).subspan(at - report.start));
    const Position back = in.varint();
    entries_.push_back({in.sized(), report.anchor});
    at = back == 0 ? 0 : at - back;
  }
  for (; !entries_.empty(); entries_.pop_back()) {
    EditLogReader log(entries_.back().edits, {entries_.back().anchor, 0}, page);
    for (Edit edit; log.next(edit);) edits_.push_back(std::move(edit));
  }
  return edits_;
}

const Rebound* RecentReports::rebound_after(Version version, PageNumber page) const {
  const auto found = std::find_if(rebounds_.rbegin(), rebounds_.rend(),
                                  [&](const auto& entry) { return entry.second.page == page; });
  return found != rebounds_.rend() && found->first > version ? &found->second : nullptr;
}

}  // namespace kestrel
