#include "format/report_codec/section_codec.h"

#include "format/report_codec/piece_cutter.h"

namespace kestrel::report_codec {
namespace {

constexpr std::uint64_t kCoding = 1;
/// Bounds what a terminal holds while it decodes.
constexpr std::size_t kMostPlainBytesInPiece = 512 * 1024;

/// Sorts one version's changes into the pieces of one section. A section with no groups still says which
/// slots are emptied, because a snapshot from before then may later read a group that the schema has gained.
class SectionCutter {
 public:
  SectionCutter(const Layout& layout, Section section)
      : layout_(layout), section_(section), groups_(groups_of(section) & layout.all_groups()) {}

  std::vector<PlainPiece> cut(const Changes& changes, const Replaced& replaced) && {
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
        const Value* previous = &replaced.edited[changes.edits.size() - edits.size()];
        add_edits(take_record(edits), previous);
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

  /// A group that the log restates whole stays so, since that counts as its airing.
  void add_edits(std::span<const Edit> record, const Value* previous) {
    const GroupSet restated = layout_.restated_by(record);
    for (std::size_t at = 0; at < record.size(); ++at) {
      const GroupSet group = own_group(record[at].field);
      if (group == 0) continue;
      const bool may_be_difference =
          (group & restated) == 0 && std::holds_alternative<std::int64_t>(previous[at]);
      Edit edit{record[at].id, record[at].field, false, record[at].relative ? previous[at] : Value()};
      record[at].apply_to(edit.value);
      cutter_.add(std::move(edit), may_be_difference ? previous[at] : Value(), group);
    }
  }

  const Layout& layout_;
  Section section_;
  GroupSet groups_;
  PieceCutter cutter_{kMostPlainBytesInPiece};
};

Bytes begin_section(Section section, const Commit& commit) {
  Bytes body;
  Writer(body).varint(kCoding);
  if (section != kFirstSection) return body;
  Commit without_changes = commit;
  without_changes.changes.clear();
  Bytes heading;
  Writer heading_out(heading);
  write_commit(heading_out, without_changes);
  Writer(body).sized(heading);
  return body;
}

}  // namespace

BySection<Bytes> encode_sections(const Schema& schema, const Layout& layout, const Commit& commit,
                                 const Changes& changes, const Replaced& replaced, const ForEach& for_each) {
  const std::size_t records = changes.edits.size() / kUsualEditsInRecord + changes.listings.size();
  BySection<std::vector<PlainPiece>> pieces;
  share_out(for_each, records, kSections.size(), [&](std::size_t index) {
    pieces[index] = SectionCutter(layout, kSections[index]).cut(changes, replaced);
  });
  std::vector<PlainPiece*> all;
  for (std::vector<PlainPiece>& section : pieces) {
    for (PlainPiece& piece : section) all.push_back(&piece);
  }
  std::vector<Bytes> coded(all.size());
  share_out(for_each, records, all.size(), [&](std::size_t index) {
    coded[index] = encode_changes(schema, all[index]->changes, all[index]->previous);
  });

  BySection<Bytes> bodies;
  auto next = coded.begin();
  for (const Section section : kSections) {
    bodies[section] = begin_section(section, commit);
    Writer out(bodies[section]);
    for (const PlainPiece& piece : pieces[section]) {
      out.varint(std::min(piece.first, piece.last));
      out.varint(piece.last);
      out.varint(piece.groups);
      out.sized(*next++);
    }
  }
  return bodies;
}

SectionReader::SectionReader(Section section, ByteView body) : section_(section), in_(body) {
  if (in_.varint() != kCoding) throw NewerFormat("a report is in a later coding than this release reads");
  if (section == kFirstSection) heading_ = in_.sized();
}

Commit SectionReader::heading() const {
  Reader in(heading_);
  return read_commit(in);
}

bool SectionReader::next(Piece& piece) {
  if (in_.done()) return false;
  piece = {.first = in_.bounded<RecordId>(),
           .last = in_.bounded<RecordId>(),
           .groups = in_.varint(),
           .coded = in_.sized()};
  // A slot is also emptied in the groups that the schema has gained since.
  if ((piece.groups & only(kKeyGroup)) != 0) piece.groups |= groups_of(section_);
  return true;
}

}  // namespace kestrel::report_codec
