// A version's changes as they air: two sections that each stand alone, in pieces of bounded size.
#pragma once

#include "base/record/commit.h"
#include "base/record/section.h"
#include "format/report_codec/change_codec.h"
#include "format/report_codec/forms.h"

namespace kestrel::report_codec {

/// Codes a version's changes for the log: the coding's number, and each section's pieces as they will air.
/// `previous` has what each edit replaces. No changes give no bytes.
///
/// The first section has all that happens to keys and the first group. The other has the remaining groups,
/// where a listing is a removal followed by edits.
Bytes encode_report(const Schema& schema, const Changes& changes, std::span<const Value> previous,
                    const ForEach& for_each = nullptr, const Forms& forms = {});
/// Replaces `changes` with those of a report that any release has logged. Throws FormatError.
void decode_report(const Schema& schema, ByteView report, Changes& changes,
                   const ForEach& for_each = nullptr);

/// The sections' bodies on air, the first with the commit's heading. The commit's pieces are copied if they
/// are in today's coding, and otherwise coded afresh from `changes`. Equal arguments give equal bytes.
BySection<Bytes> encode_sections(const Schema& schema, const Layout& layout, const Commit& commit,
                                 const Changes& changes, const Replaced& replaced,
                                 const ForEach& for_each = nullptr);

/// The same from the commit alone, unless its changes would have to be coded afresh.
std::optional<BySection<Bytes>> copy_sections(const Commit& commit);

/// Changes that decode by themselves, and apply after those of the piece before.
struct Piece {
  RecordId first = 0;  ///< It names no record outside these two.
  RecordId last = 0;
  GroupSet groups = 0;  ///< Those that it changes, and the key's too if it changes a range or empties a slot.
  ByteView coded;
};

/// Reads a section from bytes that outlive it. Throws FormatError, and NewerFormat for a later coding.
class SectionReader {
 public:
  SectionReader(Section section, ByteView body);

  /// Without changes. Only the first section has one.
  [[nodiscard]] Commit heading() const;
  bool next(Piece& piece);
  /// The bytes of the pieces that next() has yet to give.
  [[nodiscard]] std::size_t bytes_left() const { return Reader(in_).rest().size(); }

 private:
  Section section_;
  Reader in_;
  ByteView heading_;
};

/// A ChunkTest that is also told the groups of the chunk's piece.
using PieceChunkTest = std::function<bool(std::span<const RecordId>, GroupSet)>;
/// A section without the chunks of edits that are not needed. All that happens to keys stays. Throws
/// FormatError.
Bytes cut_section(const Schema& schema, Section section, ByteView body, const PieceChunkTest& needs);

/// Gives each of a piece's changes as edits of a slot: kEveryField empties it, and the key is a field.
template <typename Visit>
void each_slot_edit(const Changes& changes, const Visit& visit) {
  for (const RecordId id : changes.removals) visit(Edit{id, kEveryField});
  for (const auto& [id, row] : changes.listings) {
    visit(Edit{id, kEveryField});
    for (std::size_t field = 0; field < row.size(); ++field) {
      if (has_value(row[field])) visit(Edit{id, static_cast<FieldIndex>(field), false, row[field]});
    }
  }
  for (const Edit& edit : changes.edits) visit(edit);
}

}  // namespace kestrel::report_codec
