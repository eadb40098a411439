#include "format/report_codec/section_codec.h"

#include "base/record/assert.h"
#include "format/report_codec/flat_report.h"
#include "format/report_codec/piece_cutter.h"
#include "format/report_codec/section_joiner.h"

namespace kestrel::report_codec {
namespace {

/// Stored logs also hold pieces of coding 1, which are by column.
constexpr std::uint64_t kCoding = 2;
/// A logged report starts with this. One of 0.1.0 or 0.2.0 is plain coded changes, whose first bit is set.
constexpr std::uint8_t kInSections = 0;
/// Bounds what a terminal holds while it decodes.
constexpr std::size_t kMostPlainBytesInPiece = 512 * 1024;
/// Of a report, for judging whether its decoding is worth sharing among threads.
constexpr std::size_t kUsualBytesInRecord = 8;

/// Sorts one version's changes into the pieces of one section. A section with no groups still says which
/// slots are emptied, because a snapshot from before then may later read a group that the schema has gained.
class SectionCutter {
 public:
  SectionCutter(const Layout& layout, Section section)
      : section_(section), groups_(groups_of(section) & layout.all_groups()) {
    for (std::size_t field = 0; field < layout.field_count(); ++field)
      own_groups_.push_back(groups_ & only(layout.group_of(static_cast<FieldIndex>(field))));
  }

  std::vector<PlainPiece> cut(const Changes& changes, const CellList& edits) && {
    for (const RangeChange& change : changes.range_changes) cutter_.add(change, reshaped());
    add_removals(changes);
    std::span<const EditCell> rest = edits.cells;
    for (const Listing& listing : changes.listings) {
      if (section_ == kFirstSection) {
        add_listing(listing);
        continue;
      }
      const auto after = std::ranges::upper_bound(rest, listing.id, {}, &EditCell::id);
      cutter_.add(edits, {rest.begin(), after}, own_groups_);
      rest = {after, rest.end()};
      add_as_edits(listing);
    }
    cutter_.add(edits, rest, own_groups_);
    return std::move(cutter_).finish();
  }

 private:
  [[nodiscard]] GroupSet reshaped() const { return groups_ | only(kKeyGroup); }

  void add_removals(const Changes& changes) {
    std::vector<RecordId> emptied = changes.removals;
    if (section_ == kOtherSection) {
      for (const Listing& listing : changes.listings) emptied.push_back(listing.id);
      std::ranges::sort(emptied);
      emptied.erase(std::unique(emptied.begin(), emptied.end()), emptied.end());
    }
    for (const RecordId id : emptied) cutter_.add_removal(id, reshaped());
  }

  void add_listing(const Listing& listing) {
    Row row;
    for (std::size_t field = 0; field < listing.row.size(); ++field) {
      if (own_groups_[field] == 0) continue;
      row.resize(field);
      row.push_back(listing.row[field]);
    }
    cutter_.add({listing.id, std::move(row)}, reshaped());
  }

  void add_as_edits(const Listing& listing) {
    CellList list;
    list.cells.reserve(listing.row.size());
    for (std::size_t field = 0; field < listing.row.size(); ++field) {
      if (own_groups_[field] != 0 && has_value(listing.row[field]))
        list.add(listing.id, static_cast<FieldIndex>(field), ValueView::of(listing.row[field]));
    }
    cutter_.add(list, list.cells, own_groups_);
  }

