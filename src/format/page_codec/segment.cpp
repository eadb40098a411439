#include "format/page_codec/segment.h"

#include "format/page_codec/number_coder.h"
#include "format/page_codec/text_decoder.h"
#include "format/page_codec/text_encoder.h"

namespace kestrel::page_codec {
namespace {

/// Each column is coded for this many rows before the next, so a reader can stop early.
constexpr int kRowsAtOnce = 8;

struct SlotRange {
  [[nodiscard]] bool contains(std::size_t slot) const { return slot >= begin && slot < end; }

  std::size_t begin = 0;
  std::size_t end = 0;
};

/// A coder for each column, in coding order. The storage serves every page that this thread codes.
template <typename TextCoder>
auto& make_coders(const PageModel& model, Sheet& sheet) {
  thread_local std::vector<std::variant<NumberCoder, TextCoder>> coders;
  coders.clear();
  coders.reserve(model.columns.size());
  for (const ColumnModel& column : model.columns) {
    if (const auto* numbers = std::get_if<NumberModel>(&column)) {
      coders.emplace_back(std::in_place_type<NumberCoder>, *numbers, sheet);
    } else {
      coders.emplace_back(std::in_place_type<TextCoder>, std::get<TextModel>(column), sheet);
    }
  }
  return coders;
}

std::size_t column_of(const ColumnModel& model) {
  return std::visit([](const auto& held) { return held.column; }, model);
}

Sheet& open_sheet(const PageModel& model, RowSlots slots) {
  thread_local Sheet sheet;
  sheet.reset(model.layout(), slots);
  return sheet;
}

/// A few bytes can stand for a great deal of text, which must not be believed without limit.
void check_text_size(const PageModel& model, Sheet& sheet, int rows) {
  std::size_t total = 0;
  for (const ColumnModel& column : model.columns) {
    if (const auto* texts = std::get_if<TextModel>(&column)) total += sheet.text(texts->column).given_bytes();
  }
  if (total > rows * kMaxRecordBytes) throw FormatError("a page holds too much text");
}

}  // namespace

std::size_t rows_in_segment(std::size_t rows, std::size_t segment_rows) {
  const std::size_t count = std::max<std::size_t>(1, (rows + segment_rows / 2) / segment_rows);
  return (rows + count - 1) / count;
}

RowSlots segment_of(RowSlots page, std::size_t rows_in_each, std::size_t index) {
  const RowSlots rest = page.subspan(std::min(page.size(), index * rows_in_each));
  return rest.first(std::min(rest.size(), rows_in_each));
}

void write_segment(SymbolWriter& symbols, const PageModel& model, const ColumnRefs& columns, RowSlots slots,
                   std::span<double> bits_by_column) {
  Sheet& sheet = open_sheet(model, slots);
  symbols.reserve(3 * columns.size() * slots.size());
  auto& coders = make_coders<TextEncoder>(model, sheet);
  for (int begin = 0; begin < sheet.rows(); begin += kRowsAtOnce) {
    const int end = std::min(begin + kRowsAtOnce, sheet.rows());
    for (std::size_t place = 0; place < coders.size(); ++place) {
      const std::size_t column = column_of(model.columns[place]);
      if (!bits_by_column.empty()) bits_by_column[column] -= symbols.bit_count();
      std::visit([&](auto& coder) { coder.encode(symbols, *columns[column], begin, end); }, coders[place]);
      if (!bits_by_column.empty()) bits_by_column[column] += symbols.bit_count();
    }
  }
}

void read_segment(const PageModel& model, ByteView bytes, RowSlots slots, std::size_t first,
                  std::vector<Column>& columns) {
  const SlotRange wanted{first, columns.front().size()};
  auto rows = static_cast<int>(slots.size());
  while (rows > 0 && !wanted.contains(slots[rows - 1])) --rows;
  if (rows == 0) return;
  Sheet& sheet = open_sheet(model, slots);
  SymbolReader symbols(bytes);
  auto& coders = make_coders<TextDecoder>(model, sheet);
  for (int begin = 0; begin < rows; begin += kRowsAtOnce) {
    const int end = std::min(begin + kRowsAtOnce, sheet.rows());
    for (auto& coder : coders) {
      const int needed = &coder == &coders.back() ? std::min(end, rows) : end;
      std::visit([&](auto& held) { held.decode(symbols, begin, needed); }, coder);
    }
    check_text_size(model, sheet, end);
  }
  int first_row = 0;
  while (!wanted.contains(slots[first_row])) ++first_row;
  for (std::size_t place = 0; place < coders.size(); ++place) {
    Column& column = columns[column_of(model.columns[place])];
    std::visit([&](const auto& held) { held.store(column, first_row, rows); }, coders[place]);
  }
}

bool begins_after(const PageModel& model, ByteView bytes, RowSlots slots, std::string_view text) {
  Sheet& sheet = open_sheet(model, slots.first(1));
  SymbolReader symbols(bytes);
  TextDecoder(std::get<TextModel>(model.columns.front()), sheet).decode(symbols, 0, 1);
  return sheet.text(0).sorts_after(0, text);
}

std::optional<std::size_t> search_segment(const PageModel& model, ByteView bytes, RowSlots slots,
                                          std::string_view text) {
  Sheet& sheet = open_sheet(model, slots);
  SymbolReader symbols(bytes);
  const int row = TextDecoder(std::get<TextModel>(model.columns.front()), sheet).decode_until(symbols, text);
  return row < sheet.rows() ? std::optional<std::size_t>(slots[row]) : std::nullopt;
}

}  // namespace kestrel::page_codec
