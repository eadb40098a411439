#include "format/report_codec/row_reader.h"

#include <list>

#include "format/report_codec/change_parts.h"
#include "format/report_codec/chunk_cutter.h"
#include "format/report_codec/id_list.h"
#include "format/report_codec/mask_column.h"
#include "format/report_codec/row_format.h"
#include "format/report_codec/text_column.h"
#include "format/report_codec/word_column.h"

namespace kestrel::report_codec {
namespace {

using bits::BitReader;

constexpr std::size_t kMostMasks = kMaxFields * kMostColumnsOfField / kColumnsPerMask + 1;
constexpr std::size_t kUsualRoomBytes = 48 * 1024;

class RowReader {
 public:
  /// Reads the codes, which `in` begins with. All must outlive it.
  RowReader(BitReader in, const Schema& schema, const IdList& list, std::size_t records_in_chunk,
            Allowance& allowance, std::pmr::memory_resource& memory)
      : list_(list),
        records_in_chunk_(records_in_chunk),
        allowance_(allowance),
        memory_(memory),
        codes_start_(in.position()),
        lengths_(in),
        rows_(in) {
    divide_ = static_cast<RecordId>(in.bounded(kIdLimit));
    has_text_masks_ = (divide_ & kHasTextMasks) != 0;
    divide_ &= ~kHasTextMasks;
    const std::size_t count = 1 + in.bounded(schema.fields.size() * kMostColumnsOfField - 1, 1);
    columns_.reserve(count);
    latest_.resize(1 + count);
    anchors_.resize(1 + count);
    for (std::size_t field = 0; columns_.size() < count;) {
      field += in.bounded(schema.fields.size() - 1 - field, 1);
      read_column(in, static_cast<FieldIndex>(field), schema.fields[field]);
    }
    masks_.resize((count - 1) / kColumnsPerMask + 1);
    for (Codes& codes : masks_) {
      const bool split = divide_ != 0 && in.flag();
      codes[0].numbers = NumberDecoder::read_short_code(in, memory);
      codes[1].numbers = split ? NumberDecoder::read_short_code(in, memory) : codes[0].numbers;
    }
    codes_end_ = in.position();
    read_chunk_lengths(in);
  }

  /// Records must be asked for in order.
  void read(std::size_t record, std::vector<Edit>& cells) {
    if (next_ <= record - record % records_in_chunk_) enter_chunk(record / records_in_chunk_);
    while (next_ < record) read_row<false>(cells);
    read_row<true>(cells);
  }

  /// Reads every record, in place of any call to read().
  CellList read_all() {
    constexpr std::size_t kMostReserved = 16'384;
    CellList list;
    list.cells.reserve(std::min(list_.count * columns_.size(), kMostReserved));
    while (next_ < list_.count) {
      if ((next_ & (records_in_chunk_ - 1)) == 0) enter_chunk(next_ / records_in_chunk_);
      read_row<true>(list);
    }
    if (columns_.front().field == kKeyField &&
        std::ranges::count(list.cells, kKeyField, &EditCell::field) > 0)
      throw FormatError("an edit changes a key");
    finish();
    return list;
  }

  /// In place of any call to read().
  void list_changed(const std::function<bool(FieldIndex)>& counts, std::vector<RecordId>& ids) {
    bool any_counts = false;
    for (Column& column : columns_) {
      column.counts = counts(column.field);
      any_counts = any_counts || column.counts;
    }
    std::vector<Edit> none;
    while (any_counts && next_ < list_.count) {
      if (next_ % records_in_chunk_ == 0) enter_chunk(next_ / records_in_chunk_);
      if (read_row<false>(none)) ids.push_back(list_.ids[next_ - 1]);
    }
  }

  /// Call in place of reading any record.
  ChunkBounds bounds() && {
    ChunkBounds found{codes_start_, codes_end_, {chunk_start_}, 1 + masks_.size() + columns_.size()};
    while (found.starts.size() * records_in_chunk_ < list_.count)
      found.starts.push_back(found.starts.back() + least_length_ + lengths_.bits(length_width_));
    return found;
  }

  /// Call after the last record.
  void finish() { expect_padding(rows_); }

 private:
  struct Code {
    NumberDecoder numbers;
    std::size_t base = 0;  ///< A place in `latest_`.
  };
  using Codes = std::array<Code, 2>;  ///< For far records, and for close ones.
  struct Column {
    FieldIndex field = 0;
    bool has_numbers = false;
    bool relative = false;
    bool counts = false;
    TextColumnReader* texts = nullptr;
    const MaskColumnReader* text_masks = nullptr;
    const WordList* words = nullptr;
    Codes codes;
  };

