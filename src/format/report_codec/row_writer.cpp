#include "format/report_codec/row_writer.h"

#include <deque>

#include "base/record/limits.h"
#include "format/report_codec/chunk_cutter.h"
#include "format/report_codec/id_list.h"
#include "format/report_codec/mask_column.h"
#include "format/report_codec/number_column.h"
#include "format/report_codec/text_column.h"
#include "format/report_codec/word_column.h"

namespace kestrel::report_codec {
namespace {

/// A record is close if its id is at most this much past the one before.
constexpr RecordId kCloseDivide = 2;
constexpr ColumnName kFirstMaskName = kMaxFields * kMostColumnsOfField;

class RowWriter {
 public:
  RowWriter(const Schema& schema, const CellList& list, std::size_t records_in_chunk)
      : schema_(schema), list_(list), shape_{records_in_chunk} {
    sort_into_columns(survey());
  }

  std::size_t write(bits::BitWriter& out, const ForEach& for_each, PieceLessons* lessons) {
    const bool any_split = choose(lessons);
    share_out(for_each, ids_.size(), columns_.size(), [&](std::size_t place) { code(place, any_split); });

    write_ids(out, ids_);
    out.golomb((any_split ? kCloseDivide : 0) | (has_text_masks_ ? kHasTextMasks : 0));
    out.golomb(columns_.size() - masks_ - 1, 1);
    std::size_t spent = ids_.size() + words_.size();
    for (FieldIndex last_field = 0; const Column& column : columns_) {
      if (!column.is_mask()) {
        out.golomb(column.field() - std::exchange(last_field, column.field()), 1);
        out.bits(column.kind() == Kind::kCleared ? 1 : 0, 1);
      }
      out.append(column.code);
      spent += column.text_cells;
    }
    join_rows(out);
    return spent;
  }

 private:
  enum class Kind : std::uint8_t {
    kCleared,
    kAbsolute,    ///< A text, or a number that replaces none that is known.
    kEither,      ///< A number that replaces a known one, so its column may carry values or differences.
    kDifference,  ///< An edit that was handed in as a difference or a mask.
  };
  /// The cells of one field and kind, or else one mask of every record.
  struct Column {
    ColumnName name = 0;
    std::size_t first = 0;  ///< In the arrays that are by column.
    std::size_t count = 0;
    std::optional<NumberColumn> numbers;
    bits::BitWriter code;
    CodedColumn long_cells;      ///< Its texts, or those of its numbers that do not fit a word.
    std::size_t text_cells = 0;  ///< What its texts take of an Allowance.

    [[nodiscard]] bool is_mask() const { return name >= kFirstMaskName; }
    [[nodiscard]] FieldIndex field() const { return static_cast<FieldIndex>(name / kMostColumnsOfField); }
    [[nodiscard]] Kind kind() const {
      return is_mask() ? Kind::kAbsolute : static_cast<Kind>(name % kMostColumnsOfField);
    }
    template <typename Item>
    [[nodiscard]] std::span<const Item> part_of(const std::vector<Item>& items) const {
      return std::span(items).subspan(first, count);
    }
  };

  static ColumnName name_of(const EditCell& cell) {
    using enum Kind;
    static constexpr std::array kKinds{kCleared, kAbsolute, kDifference, kAbsolute, kDifference,
                                       kCleared, kEither,   kDifference, kAbsolute, kDifference};
    const std::size_t half =
        kKinds.size() / 2 * static_cast<std::size_t>(cell.old_kind == EditCell::Kind::kNumber);
    return cell.field * kMostColumnsOfField +
           static_cast<ColumnName>(kKinds[half + static_cast<std::size_t>(cell.kind)]);
  }

