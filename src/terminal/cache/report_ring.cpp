#include "terminal/cache/report_ring.h"

#include <algorithm>

#include "base/record/assert.h"
#include "base/record/prefetch.h"
#include "format/repair/stream_record.h"
#include "format/report_codec/changed_slots.h"

namespace kestrel::core {
namespace {

using report_codec::CodedChanges;
using report_codec::Piece;

/// Bounds the decoded edits that wait to be visited.
constexpr std::size_t kReportBytesAtOnce = 8 * 1024 * 1024;
/// What one thread takes at a time. Fewer are read before a sleeping thread has woken.
constexpr std::size_t kReportsInTask = 64;
/// A report is seldom in the processor's cache. Its ids come first, and take about this part of it.
constexpr std::size_t kIdsDivisor = 4;
constexpr std::size_t kReportsFetchedAhead = 3;
/// For more records, asking the index takes as long as a search that threads share.
constexpr std::size_t kMostIdsForIndex = 128;

/// Visits the pieces that `groups` cares for.
template <typename Visit>
void each_coded(const Schema& schema, report_codec::SectionReader section, GroupSet groups,
                const Visit& visit) {
  for (Piece piece; section.next(piece);) {
    if ((piece.groups & groups) != 0) visit(CodedChanges(schema, piece.coded), piece);
  }
}

/// Appends the edits to slots that one report has for the records that `ids` has and `wants` picks.
template <typename Wants>
void seek_edits(const Schema& schema, report_codec::SectionReader section, GroupSet groups,
                const IdFilter& ids, const Wants& wants, std::vector<Edit>& edits) {
  each_coded(schema, section, groups, [&](const CodedChanges& coded, const Piece& piece) {
    if (!ids.may_have(piece.first, piece.last)) return;
    const report_codec::RecordFilter filter{&ids, [&](RecordId id) { return wants(id, piece.groups); }};
    Changes slots;
    coded.read_removals(slots.removals, filter);
    coded.read_listings(slots.listings, filter);
    report_codec::each_slot_edit(slots, [&](const Edit& edit) { edits.push_back(edit); });
    coded.read_edits(edits, filter);
  });
}

std::size_t heap_bytes_of(const ReportRing::Entry& entry) {
  constexpr std::size_t kBlocksBytes = 64;
  return entry.remains ? entry.remains->size() + kBlocksBytes : 0;
}

}  // namespace

void ReportRing::push(const Entry& entry) {
  if (notes_.is_on()) {
    const auto counts = [&](FieldIndex field) {
      const auto has_it = [&](const auto& fields) { return std::ranges::count(fields, field) > 0; };
      const std::size_t group = std::ranges::find_if(schema_->groups, has_it) - schema_->groups.begin();
      return (notes_.groups() & only(group)) != 0;
    };
    std::vector<RecordId> ids;
    if (Bytes scratch; (entry.groups & notes_.groups()) != 0) {
      each_coded(*schema_, {section_, body(entry, scratch)}, notes_.groups(),
                 [&](const CodedChanges&, const Piece& piece) {
                   report_codec::list_changed_slots(*schema_, piece.coded, counts, ids);
                 });
    }
    notes_.note(entry.record.version, ids);
  }
  entries_.emplace_back(entry).cut_at = received_bytes_ += entry.record.size;
}

void ReportRing::pop() {
  if (cut_.empty()) {
    entries_.pop_front();
    ++tail_;
  } else {
    cut_bytes_ -= heap_bytes_of(cut_.front());
    cut_.pop_front();
  }
  while (!range_changes_.empty() && range_changes_.front().first <= start()) range_changes_.pop_front();
  index_.forget_through(start());
  notes_.forget_through(start());
}

void ReportRing::cut(Version version, const report_codec::PieceChunkTest& needs) {
  KESTREL_ASSERT(version > start() && version <= std::min(tail_ + 1, head()));
  Bytes scratch;
  auto remains = std::make_shared<const Bytes>(
      report_codec::cut_section(*schema_, section_, body(at(version), scratch), needs));
  if (version > tail_) {
    cut_.push_back(std::move(entries_.front()));
    entries_.pop_front();
    tail_ = version;
  }
  Entry& entry = cut_[version - start() - 1];
  cut_bytes_ -= heap_bytes_of(entry);
  entry.groups = 0;
  report_codec::SectionReader reader(section_, *remains);
  for (Piece piece; reader.next(piece);) entry.groups |= piece.groups;
  entry.remains = std::move(remains);
  entry.cut_at = received_bytes_;
  cut_bytes_ += heap_bytes_of(entry);
}

void ReportRing::skip_to(Version version) {
  cut_.clear();
  cut_bytes_ = 0;
  entries_.clear();
  range_changes_.clear();
  index_.forget_through(UINT64_MAX);
  notes_.forget_through(UINT64_MAX);
  tail_ = resumed_ = version;
}

Version ReportRing::last_before_window() const {
  const repair::Position start = stream_.window_start();
  const auto in_window = std::ranges::partition_point(
      entries_, [&](const Entry& entry) { return entry.record.position + entry.record.size <= start; });
  return tail_ + (in_window - entries_.begin());
}

RingExcerpt ReportRing::excerpt(Version after, Version through) const {
  std::vector<Entry> some;
  for (Version done = std::max(after, start()); done < through; ++done) some.push_back(at(done + 1));
  return {section_, schema_, std::move(some), stream_.buffer()};
}

void RingExcerpt::take_edits(GroupSet groups, const IdFilter& ids,
                             const std::function<bool(RecordId, Version)>& wants,
                             const std::function<void(Version, const Edit&)>& visit) {
  Bytes scratch;
  std::vector<Edit> edits;
  for (const ReportRing::Entry& entry : std::exchange(entries_, {})) {
    const auto [version, position, size] = entry.record;
    bytes_.discard_before(position);
    if ((entry.groups & groups) == 0) continue;
    const ByteView body =
        entry.remains ? *entry.remains : repair::open_record(bytes_.read(position, size, scratch)).second;
    edits.clear();
    seek_edits(
        *schema_, {section_, body}, groups, ids,
        [&, at = version](RecordId id, GroupSet) { return wants(id, at); }, edits);
    for (const Edit& edit : edits) visit(version, edit);
  }
}

void ReportRing::release_bytes(bool all) {
  const repair::Position first = entries_.empty() ? stream_.cursor() : entries_.front().record.position;
  stream_.discard_before(all ? first : std::min(first, stream_.window_start()));
}

// A range passes from one page to another within one version.
void ReportRing::add_forebears(Version since, std::set<PageNumber>& pages) const {
  for (auto first = range_changes_.rbegin(); first != range_changes_.rend() && first->first > since;) {
    const auto end = std::find_if(first, range_changes_.rend(),
                                  [&](const auto& each) { return each.first != first->first; });
    if (std::any_of(first, end, [&](const auto& each) { return pages.contains(each.second.page); }))
      std::for_each(first, end, [&](const auto& each) { pages.insert(each.second.page); });
    first = end;
  }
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
  return report_codec::SectionReader(section_, body(entry, scratch)).heading();
}

void ReportRing::each_piece(const Entry& entry, GroupSet groups,
                            const std::function<bool(RecordId, GroupSet)>& wants,
                            const std::function<void(Changes&)>& visit, const IdFilter* ids) const {
  if ((entry.groups & groups) == 0) return;
  Bytes scratch;
  each_coded(*schema_, {section_, body(entry, scratch)}, groups,
             [&](const CodedChanges& coded, const Piece& piece) {
               Changes changes;
               coded.read_range_changes(changes.range_changes);
               coded.read_removals(changes.removals);
               coded.read_listings(changes.listings);
               if (ids == nullptr || ids->may_have(piece.first, piece.last))
                 coded.read_edits(changes.edits, {ids, [&](RecordId id) { return wants(id, piece.groups); }});
               visit(changes);
             });
}

void ReportRing::each_edit(const EditQuery& query,
                           const std::function<void(Version, const Edit&)>& visit) const {
  EditSearch search(*this, query);
  for_each_(search.task_count(), [&](std::size_t task) { search.run(task); });
  search.finish(visit);
}

ReportIndex::Versions ReportRing::versions_naming(Version first, std::span<const RecordId> ids) const {
  if (ids.empty() || ids.size() > kMostIdsForIndex || first <= start() ||
      first + ReportIndex::kVersionsInRun - 1 > head())
    return ReportIndex::kEveryVersion;
  return index_.search(first, ids, [this](Version version, std::vector<RecordId>& named) {
    static const IdFilter kAll = IdFilter::of_all();
    const auto note = [&](RecordId id, GroupSet) {
      named.push_back(id);
      return false;
    };
    Bytes scratch;
    std::vector<Edit> none;
    seek_edits(*schema_, {section_, body(at(version), scratch)}, ~GroupSet{0}, kAll, note, none);
  });
}

EditSearch::EditSearch(const ReportRing& ring, const EditQuery& query)
    : ring_(ring), query_(query), done_(std::max(ring.start(), std::ranges::min(query.after))) {
  take_batch();
}

GroupSet EditSearch::wanted_groups(Version version) const {
  GroupSet groups = 0;
  for (std::size_t group = 0; group < query_.after.size(); ++group)
    groups |= query_.after[group] < version ? only(group) : 0;
  return groups & groups_of(ring_.section_);
}

ReportIndex::Versions EditSearch::candidates(Version first) const {
  const GroupSet groups = wanted_groups(first + ReportIndex::kVersionsInRun - 1);
  if (!ring_.notes_.is_on() || (groups & ~ring_.notes_.groups()) != 0)
    return ring_.versions_naming(first, query_.listed);
  return ring_.notes_.search(first, *query_.ids,
                             [&](RecordId id, Version version) { return query_.wants(id, version, groups); });
}

void EditSearch::take_batch() {
  const Version through = std::min(query_.through, ring_.head());
  batch_.clear();
  for (std::size_t bytes = 0; done_ < through && bytes < kReportBytesAtOnce;) {
    const Version first = (done_ + 1) / ReportIndex::kVersionsInRun * ReportIndex::kVersionsInRun;
    const unsigned naming = candidates(first);
    const Version last = std::min(through, first + ReportIndex::kVersionsInRun - 1);
    for (; done_ < last && bytes < kReportBytesAtOnce; ++done_) {
      if ((naming >> (done_ + 1 - first) & 1U) == 0) continue;
      const ReportRing::Entry& entry = ring_.at(done_ + 1);
      if ((entry.groups & wanted_groups(done_ + 1)) == 0) continue;
      batch_.push_back(&entry);
      bytes += entry.record.size;
    }
  }
  found_.assign((batch_.size() + kReportsInTask - 1) / kReportsInTask, {});
}

void EditSearch::run(std::size_t task) {
  Found& found = found_[task];
  Bytes scratch;
  const std::size_t first = task * kReportsInTask;
  const std::size_t end = std::min(batch_.size(), first + kReportsInTask);
  for (std::size_t at = first, fetched = first; at < end; ++at) {
    for (; fetched < std::min(end, at + kReportsFetchedAhead); ++fetched) {
      const ReportRing::Entry& later = *batch_[fetched];
      if (later.remains) {
        prefetch(ByteView(*later.remains).first(later.remains->size() / kIdsDivisor));
      } else {
        ring_.stream().buffer().prefetch(later.record.position, later.record.size,
                                         later.record.size / kIdsDivisor);
      }
    }
    const Version version = batch_[at]->record.version;
    const auto wants = [&](RecordId id, GroupSet groups) { return query_.wants(id, version, groups); };
    const std::size_t before = found.edits.size();
    seek_edits(*ring_.schema_, {ring_.section_, ring_.body(*batch_[at], scratch)}, wanted_groups(version),
               *query_.ids, wants, found.edits);
    if (found.edits.size() != before) found.ends.emplace_back(version, found.edits.size());
  }
}

void EditSearch::finish(const std::function<void(Version, const Edit&)>& visit) {
  while (!found_.empty()) {
    for (const Found& found : found_) {
      for (std::size_t at = 0; const auto& [version, end] : found.ends) {
        for (; at < end; ++at) visit(version, found.edits[at]);
      }
    }
    take_batch();
    ring_.for_each()(task_count(), [&](std::size_t task) { run(task); });
  }
}

void ReportRing::each_key_change(Version after, Version through,
                                 const std::function<void(Version, const Changes&)>& visit,
                                 const IdFilter* ids) const {
  Changes changes;
  Bytes scratch;
  for (Version done = std::max(after, start()); done < std::min(through, head()); ++done) {
    const Entry& entry = at(done + 1);
    if ((entry.groups & only(kKeyGroup)) == 0) continue;
    each_coded(*schema_, {section_, body(entry, scratch)}, only(kKeyGroup),
               [&](const CodedChanges& coded, const Piece& piece) {
                 if (ids != nullptr && !ids->may_have(piece.first, piece.last)) return;
                 changes.removals.clear();
                 changes.listings.clear();
                 coded.read_removals(changes.removals, {ids});
                 coded.read_listings(changes.listings, {ids});
                 visit(done + 1, changes);
               });
  }
}

std::size_t ReportRing::bytes_through(Version version) const {
  if (version >= tail_) return cut_bytes_ + bytes_between(tail_, version);
  std::size_t bytes = 0;
  for (; version > start(); --version) bytes += heap_bytes_of(at(version));
  return bytes;
}

std::size_t ReportRing::bytes_between(Version after, Version through) const {
  after = std::max(after, tail_);
  if (through <= after) return 0;
  const repair::StreamRecord& last = entries_[through - 1 - tail_].record;
  return static_cast<std::size_t>(last.position - entries_[after - tail_].record.position) + last.size;
}

std::size_t ReportRing::memory_bytes() const {
  return stream_.memory_bytes() + cut_bytes_ + (cut_.size() + entries_.size()) * sizeof(Entry) +
         range_changes_.size() * (sizeof(RangeChange) + 32) + index_.memory_bytes() + notes_.memory_bytes();
}

}  // namespace kestrel::core
