#include "format/report_codec/column_set_reader.h"

#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {

ColumnSetReader::ColumnSetReader(bits::BitReader& in, const Schema& schema, std::size_t records,
                                 Allowance& allowance) {
  if (records == 0) return;
  read_columns(in, schema);
  read_masks(in, records, allowance);
  for (std::size_t place = 0; place < columns_.size(); ++place) {
    CodedColumn& column = columns_[place];
    allowance.spend(column.count);
    if (column.cleared) continue;
    if (is_textual(schema.fields[column.field].type)) {
      column.texts = read_texts(in, column.count, allowance);
    } else {
      read_numbers(in, place);
    }
  }
}

void ColumnSetReader::read_columns(bits::BitReader& in, const Schema& schema) {
  columns_.resize(in.bounded(schema.fields.size() * kCellKinds, 2));
  std::size_t field = 0;
  for (CodedColumn& column : columns_) {
    field += in.bounded(schema.fields.size() - 1 - field, 1);
    column.field = static_cast<FieldIndex>(field);
    column.cleared = in.flag();
  }
}

void ColumnSetReader::read_masks(bits::BitReader& in, std::size_t records, Allowance& allowance) {
  allowance.spend(records * (columns_.size() / kColumnsPerMask));
  for (std::size_t first = 0; first < columns_.size(); first += kColumnsPerMask) {
    const std::int64_t all = (1 << std::min(kColumnsPerMask, columns_.size() - first)) - 1;
    Series& masks = masks_.emplace_back(records, all);
    if (records > 1) masks = read_series(in, records);
    for (const std::int64_t mask : masks) {
      if ((mask & ~all) != 0) throw FormatError("a record has a column that does not exist");
      for (auto rest = static_cast<std::uint64_t>(mask); rest != 0; rest &= rest - 1) {
        ++columns_[first + std::countr_zero(rest)].count;
      }
    }
  }
}

void ColumnSetReader::read_numbers(bits::BitReader& in, std::size_t place) {
  CodedColumn& column = columns_[place];
  column.relative = in.flag();
  if (const std::size_t reference = in.bounded(place + 1); reference != 0) {
    column.base = &columns_[place + 1 - reference].latest;
  }
  column.residuals = read_series(in, column.count);
}

}  // namespace kestrel::report_codec
