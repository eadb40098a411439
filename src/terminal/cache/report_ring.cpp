#include "terminal/cache/report_ring.h"

#include <algorithm>

namespace kestrel::core {
namespace {

/// Bounds the decoded edits that wait to be visited.
constexpr std::size_t kReportBytesAtOnce = 1024 * 1024;

}  // namespace

std::vector<PageNumber> ReportRing::pop() {
  entries_.pop_front();
  ++tail_;
  std::vector<PageNumber> closed;
  for (; !range_changes_.empty() && range_changes_.front().first <= tail_; range_changes_.pop_front()) {
    const RangeChange& change = range_changes_.front().second;
    if (change.kind == RangeChange::Kind::kClosed && range_change_after(tail_, change.page) == nullptr)
      closed.push_back(change.page);
  }
  return closed;
}

void ReportRing::skip_to(Version version) { tail_ = resumed_ = version; }

void ReportRing::release_bytes(bool all) {
  const repair::Position first = entries_.empty() ? stream_.cursor() : entries_.front().record.position;
  stream_.discard_before(all ? first : std::min(first, stream_.window_start()));
}

const RangeChange* ReportRing::range_change_after(Version version, PageNumber page) const {
  for (auto change = range_changes_.rbegin(); change != range_changes_.rend() && change->first > version;
       ++change) {
    if (change->second.page == page) return &change->second;
  }
  return nullptr;
}

Commit ReportRing::heading(const Entry& entry) const {
  Bytes scratch;
  return report_codec::SectionReader(section_, stream_.body(entry.record, scratch)).heading();
}

void ReportRing::each_piece(const Entry& entry, GroupSet groups,
                            const std::function<bool(RecordId, GroupSet)>& wants,
                            const std::function<void(Changes&)>& visit) const {
  if ((entry.groups & groups) == 0) return;
  Bytes scratch;
  report_codec::SectionReader section(section_, stream_.body(entry.record, scratch));
  Changes changes;
  for (report_codec::Piece piece; section.next(piece);) {
    if ((piece.groups & groups) == 0) continue;
    report_codec::decode_changes(*schema_, piece.coded, changes,
                                 [&](RecordId id) { return wants(id, piece.groups); });
    visit(changes);
  }
}

void ReportRing::each_edit(const EditQuery& query,
                           const std::function<void(Version, const Edit&)>& visit) const {
  const auto wanted_groups = [&](Version version) {
    GroupSet groups = 0;
    for (std::size_t group = 0; group < query.after.size(); ++group)
      groups |= query.after[group] < version ? only(group) : 0;
    return groups & groups_of(section_);
  };
  const Version through = std::min(query.through, head());
  std::vector<const Entry*> batch;
  std::vector<std::vector<Edit>> found;
  for (Version done = std::max(tail_, std::ranges::min(query.after)); done < through;) {
    batch.clear();
    for (std::size_t bytes = 0; done < through && bytes < kReportBytesAtOnce; ++done) {
      const Entry& entry = entries_[done - tail_];
      if ((entry.groups & wanted_groups(done + 1)) == 0) continue;
      batch.push_back(&entry);
      bytes += entry.record.size;
    }
    found.assign(batch.size(), {});
    for_each_(batch.size(), [&](std::size_t at) {
      const Version version = batch[at]->record.version;
      const auto wants = [&](RecordId id, GroupSet groups) { return query.wants(id, version, groups); };
      each_piece(*batch[at], wanted_groups(version), wants, [&](Changes& changes) {
        std::erase_if(changes.removals, [&](RecordId id) { return !wants(id, ~GroupSet{0}); });
        std::erase_if(changes.listings,
                      [&](const Listing& listing) { return !wants(listing.id, ~GroupSet{0}); });
        report_codec::each_slot_edit(changes, [&](const Edit& edit) { found[at].push_back(edit); });
      });
    });
    for (std::size_t at = 0; at < batch.size(); ++at) {
      for (const Edit& edit : found[at]) visit(batch[at]->record.version, edit);
    }
  }
}

void ReportRing::each_key_change(Version after, Version through,
                                 const std::function<void(Version, const Changes&)>& visit) const {
  for (Version done = std::max(after, tail_); done < std::min(through, head()); ++done) {
    each_piece(
        entries_[done - tail_], only(kKeyGroup), [](RecordId, GroupSet) { return false; },
        [&](const Changes& changes) { visit(done + 1, changes); });
  }
}

std::size_t ReportRing::report_bytes() const {
  if (entries_.empty()) return 0;
  return static_cast<std::size_t>(entries_.back().record.position - entries_.front().record.position) +
         entries_.back().record.size;
}

std::size_t ReportRing::memory_bytes() const {
  return entries_.size() * sizeof(Entry) + range_changes_.size() * (sizeof(RangeChange) + 32);
}

}  // namespace kestrel::core
