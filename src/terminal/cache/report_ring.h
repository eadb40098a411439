// One section's recent reports, as they aired. They are both the pages' log and the memory that repair needs.
#pragma once

#include <deque>
#include <set>

#include "format/repair/report_stream.h"
#include "format/report_codec/section_codec.h"
#include "terminal/cache/change_notes.h"

namespace kestrel::core {

using report_codec::IdFilter;

/// Which edits a scan of the ring gives.
struct EditQuery {
  std::vector<Version> after;  ///< By group. Reports up to this are of no interest for it.
  Version through = 0;
  const IdFilter* ids = nullptr;  ///< It has every record that may be wanted.
  /// Whether one of those is wanted from a version that changes these groups. Many threads call it at once.
  std::function<bool(RecordId, Version, GroupSet)> wants;
  std::span<const RecordId> listed;  ///< The same records in order, if they can be listed. That is quicker.
};

class RingExcerpt;

/// It has the whole report of every version after tail(), up to head(), and decodes them only when asked.
///
/// The reports after start() and up to tail() have been cut. They have all that happened to keys, but may
/// lack any edit that no cached page needed. So values from before tail() can be brought forward only if they
/// have just been taken from a cached page, and none can be taken back past it.
class ReportRing {
 public:
  struct Entry {
    repair::StreamRecord record;
    GroupSet groups = 0;  ///< All that its pieces name.
    FeedTime time;
    std::shared_ptr<const Bytes> remains;  ///< Its body, once it has been cut.
    std::uint64_t cut_at = 0;              ///< What received_bytes() gave then, or else when it came.
  };

  /// `stream` holds the bytes. It must outlive the ring, and so must `schema`, which may grow.
  ReportRing(Section section, repair::ReportStream& stream, const std::shared_ptr<const Schema>& schema,
             ForEach for_each)
      : section_(section), stream_(stream), schema_(schema), for_each_(std::move(for_each)) {}

  [[nodiscard]] Version head() const { return tail_ + entries_.size(); }
  [[nodiscard]] Version tail() const { return tail_; }
  [[nodiscard]] Version start() const { return tail_ - cut_.size(); }
  /// The version after the latest hole, or after which listening began.
  [[nodiscard]] Version resumed() const { return resumed_; }
  /// The whole reports.
  [[nodiscard]] const std::deque<Entry>& entries() const { return entries_; }
  /// Of any version after start().
  [[nodiscard]] const Entry& at(Version version) const {
    return version > tail_ ? entries_[version - tail_ - 1] : cut_[version - start() - 1];
  }
  /// How the work of a read is spread over threads.
  [[nodiscard]] const ForEach& for_each() const { return for_each_; }
  [[nodiscard]] const repair::ReportStream& stream() const { return stream_; }

  /// Throws FormatError.
  void push(const Entry& entry);
  void note(Version version, const RangeChange& change) { range_changes_.emplace_back(version, change); }
  /// Lets the oldest report go, whether or not it has been cut.
  void pop();
  /// Cuts the oldest whole report, or one that has been cut before. Throws FormatError.
  void cut(Version version, const report_codec::PieceChunkTest& needs);
  /// Lets all go, and goes on after a hole.
  void skip_to(Version version);
  /// Its index may take so many bytes.
  void allow_index(std::size_t bytes) { index_.allow(bytes); }
  /// A search of only these groups then passes over nearly all reports, if the notes are allowed some bytes.
  void note_changes_of(GroupSet groups) { notes_.choose(groups & groups_of(section_)); }
  void allow_notes(std::size_t bytes) { notes_.allow(bytes); }
  /// Frees the bytes that no entry needs. Those that repair needs stay unless `all`.
  void release_bytes(bool all);

  /// Adds the pages that may have had a part of these pages' ranges at any time since a version.
  void add_forebears(Version since, std::set<PageNumber>& pages) const;
  /// The last change to a page's range after a version, or null.
  [[nodiscard]] const RangeChange* range_change_after(Version version, PageNumber page) const;
  [[nodiscard]] Commit heading(const Entry& entry) const;
  /// The last version whose report lies wholly before the bytes that repair needs, or else the tail.
  [[nodiscard]] Version last_before_window() const;
  /// The reports after `after` and up to `through`, of which it must have at least one.
  [[nodiscard]] RingExcerpt excerpt(Version after, Version through) const;