  /// Finds the records and the columns. Gives the place of each column by its name.
  std::vector<std::uint32_t> survey() {
    const std::size_t fields = schema_.fields.size();
    std::vector<std::uint32_t> counts(fields * kMostColumnsOfField);
    std::vector<std::uint32_t> kinds(fields);
    ids_.resize(list_.cells.size());
    RecordId* id = ids_.data();
    *id = list_.cells.front().id;
    for (RecordId last = *id; const EditCell& cell : list_.cells) {
      if (cell.field >= fields) throw FormatError("a value does not match its field's type");
      ++counts[name_of(cell)];
      kinds[cell.field] |= 1U << static_cast<unsigned>(cell.kind);
      id += static_cast<std::size_t>(cell.id != std::exchange(last, cell.id));
      *id = cell.id;
    }
    ids_.resize(static_cast<std::size_t>(id - ids_.data()) + 1);
    for (std::size_t field = 0; field < fields; ++field) {
      const auto has = [&](EditCell::Kind kind) {
        return (kinds[field] >> static_cast<unsigned>(kind) & 1U) != 0;
      };
      using enum EditCell::Kind;
      if (is_textual(schema_.fields[field].type) ? has(kNumber) || has(kDifference)
                                                 : has(kText) || has(kMask))
        throw FormatError("a value does not match its field's type");
      has_text_masks_ = has_text_masks_ || has(kMask);
    }
    std::size_t first = 0;
    const auto add_column = [&](ColumnName name, std::size_t count) {
      columns_.push_back({name, std::exchange(first, first + count), count});
      return static_cast<std::uint32_t>(columns_.size() - 1);
    };
    for (ColumnName name = 0; name < counts.size(); ++name) {
      if (counts[name] != 0) counts[name] = add_column(name, counts[name]);
    }
    masks_ = (columns_.size() - 1) / kColumnsPerMask + 1;
    for (ColumnName mask = 0; mask < masks_; ++mask) add_column(kFirstMaskName + mask, ids_.size());
    return counts;
  }

  void sort_into_columns(const std::vector<std::uint32_t>& places_by_name) {
    const std::size_t cells = list_.cells.size();
    const std::size_t records = ids_.size();
    words_.resize(cells + records * masks_);
    records_.resize(words_.size());
    turns_.resize(words_.size());
    values_.resize(words_.size());
    differences_.resize(cells);
    struct Target {
      std::size_t next;
      std::int64_t* masks;
      std::int64_t bit;
    };
    std::vector<Target> targets;
    for (std::size_t place = 0; place < columns_.size() - masks_; ++place) {
      targets.push_back({columns_[place].first, &values_[cells + place / kColumnsPerMask * records],
                         std::int64_t{1} << place % kColumnsPerMask});
    }
    row_ends_.resize(records);
    const auto masks = static_cast<std::uint32_t>(masks_);
    std::uint32_t record = 0;
    RecordId last = ids_.front();
    for (std::uint32_t passed = 0; const EditCell& cell : list_.cells) {
      record += static_cast<std::uint32_t>(cell.id != std::exchange(last, cell.id));
      Target& target = targets[places_by_name[name_of(cell)]];
      const std::size_t at = target.next++;
      const std::uint32_t turn = passed++ + (record + 1) * masks;
      records_[at] = record;
      turns_[at] = turn;
      values_[at] = cell.value;
      differences_[at] = wrapping_subtract(cell.value, cell.old);
      target.masks[record] |= target.bit;
      row_ends_[record] = turn + 1;
    }
    finish_masks();
    shape_.close.resize(records);
    for (std::size_t at = 0; at < records; ++at)
      shape_.close[at] = is_close(&ids_[at], at & (shape_.records_in_chunk - 1), kCloseDivide) ? 1 : 0;
  }

  // A set bit is a column that the record lacks, so that a whole record's mask is zero.
  void finish_masks() {
    const std::size_t columns = columns_.size() - masks_;
    for (std::uint32_t mask = 0; mask < masks_; ++mask) {
      const std::int64_t all =
          (std::int64_t{1} << std::min(kColumnsPerMask, columns - mask * kColumnsPerMask)) - 1;
      const std::size_t first = columns_[columns + mask].first;
      for (std::uint32_t record = 0; record < ids_.size(); ++record) {
        records_[first + record] = record;
        turns_[first + record] = (record == 0 ? 0 : row_ends_[record - 1]) + mask;
        values_[first + record] ^= all;
      }
    }
  }