  void read_column(BitReader& in, FieldIndex index, const Field& field) {
    const bool textual = is_textual(field.type);
    Column& column = columns_.emplace_back(Column{index});
    if (in.flag()) return;
    if (textual && has_text_masks_ && in.flag()) {
      column.relative = true;
      column.text_masks = &text_masks_.emplace_back(in, memory_);
      return;
    }
    if (field.words.exist && in.flag()) {
      column.words = &field.words.known();
      return;
    }
    if (textual) {
      column.texts = &texts_.emplace_back(in, allowance_, memory_);
      return;
    }
    column.has_numbers = true;
    column.relative = in.flag();
    const bool split = divide_ != 0 && in.flag();
    column.codes[0] = read_code(in);
    column.codes[1] = split ? read_code(in) : column.codes[0];
  }

  Code read_code(BitReader& in) {
    std::size_t base = 0;
    if (const std::size_t reference = in.bounded(columns_.size()); reference != kNoReference) {
      base = columns_.size() + kOwnLatest - reference;
      if (in.flag()) anchors_[base] = unzigzag(read_wide(in));
    }
    return {NumberDecoder::read_short_code(in, memory_), base};
  }

  void read_chunk_lengths(BitReader& in) {
    const std::size_t lengths = (list_.count - 1) / records_in_chunk_;
    if (lengths != 0) {
      least_length_ = in.bounded(in.bits_left(), 8);
      length_width_ = static_cast<unsigned>(in.bounded(32, 2));
    }
    lengths_ = in;
    in.skip(lengths * length_width_);
    rows_ = in;
    chunk_start_ = in.position();
  }

  void enter_chunk(std::size_t chunk) {
    for (; chunk_ < chunk; ++chunk_) chunk_start_ += least_length_ + lengths_.bits(length_width_);
    // A reader that comes from the chunk before must be where one that seeks would be.
    if (next_ == chunk * records_in_chunk_ ? chunk_start_ != rows_.position()
                                           : chunk_start_ < rows_.position())
      throw FormatError("a chunk of records has the wrong length");
    rows_.skip(chunk_start_ - rows_.position());
    next_ = chunk * records_in_chunk_;
    first_in_chunk_ = next_;
    std::ranges::copy(anchors_, latest_.begin());
    for (TextColumnReader& texts : texts_) texts.begin_chunk();
  }

  /// Says whether it has a cell in a column that counts.
  template <bool Wanted>
  bool read_row(auto& cells) {
    const RecordId* const id = &list_.ids[next_];
    const std::size_t set = is_close(id, next_++ - first_in_chunk_, divide_) ? 1 : 0;
    BitReader in = rows_;
    std::array<std::uint64_t, kMostMasks> present;  // NOLINT(*-member-init): one is set for each mask
    const std::size_t masks = masks_.size();
    for (std::size_t mask = 0; mask < masks; ++mask) {
      const auto width =
          static_cast<unsigned>(std::min(kColumnsPerMask, columns_.size() - mask * kColumnsPerMask));
      present[mask] = bits::low_bits(~static_cast<std::uint64_t>(masks_[mask][set].numbers.get(in)), width);
    }
    std::int64_t* const latest = latest_.data();
    std::size_t count = 0;
    bool counts = false;
    for (std::size_t mask = 0; mask < masks; ++mask) {
      for (std::uint64_t rest = present[mask]; rest != 0; rest &= rest - 1, ++count) {
        const std::size_t place = mask * kColumnsPerMask + std::countr_zero(rest);
        const Column& column = columns_[place];
        counts |= column.counts;
        auto* const cell = Wanted ? &add_cell(cells, *id, column, count == 0) : nullptr;
        if (column.has_numbers) [[likely]] {
          const Code& code = column.codes[set];
          const std::int64_t number = latest[1 + place] =
              wrapping_add(latest[code.base], code.numbers.get(in));
          if (Wanted) set_number(*cell, column, number);
        } else {
          rows_ = in;
          Wanted ? read_text(column, *cell, cells) : skip_text(column);
          in = rows_;
        }
      }
    }
    allowance_.spend(masks + count);
    rows_ = in;
    return counts;
  }

  /// A column of cleared cells has nothing to read.
  void read_text(const Column& column, Value& value) {
    if (column.texts != nullptr) value.emplace<std::string>(column.texts->get(rows_, allowance_));
    if (column.text_masks != nullptr) value = column.text_masks->get(rows_);
    if (column.words != nullptr) value = read_words(*column.words, rows_, allowance_);
  }

  void read_text(const Column& column, Edit& cell, std::vector<Edit>& /*cells*/) {
    read_text(column, cell.value);
  }

  void read_text(const Column& column, EditCell& cell, CellList& list) {
    Value value;
    read_text(column, value);
    list.set_value(cell, ValueView::of(value));
    if (column.relative) cell.kind = EditCell::Kind::kMask;
  }

  static void set_number(Edit& cell, const Column& /*column*/, std::int64_t number) {
    cell.value.emplace<std::int64_t>(number);
  }

  static void set_number(EditCell& cell, const Column& column, std::int64_t number) {
    cell.kind = column.relative ? EditCell::Kind::kDifference : EditCell::Kind::kNumber;
    cell.value = number;
  }