  // These throw FormatError.

  /// Visits each piece of one report that `groups` cares for. It has only the edits that `wants` picks, among
  /// those to `ids` if they are given.
  void each_piece(const Entry& entry, GroupSet groups, const std::function<bool(RecordId, GroupSet)>& wants,
                  const std::function<void(Changes&)>& visit, const IdFilter* ids = nullptr) const;
  /// Visits the edits to slots that a query asks for, in order.
  void each_edit(const EditQuery& query, const std::function<void(Version, const Edit&)>& visit) const;
  /// Visits the removals and listings of the versions after `after`, up to `through`, in order. It may leave
  /// out those that `ids` lacks.
  void each_key_change(Version after, Version through,
                       const std::function<void(Version, const Changes&)>& visit,
                       const IdFilter* ids = nullptr) const;

  /// Of all the reports that it has ever taken.
  [[nodiscard]] std::uint64_t received_bytes() const { return received_bytes_; }
  /// What its reports up to a version now take.
  [[nodiscard]] std::size_t bytes_through(Version version) const;
  /// The bytes of its whole reports after `after` and up to `through`.
  [[nodiscard]] std::size_t bytes_between(Version after, Version through) const;
  /// With all that its stream holds.
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  friend class EditSearch;

  [[nodiscard]] ByteView body(const Entry& entry, Bytes& scratch) const {
    return entry.remains ? *entry.remains : stream_.body(entry.record, scratch);
  }
  /// Those of the run from `first` on that may name any of these records. Throws FormatError.
  [[nodiscard]] ReportIndex::Versions versions_naming(Version first, std::span<const RecordId> ids) const;

  Section section_;
  repair::ReportStream& stream_;
  const std::shared_ptr<const Schema>& schema_;
  ForEach for_each_;
  Version tail_ = 0;
  Version resumed_ = 0;
  std::deque<Entry> cut_;
  std::deque<Entry> entries_;
  std::size_t cut_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  std::deque<std::pair<Version, RangeChange>> range_changes_;
  ChangeNotes notes_;
  mutable ReportIndex index_;  ///< Searches add to it, so only one may be begun at a time.
};

/// ReportRing::each_edit in two stages, so that other work can share the threads of the first. Its calls
/// throw FormatError.
class EditSearch {
 public:
  /// Both must outlive it, unchanged.
  EditSearch(const ReportRing& ring, const EditQuery& query);

  /// Each must be run once, on any thread, before finish().
  [[nodiscard]] std::size_t task_count() const { return found_.size(); }
  void run(std::size_t task);
  void finish(const std::function<void(Version, const Edit&)>& visit);

 private:
  struct Found {
    std::vector<Edit> edits;
    std::vector<std::pair<Version, std::size_t>> ends;  ///< Of each report that has any.
  };

  [[nodiscard]] GroupSet wanted_groups(Version version) const;
  /// Those of the run from `first` on that may have a wanted edit.
  [[nodiscard]] ReportIndex::Versions candidates(Version first) const;
  void take_batch();

  const ReportRing& ring_;
  const EditQuery& query_;
  Version done_;  ///< Later reports are in no batch yet.
  std::vector<const ReportRing::Entry*> batch_;
  std::vector<Found> found_;  ///< By task.
};

/// Some of a ring's reports, which another thread may read while the ring moves on.
class RingExcerpt {
 public:
  /// Visits in order the edits to the slots that `ids` has and `wants` picks, in reports that change these
  /// groups. It lets each report go once it has been read. Throws FormatError.
  void take_edits(GroupSet groups, const IdFilter& ids, const std::function<bool(RecordId, Version)>& wants,
                  const std::function<void(Version, const Edit&)>& visit);

 private:
  friend class ReportRing;
  RingExcerpt(Section section, std::shared_ptr<const Schema> schema, std::vector<ReportRing::Entry> entries,
              repair::StreamBuffer bytes)
      : section_(section),
        schema_(std::move(schema)),
        entries_(std::move(entries)),
        bytes_(std::move(bytes)) {}

  Section section_;
  std::shared_ptr<const Schema> schema_;
  std::vector<ReportRing::Entry> entries_;
  repair::StreamBuffer bytes_;
};

}  // namespace kestrel::core