  /// Returns whether any column has a second code for the close records.
  bool choose(PieceLessons* lessons) {
    bool any_split = false;
    for (Column& column : columns_) {
      const Kind kind = column.kind();
      if (column.is_mask() || (kind != Kind::kCleared && !is_textual(schema_.fields[column.field()].type))) {
        NumberColumn::Cells cells{column.part_of(records_)};
        (kind == Kind::kDifference ? cells.differences : cells.values) = column.part_of(values_);
        if (kind == Kind::kEither) cells.differences = column.part_of(differences_);
        column.numbers.emplace(shape_, column.name, cells, column.is_mask(), numbers_,
                               lessons != nullptr ? &(*lessons)[column.name] : nullptr);
        any_split = any_split || column.numbers->is_split();
      }
      numbers_.push_back(column.numbers ? &*column.numbers : nullptr);
    }
    return any_split;
  }

  void code(std::size_t place, bool any_split) {
    Column& column = columns_[place];
    const CodedCells cells{words_, column.part_of(turns_), place, column.long_cells};
    if (column.numbers)
      return column.numbers->write(std::span(numbers_).first(place), any_split, column.code, cells);
    if (column.kind() == Kind::kCleared) return;
    code_texts(column);
    for (std::size_t at = 0; at < column.count; ++at) cells.set_long(at);
  }

  void code_texts(Column& column) const {
    std::vector<std::string_view> texts;
    texts.reserve(column.count);
    for (const std::int64_t place : column.part_of(values_)) texts.push_back(list_.text_at(place));
    const bool masked = column.kind() == Kind::kDifference;
    if (has_text_masks_) column.code.bits(masked ? 1 : 0, 1);
    if (masked) return write_mask_column(texts, column.code, column.long_cells);
    if (const FieldWords& words = schema_.fields[column.field()].words; words.exist) {
      const std::optional<std::size_t> spent = write_word_column(words.known(), texts, column.long_cells);
      column.code.bits(spent ? 1 : 0, 1);
      column.text_cells = spent.value_or(0);
      if (spent) return;
    }
    column.text_cells = write_text_column(texts, column.part_of(records_), shape_.records_in_chunk,
                                          column.code, column.long_cells);
  }

  void join_rows(bits::BitWriter& out) {
    bits::BitWriter rows;
    std::vector<std::size_t> lengths;
    for (std::size_t first = 0, turn = 0; first < ids_.size(); first += shape_.records_in_chunk) {
      const std::size_t start = rows.bit_count();
      const std::size_t end = row_ends_[std::min(first + shape_.records_in_chunk, ids_.size()) - 1];
      for (const std::uint64_t word : std::span(words_).first(end).subspan(std::exchange(turn, end))) {
        const auto length = static_cast<unsigned>(word & CodedCells::kLong);
        if (length <= bits::kBitsAtOnce) [[likely]] {
          rows.bits(word >> CodedCells::kLengthBits, length);
        } else {
          columns_[word >> CodedCells::kLengthBits].long_cells.deal(rows);
        }
      }
      lengths.push_back(rows.bit_count() - start);
    }
    lengths.pop_back();
    write_chunk_lengths(out, lengths);
    out.append(rows);
  }

  const Schema& schema_;
  const CellList& list_;
  RowShape shape_;
  std::vector<RecordId> ids_;
  std::deque<Column> columns_;  ///< By name, so the masks come last.
  std::size_t masks_ = 0;
  std::vector<const NumberColumn*> numbers_;  ///< Of each column that has any.
  bool has_text_masks_ = false;

  // These have every cell and mask, by column.
  std::vector<std::uint32_t> records_;
  std::vector<std::uint32_t> turns_;  ///< Places in `words_`.
  Series values_;
  Series differences_;

  std::vector<std::uint64_t> words_;     ///< Every cell and mask, in the order in which they air.
  std::vector<std::uint32_t> row_ends_;  ///< By record: a place in `words_`.
};

}  // namespace

std::size_t write_rows(const Schema& schema, const CellList& list, std::size_t records_in_chunk,
                       const ForEach& for_each, PieceLessons* lessons, bits::BitWriter& out) {
  return RowWriter(schema, list, records_in_chunk).write(out, for_each, lessons);
}

}  // namespace kestrel::report_codec
