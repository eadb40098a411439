#include "format/report_codec/section_codec.h"

#include "base/record/assert.h"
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
      : layout_(layout), section_(section), groups_(groups_of(section) & layout.all_groups()) {}

  std::vector<PlainPiece> cut(const Changes& changes, std::span<const Value> previous) && {
    cutter_.expect_edits(changes.edits.size());
    for (const RangeChange& change : changes.range_changes) cutter_.add(change, reshaped());
    add_removals(changes);
    if (section_ == kFirstSection) {
      for (const Listing& listing : changes.listings) add_listing(listing);
    }
    std::span<const Listing> as_edits =
        section_ == kFirstSection ? std::span<const Listing>() : changes.listings;
    for (std::span<const Edit> edits = changes.edits; !edits.empty() || !as_edits.empty();) {
      if (edits.empty() || (!as_edits.empty() && as_edits.front().id < edits.front().id)) {
        add_as_edits(as_edits.front());
        as_edits = as_edits.subspan(1);
      } else {
        const Value* replaced = &previous[changes.edits.size() - edits.size()];
        add_edits(take_record(edits), replaced);
      }
    }
    return std::move(cutter_).finish();
  }

 private:
  [[nodiscard]] GroupSet reshaped() const { return groups_ | only(kKeyGroup); }
  [[nodiscard]] GroupSet own_group(std::size_t field) const {
    return groups_ & only(layout_.group_of(static_cast<FieldIndex>(field)));
  }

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
      if (own_group(field) == 0) continue;
      row.resize(field);
      row.push_back(listing.row[field]);
    }
    cutter_.add({listing.id, std::move(row)}, reshaped());
  }

  void add_as_edits(const Listing& listing) {
    for (std::size_t field = 0; field < listing.row.size(); ++field) {
      if (own_group(field) == 0 || !has_value(listing.row[field])) continue;
      cutter_.add({listing.id, static_cast<FieldIndex>(field), false, listing.row[field]}, {},
                  own_group(field));
    }
  }

  void add_edits(std::span<const Edit> record, const Value* previous) {
    for (std::size_t at = 0; at < record.size(); ++at) {
      const GroupSet group = own_group(record[at].field);
      if (group == 0) continue;
      if (record[at].relative) {
        Edit edit{record[at].id, record[at].field, false, previous[at]};
        record[at].apply_to(edit.value);
        cutter_.add(edit, previous[at], group);
      } else {
        cutter_.add(record[at], previous[at], group);
      }
    }
  }

  const Layout& layout_;
  Section section_;
  GroupSet groups_;
  PieceCutter cutter_{kMostPlainBytesInPiece};
};

void write_piece(Writer& out, const Piece& piece) {
  out.varint(piece.first);
  out.varint(piece.last);
  out.varint(piece.groups);
  out.sized(piece.coded);
}

/// Each section's pieces, end to end.
BySection<Bytes> encode_pieces(const Schema& schema, const Layout& layout, const Changes& changes,
                               std::span<const Value> previous, const ForEach& for_each, const Forms& forms) {
  KESTREL_ASSERT(previous.size() == changes.edits.size());
  const std::size_t records = changes.edits.size() / kUsualEditsInRecord + changes.listings.size();
  BySection<std::vector<PlainPiece>> pieces;
  share_out(for_each, records, kSections.size(), [&](std::size_t index) {
    pieces[index] = SectionCutter(layout, kSections[index]).cut(changes, previous);
  });
  std::vector<PlainPiece*> all;
  for (std::vector<PlainPiece>& section : pieces) {
    for (PlainPiece& piece : section) all.push_back(&piece);
  }
  std::vector<Bytes> coded(all.size());
  share_out(for_each, records, all.size(), [&](std::size_t index) {
    PlainPiece& piece = *all[index];
    make_reversible(layout, forms, piece.changes.edits, piece.previous);
    coded[index] = encode_changes(schema, piece.changes, piece.previous, for_each);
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
  if (changes == Changes()) return {};
  const BySection<Bytes> pieces = encode_pieces(schema, Layout(schema), changes, previous, for_each, forms);
  Bytes report;
  Writer out(report);
  out.fixed(kInSections);
  out.varint(kCoding);
  out.sized(pieces[kFirstSection]);
  out.raw(pieces[kOtherSection]);
  return report;
}

void decode_report(const Schema& schema, ByteView report, Changes& changes, const ForEach& for_each) {
  const std::optional<LoggedReport> logged = read_logged(report);
  if (!logged) return decode_changes(schema, report, changes);
  if (logged->coding > kCoding)
    throw NewerFormat("a logged report is in a later coding than this release reads");
  BySection<std::vector<Changes>> pieces;
  std::vector<std::pair<ByteView, Changes*>> tasks;
  for (const Section section : kSections) {
    std::vector<ByteView> coded;
    for (Reader in(logged->pieces[section]); !in.done();) coded.push_back(read_piece(in).coded);
    pieces[section].resize(coded.size());
    for (std::size_t at = 0; at < coded.size(); ++at) tasks.emplace_back(coded[at], &pieces[section][at]);
  }
  share_out(for_each, report.size() / kUsualBytesInRecord, tasks.size(),
            [&](std::size_t task) { decode_changes(schema, tasks[task].first, *tasks[task].second); });
  join_sections(std::move(pieces), changes, for_each);
}

BySection<Bytes> encode_sections(const Schema& schema, const Layout& layout, const Commit& commit,
                                 const Changes& changes, const Replaced& replaced, const ForEach& for_each) {
  std::optional<BySection<Bytes>> copied = commit.changes.empty() ? std::nullopt : copy_sections(commit);
  if (copied) return *std::move(copied);
  return write_sections(commit, encode_pieces(schema, layout, changes, replaced.edited, for_each, {}));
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
