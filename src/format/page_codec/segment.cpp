#include "format/page_codec/segment.h"

#include <numeric>

#include "format/page_codec/number_coder.h"
#include "format/page_codec/text_decoder.h"
#include "format/page_codec/text_encoder.h"

namespace kestrel::page_codec {
namespace {

/// Each column is coded for this many rows before the next, so a reader can stop early.
constexpr int kRowsAtOnce = 8;

/// Runs of occupied and of empty slots in turn. A run that reaches the end is a zero.
void write_slots(bits::BitWriter& out, const std::vector<std::uint8_t>& occupied, SlotRange range) {
  auto [slot, slots] = range;
  for (std::size_t row = 0; slot < slots;) {
    std::size_t run = 0;
    for (; row < occupied.size() && occupied[row] == slot + run; ++row) ++run;
    slot += run;
    out.golomb(slot == slots ? 0 : run + 1, 2);
    if (slot == slots) return;
    const std::size_t next = row < occupied.size() ? occupied[row] : slots;
    out.golomb(next - slot - 1);
    slot = next;
  }
}

void read_slots(bits::BitReader& in, std::vector<std::uint8_t>& occupied, SlotRange range) {
  for (auto [slot, slots] = range; slot < slots;) {
    const std::size_t code = in.bounded(slots - slot, 2);
    const std::size_t run = code == 0 ? slots - slot : code - 1;
    occupied.resize(occupied.size() + run);
    std::iota(occupied.end() - static_cast<std::ptrdiff_t>(run), occupied.end(),
              static_cast<std::uint8_t>(slot));
    slot += run;
    if (code != 0) slot += in.bounded(slots - slot - 1) + 1;
  }
}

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

Sheet& thread_sheet() {
  thread_local Sheet sheet;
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

SymbolReader begin_reading(const PageModel& model, ByteView bytes, SlotRange range, Sheet& sheet) {
  sheet.reset(model.layout());
  SymbolReader symbols{Reader(bytes)};
  read_slots(symbols.plain, sheet.slots, range);
  return symbols;
}

}  // namespace

SlotRange segment_of(std::size_t slots, std::size_t segment_slots, std::size_t index) {
  const std::size_t count = std::max<std::size_t>(1, (slots + segment_slots / 2) / segment_slots);
  const std::size_t size = (slots + count - 1) / count;
  return {std::min(slots, index * size), std::min(slots, (index + 1) * size)};
}

void open_sheet(Sheet& sheet, const ColumnRefs& columns, SlotRange range) {
  sheet.reset({static_cast<int>(columns.size())});
  for (std::size_t slot = range.begin; slot < range.end; ++slot) {
    if (std::ranges::any_of(columns, [&](const Column* column) { return column->present[slot] != 0; })) {
      sheet.slots.push_back(static_cast<std::uint8_t>(slot));
    }
  }
}

Bytes write_segment(const PageModel& model, const ColumnRefs& columns, SlotRange range,
                    std::span<double> bits_by_column) {
  Sheet& sheet = thread_sheet();
  open_sheet(sheet, columns, range);
  SymbolWriter symbols;
  symbols.reserve(2 * columns.size() * sheet.slots.size());
  write_slots(symbols.plain, sheet.slots, range);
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
  return symbols.finish();
}

void read_segment(const PageModel& model, ByteView bytes, SlotRange range, std::vector<Column>& columns) {
  Sheet& sheet = thread_sheet();
  SymbolReader symbols = begin_reading(model, bytes, range, sheet);
  const auto rows =
      static_cast<int>(std::ranges::lower_bound(sheet.slots, columns.front().size()) - sheet.slots.begin());
  auto& coders = make_coders<TextDecoder>(model, sheet);
  for (int begin = 0; begin < rows; begin += kRowsAtOnce) {
    const int end = std::min(begin + kRowsAtOnce, sheet.rows());
    for (auto& coder : coders) std::visit([&](auto& held) { held.decode(symbols, begin, end); }, coder);
    check_text_size(model, sheet, end);
  }
  for (std::size_t place = 0; place < coders.size(); ++place) {
    Column& column = columns[column_of(model.columns[place])];
    std::visit([&](const auto& held) { held.store(column, rows); }, coders[place]);
  }
}

Sighting search_segment(const PageModel& model, ByteView bytes, SlotRange range, std::string_view text,
                        bool sorted) {
  Sheet& sheet = thread_sheet();
  SymbolReader symbols = begin_reading(model, bytes, range, sheet);
  TextDecoder decoder(std::get<TextModel>(model.columns.front()), sheet);
  const TextColumn& texts = sheet.text(0);
  for (int row = 0; row < sheet.rows(); ++row) {
    decoder.decode(symbols, row, row + 1);
    if (texts.equals(row, text)) return {sheet.slots[row]};
    if (row == 0 && sorted && texts.text(0) > text) return {.passed = true};
  }
  return {};
}

}  // namespace kestrel::page_codec