  void skip_text(const Column& column) {
    if (column.texts != nullptr) column.texts->get(rows_, allowance_);
    if (column.text_masks != nullptr) column.text_masks->skip(rows_);
    if (column.words != nullptr) skip_words(*column.words, rows_);
  }

  static Edit& add_cell(std::vector<Edit>& cells, RecordId id, const Column& column, bool is_first) {
    if (!is_first && cells.back().field == column.field) throw FormatError("a record repeats a field");
    Edit& cell = cells.emplace_back();
    cell.id = id;
    cell.field = column.field;
    cell.relative = column.relative;
    return cell;
  }

  static EditCell& add_cell(CellList& list, RecordId id, const Column& column, bool is_first) {
    if (!is_first && list.cells.back().field == column.field) throw FormatError("a record repeats a field");
    EditCell& cell = list.cells.emplace_back();
    cell.id = id;
    cell.field = column.field;
    return cell;
  }

  const IdList& list_;
  std::size_t records_in_chunk_;
  Allowance& allowance_;
  std::pmr::memory_resource& memory_;
  RecordId divide_ = 0;
  bool has_text_masks_ = false;
  std::pmr::vector<Column> columns_{&memory_};
  std::pmr::vector<Codes> masks_{&memory_};
  std::pmr::list<TextColumnReader> texts_{&memory_};
  std::pmr::list<MaskColumnReader> text_masks_{&memory_};
  /// Zero, and then each column's latest number.
  std::pmr::vector<std::int64_t> latest_{&memory_};
  std::pmr::vector<std::int64_t> anchors_{&memory_};

  std::size_t codes_start_;
  std::size_t codes_end_ = 0;
  std::size_t least_length_ = 0;
  unsigned length_width_ = 0;
  BitReader lengths_;  ///< At the length of `chunk_`.
  std::size_t chunk_ = 0;
  std::size_t chunk_start_ = 0;
  std::size_t first_in_chunk_ = 0;
  BitReader rows_;  ///< At the record `next_`.
  std::size_t next_ = 0;
};

}  // namespace

void read_rows(const Schema& schema, ByteView bytes, std::size_t records_in_chunk, const RecordFilter& filter,
               std::vector<Edit>& cells) {
  std::array<std::byte, kUsualRoomBytes> usual_room;  // NOLINT(*-member-init): only what is used is touched
  std::pmr::monotonic_buffer_resource memory(usual_room.data(), usual_room.size());
  BitReader in(bytes);
  Allowance allowance(bytes.size());
  const IdList list = read_ids(in, filter, allowance, memory);
  if (list.picked.empty()) return;
  RowReader reader(in, schema, list, records_in_chunk, allowance, memory);
  for (const std::uint32_t record : list.picked) reader.read(record, cells);
  if (list.picked.back() + 1 == list.count) reader.finish();
}

void list_changed(const Schema& schema, ByteView bytes, const std::function<bool(FieldIndex)>& counts,
                  std::vector<RecordId>& ids) {
  std::array<std::byte, kUsualRoomBytes> usual_room;  // NOLINT(*-member-init): as above
  std::pmr::monotonic_buffer_resource memory(usual_room.data(), usual_room.size());
  BitReader in(bytes);
  Allowance allowance(bytes.size());
  const IdList list = read_ids(in, {}, allowance, memory);
  RowReader(in, schema, list, kEditsInChunk, allowance, memory).list_changed(counts, ids);
}

CellList read_all_edits(const Schema& schema, ByteView bytes) {
  std::array<std::byte, kUsualRoomBytes> usual_room;  // NOLINT(*-member-init): as above
  std::pmr::monotonic_buffer_resource memory(usual_room.data(), usual_room.size());
  BitReader in(bytes);
  Allowance allowance(bytes.size());
  const IdList list = read_ids(in, {}, allowance, memory);
  return RowReader(in, schema, list, kEditsInChunk, allowance, memory).read_all();
}

Bytes cut_rows(const Schema& schema, ByteView bytes, const ChunkTest& needs) {
  std::array<std::byte, kUsualRoomBytes> usual_room;  // NOLINT(*-member-init): as above
  std::pmr::monotonic_buffer_resource memory(usual_room.data(), usual_room.size());
  BitReader in(bytes);
  Allowance allowance(bytes.size());
  const IdList list = read_ids(in, {}, allowance, memory);
  std::vector<std::size_t> kept;
  for (std::size_t chunk = 0; chunk * kEditsInChunk < list.count; ++chunk) {
    if (needs(chunk_of(list.ids, chunk))) kept.push_back(chunk);
  }
  if (kept.empty()) return {};
  if (kept.size() * kEditsInChunk >= list.count) return {bytes.begin(), bytes.end()};
  return join_chunks(bytes, list.ids, RowReader(in, schema, list, kEditsInChunk, allowance, memory).bounds(),
                     kept);
}

}  // namespace kestrel::report_codec