  Section section_;
  GroupSet groups_;
  std::vector<GroupSet> own_groups_;  ///< By field: its group, if that is in this section.
  PieceCutter cutter_{kMostPlainBytesInPiece};
};

void write_piece(Writer& out, const Piece& piece) {
  out.varint(piece.first);
  out.varint(piece.last);
  out.varint(piece.groups);
  out.sized(piece.coded);
}

/// Makes every edit absolute.
CellList as_cells(const Changes& changes, std::span<const Value> previous) {
  KESTREL_ASSERT(previous.size() == changes.edits.size());
  CellList list(changes.edits, previous);
  for (std::size_t at = 0; at < previous.size(); ++at) {
    if (!changes.edits[at].relative) continue;
    Value value = previous[at];
    changes.edits[at].apply_to(value);
    list.set_value(list.cells[at], ValueView::of(value));
  }
  return list;
}

/// Each section's pieces, end to end.
BySection<Bytes> encode_pieces(const Schema& schema, const Layout& layout, const Changes& keys,
                               const CellList& edits, const ForEach& for_each, const Forms& forms,
                               ReportLessons* lessons) {
  const std::size_t records = edits.cells.size() / kUsualEditsInRecord + keys.listings.size();
  BySection<std::vector<PlainPiece>> pieces;
  share_out(for_each, records, kSections.size(), [&](std::size_t index) {
    pieces[index] = SectionCutter(layout, kSections[index]).cut(keys, edits);
  });
  std::vector<std::pair<PlainPiece*, PieceLessons*>> all;
  for (const Section section : kSections) {
    const std::size_t count = pieces[section].size();
    if (lessons != nullptr && (*lessons)[section].size() < count) (*lessons)[section].resize(count);
    for (std::size_t at = 0; at < count; ++at)
      all.emplace_back(&pieces[section][at], lessons != nullptr ? &(*lessons)[section][at] : nullptr);
  }
  std::vector<Bytes> coded(all.size());
  share_out(for_each, records, all.size(), [&](std::size_t index) {
    const auto [piece, own_lessons] = all[index];
    make_reversible(layout, forms, piece->edits);
    coded[index] = encode_piece(schema, piece->keys, piece->edits, for_each, own_lessons);
  });

  BySection<Bytes> bodies;
  auto next = coded.begin();
  for (const Section section : kSections) {
    Writer out(bodies[section]);
    for (const PlainPiece& piece : pieces[section])
      write_piece(out, {std::min(piece.first, piece.last), piece.last, piece.groups, *next++});
  }
  return bodies;
}

Piece read_piece(Reader& in) {
  return {.first = in.bounded<RecordId>(),
          .last = in.bounded<RecordId>(),
          .groups = in.varint(),
          .coded = in.sized()};
}

struct LoggedReport {
  std::uint64_t coding = 0;
  BySection<ByteView> pieces;
};

/// Gives nothing for a report that is not in sections.
std::optional<LoggedReport> read_logged(ByteView report) {
  Reader in(report);
  if (in.done() || in.fixed<std::uint8_t>() != kInSections) return std::nullopt;
  return LoggedReport{in.varint(), {in.sized(), in.rest()}};
}

Bytes write_section(Section section, const Commit& commit, ByteView pieces) {
  Bytes body;
  Writer out(body);
  out.varint(kCoding);
  if (section == kFirstSection) {
    Commit without_changes = commit;
    without_changes.changes.clear();
    Bytes heading;
    Writer heading_out(heading);
    write_heading(heading_out, without_changes);
    out.sized(heading);
  }
  out.raw(pieces);
  return body;
}

BySection<Bytes> write_sections(const Commit& commit, const auto& pieces) {
  return {write_section(kFirstSection, commit, pieces[kFirstSection]),
          write_section(kOtherSection, commit, pieces[kOtherSection])};
}

}  // namespace

Bytes encode_report(const Schema& schema, const Changes& changes, std::span<const Value> previous,
                    const ForEach& for_each, const Forms& forms) {
  return encode_cells(schema, changes, as_cells(changes, previous), for_each, forms);
}

Bytes encode_cells(const Schema& schema, const Changes& keys, const CellList& edits, const ForEach& for_each,
                   const Forms& forms, ReportLessons* lessons) {
  if (keys.range_changes.empty() && keys.removals.empty() && keys.listings.empty() && edits.cells.empty())
    return {};
  const BySection<Bytes> pieces =
      encode_pieces(schema, Layout(schema), keys, edits, for_each, forms, lessons);
  Bytes report;
  Writer out(report);
  out.fixed(kInSections);
  out.varint(kCoding);
  out.sized(pieces[kFirstSection]);
  out.raw(pieces[kOtherSection]);
  return report;
}

void decode_report(const Schema& schema, ByteView report, Changes& changes, const ForEach& for_each) {
  FlatChanges flat;
  decode_report(schema, report, flat, for_each);
  changes = flat.as_changes();
}

void decode_report(const Schema& schema, ByteView report, FlatChanges& changes, const ForEach& for_each) {
  const std::optional<LoggedReport> logged = read_logged(report);
  if (!logged) {
    Changes plain;
    decode_changes(schema, report, plain);
    changes = FlatChanges(plain);
    return;
  }
  if (logged->coding > kCoding)
    throw NewerFormat("a logged report is in a later coding than this release reads");
  BySection<std::vector<PlainPiece>> pieces;
  std::vector<std::pair<ByteView, PlainPiece*>> tasks;
  for (const Section section : kSections) {
    std::vector<ByteView> coded;
    for (Reader in(logged->pieces[section]); !in.done();) coded.push_back(read_piece(in).coded);
    pieces[section].resize(coded.size());
    for (std::size_t at = 0; at < coded.size(); ++at) tasks.emplace_back(coded[at], &pieces[section][at]);
  }
  share_out(for_each, report.size() / kUsualBytesInRecord, tasks.size(),
            [&](std::size_t task) { *tasks[task].second = decode_piece(schema, tasks[task].first); });
  join_sections(std::move(pieces), changes, for_each);
}

BySection<Bytes> encode_sections(const Schema& schema, const Layout& layout, const Commit& commit,
                                 const Changes& changes, const Replaced& replaced, const ForEach& for_each) {
  std::optional<BySection<Bytes>> copied = commit.changes.empty() ? std::nullopt : copy_sections(commit);
  if (copied) return *std::move(copied);
  return write_sections(commit, encode_pieces(schema, layout, changes, as_cells(changes, replaced.edited),
                                              for_each, {}, nullptr));
}

BySection<Bytes> encode_flat_sections(const Schema& schema, const Layout& layout, const Commit& commit,
                                      const FlatChanges& changes, const ForEach& for_each) {
  std::optional<BySection<Bytes>> copied = commit.changes.empty() ? std::nullopt : copy_sections(commit);
  if (copied) return *std::move(copied);
  return encode_sections(schema, layout, commit, changes.as_changes(), changes.replaced(), for_each);
}

std::optional<BySection<Bytes>> copy_sections(const Commit& commit) {
  const std::optional<LoggedReport> logged =
      commit.changes.empty() ? LoggedReport{kCoding} : read_logged(commit.changes);
  if (!logged || logged->coding != kCoding) return std::nullopt;
  return write_sections(commit, logged->pieces);
}

Bytes cut_section(const Schema& schema, Section section, ByteView body, const PieceChunkTest& needs) {
  SectionReader reader(section, body);
  Bytes cut;
  cut.reserve(body.size());
  Writer out(cut);
  out.raw(body.first(body.size() - reader.bytes_left()));
  for (Piece piece; reader.next(piece);) {
    const Bytes coded = CodedChanges(schema, piece.coded).cut([&](std::span<const RecordId> ids) {
      return needs(ids, piece.groups);
    });
    if (!coded.empty()) write_piece(out, {piece.first, piece.last, piece.groups, coded});
  }
  cut.shrink_to_fit();
  return cut;
}

SectionReader::SectionReader(Section section, ByteView body) : section_(section), in_(body) {
  if (in_.varint() != kCoding) throw NewerFormat("a report is in a later coding than this release reads");
  if (section == kFirstSection) heading_ = in_.sized();
}

Commit SectionReader::heading() const { return read_heading(Reader(heading_)); }

bool SectionReader::next(Piece& piece) {
  if (in_.done()) return false;
  piece = read_piece(in_);
  // A slot is also emptied in the groups that the schema has gained since.
  if ((piece.groups & only(kKeyGroup)) != 0) piece.groups |= groups_of(section_);
  return true;
}

}  // namespace kestrel::report_codec
