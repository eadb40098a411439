#include "terminal/cache/plain_rows.h"

#include <algorithm>
#include <numeric>

#include "base/record/limits.h"
#include "base/record/prefetch.h"
#include "format/bits/bit_stream.h"

namespace kestrel::core {
namespace {

/// One load reaches a whole cell, wherever it begins.
constexpr unsigned kMostCellBits = 56;
/// Texts are searched one by one. Each lies after a byte with its size.
constexpr std::size_t kMostTextsBytes = 256;

std::string_view listed_text(std::string_view texts, std::size_t place) {
  return texts.substr(place + 1, static_cast<std::uint8_t>(texts[place]));
}

/// The end of the list, if it lacks the text.
std::size_t place_in_list(std::string_view texts, std::string_view text) {
  std::size_t place = 0;
  while (place < texts.size() && listed_text(texts, place) != text)
    place += 1 + listed_text(texts, place).size();
  return place;
}

std::uint64_t load_cell(const std::uint8_t* bytes, std::size_t bit, unsigned width) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes + bit / 8, sizeof word);
  return bits::low_bits(word >> bit % 8, width);
}

void store_cell(std::uint8_t* bytes, std::size_t bit, unsigned width, std::uint64_t code) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes + bit / 8, sizeof word);
  word ^= (bits::low_bits(word >> bit % 8, width) ^ code) << bit % 8;
  std::memcpy(bytes + bit / 8, &word, sizeof word);
}

/// Gives each text its place in the list as its number. Gives nothing if the list would grow too long.
std::optional<Column> list_texts(const Column& column, std::string& texts) {
  Column places;
  places.grow(column.size());
  places.present = column.present;
  for (std::size_t slot = 0; slot < column.size(); ++slot) {
    if (column.present[slot] == 0) continue;
    const std::string_view text = column.text(slot);
    const std::size_t place = place_in_list(texts, text);
    places.numbers[slot] = static_cast<std::int64_t>(place);
    if (place < texts.size()) continue;
    if (texts.size() + 1 + text.size() > kMostTextsBytes) return std::nullopt;
    (texts += static_cast<char>(text.size())) += text;
  }
  return places;
}

}  // namespace

/// A cell's code is 0 for no value. Any other is a count of steps above `base`.
struct PlainRows::Scale {
  /// For these numbers, with at least a quarter of their range to spare on each side if they vary.
  static Scale of(std::span<const std::int64_t> numbers) {
    if (numbers.empty()) return {};
    const auto [least, most] = std::ranges::minmax(numbers);
    std::uint64_t step = 0;
    for (auto number = numbers.begin(); number != numbers.end() && step != 1; ++number) {
      const auto above = static_cast<std::uint64_t>(wrapping_subtract(*number, least));
      if (step == 0 || above % step != 0) step = std::gcd(step, above);
    }
    step = std::max<std::uint64_t>(step, 1);
    const std::uint64_t steps = static_cast<std::uint64_t>(wrapping_subtract(most, least)) / step;
    if (steps >> kMostCellBits != 0) return {.width = kMostCellBits + 1};
    const unsigned width = bits::width_of(steps + steps / 2 + 1);
    const std::uint64_t least_code = ((std::uint64_t{1} << width) - steps) / 2;
    return {wrapping_subtract(least, static_cast<std::int64_t>(least_code * step)), step,
            static_cast<std::uint8_t>(width)};
  }

  /// The narrower of the two ways to hold a column, given the last number in each row so far.
  static Scale of(const Column& column, std::span<const std::int64_t> before) {
    std::array<std::int64_t, kSlotsPerPage> numbers;      // NOLINT(*-member-init): `count` are set
    std::array<std::int64_t, kSlotsPerPage> differences;  // NOLINT(*-member-init)
    std::size_t count = 0;
    for (std::size_t slot = 0; slot < column.size(); count += column.present[slot++]) {
      numbers[count] = column.numbers[slot];
      differences[count] = wrapping_subtract(column.numbers[slot], before[slot]);
    }
    const Scale outright = of(std::span(numbers).first(count));
    Scale by_difference = of(std::span(differences).first(count));
    by_difference.relative = true;
    return by_difference.width < outright.width ? by_difference : outright;
  }

  /// Zero if there is none.
  [[nodiscard]] std::uint64_t code_of(std::int64_t number, std::int64_t before) const {
    const auto above = static_cast<std::uint64_t>(wrapping_subtract(number, number_of(0, before)));
    return above % step == 0 && above / step >> width == 0 ? above / step : 0;
  }
  [[nodiscard]] std::int64_t number_of(std::uint64_t code, std::int64_t before) const {
    return wrapping_add(wrapping_add(base, relative ? before : 0), static_cast<std::int64_t>(code * step));
  }

  std::int64_t base = 0;
  std::uint64_t step = 1;
  std::uint8_t width = 0;
  bool relative = false;  ///< It adds to the last number in the row so far, as an ask might to a bid.
  bool textual = false;
};

std::optional<PlainRows> PlainRows::pack(std::span<const Column> columns) {
  static_assert(kMaxFields * sizeof(Scale) + kMostTextsBytes <= UINT16_MAX &&
                kMaxFields * kMostCellBits <= UINT16_MAX);
  constexpr std::size_t kSpareSlots = 8;
  PlainRows rows;
  std::string texts;
  std::vector<Scale> scales;
  std::vector<std::uint64_t> codes(kSlotsPerPage * columns.size());
  std::array<std::int64_t, kSlotsPerPage> before{};
  for (const Column& given : columns) {
    const std::optional<Column> places = given.textual ? list_texts(given, texts) : std::nullopt;
    if (given.textual && !places) return std::nullopt;
    const Column& column = places ? *places : given;
    Scale scale = Scale::of(column, before);
    if (scale.width > kMostCellBits) return std::nullopt;
    scale.textual = given.textual;
    for (std::size_t slot = 0; slot < column.size(); ++slot) {
      if (column.present[slot] == 0) continue;
      codes[scales.size() * kSlotsPerPage + slot] = scale.code_of(column.numbers[slot], before[slot]);
      // Steps that span most of all numbers wrap around.
      if (codes[scales.size() * kSlotsPerPage + slot] == 0) return std::nullopt;
      before[slot] = column.numbers[slot];
    }
    scales.push_back(scale);
    rows.row_bits_ += scale.width;
    rows.slots_ = std::clamp<std::size_t>(column.size() + kSpareSlots, rows.slots_, kSlotsPerPage);
  }
  rows.columns_ = columns.size();
  rows.rows_start_ = scales.size() * sizeof(Scale) + texts.size();
  rows.bytes_.resize(rows.rows_start_ + std::size_t{rows.slots_} * rows.row_bits_ / 8 +
                     sizeof(std::uint64_t));
  std::ranges::copy(texts, &rows.bytes_[scales.size() * sizeof(Scale)]);
  std::size_t bit = 0;
  for (std::size_t column = 0; column < scales.size(); bit += scales[column++].width) {
    std::memcpy(&rows.bytes_[column * sizeof(Scale)], &scales[column], sizeof(Scale));
    for (std::size_t slot = 0; slot < columns[column].size(); ++slot) {
      store_cell(&rows.bytes_[rows.rows_start_], slot * rows.row_bits_ + bit, scales[column].width,
                 codes[column * kSlotsPerPage + slot]);
    }
  }
  return rows;
}

PlainRows::Scale PlainRows::scale(std::size_t column) const {
  Scale found;
  std::memcpy(&found, &bytes_[column * sizeof(Scale)], sizeof found);
  return found;
}

std::string_view PlainRows::texts() const {
  return as_text(ByteView(bytes_).first(rows_start_).subspan(columns_ * sizeof(Scale)));
}

template <typename Visit>
void PlainRows::each_value(std::size_t slot, const Visit& visit) const {
  if (slot >= slots_) return;
  std::int64_t number = 0;
  for (std::size_t column = 0, bit = slot * row_bits_; column < columns_; ++column) {
    const Scale held = scale(column);
    const std::uint64_t code = load_cell(&bytes_[rows_start_], bit, held.width);
    bit += held.width;
    if (code == 0) continue;
    number = held.number_of(code, number);
    held.textual ? visit(column, listed_text(texts(), number)) : visit(column, number);
  }
}

std::vector<Column> PlainRows::unpack() const {
  std::vector<Column> columns;
  while (columns.size() < columns_) columns.emplace_back(scale(columns.size()).textual);
  std::vector<Value> row(columns_);
  for (std::size_t slot = 0; slot < slots_; ++slot) {
    read(slot, row);
    for (std::size_t column = 0; column < columns_; ++column) {
      if (has_value(row[column])) columns[column].set(slot, row[column]);
    }
  }
  return columns;
}

void PlainRows::prefetch(std::size_t slot) const {
  kestrel::prefetch(ByteView(bytes_).first(rows_start_));
  if (slot < slots_)
    kestrel::prefetch(ByteView(bytes_).subspan(rows_start_ + slot * row_bits_ / 8, row_bits_ / 8U + 8));
}

void PlainRows::read(std::size_t slot, page_codec::FlatValues& values, std::size_t first) const {
  each_value(slot, [&](std::size_t column, auto value) { values.set(first + column, value); });
}

void PlainRows::read(std::size_t slot, std::span<Value> row) const {
  for (Value& value : row) value.emplace<0>();
  each_value(slot, [&]<typename Held>(std::size_t column, Held value) {
    row[column].emplace<std::conditional_t<std::is_integral_v<Held>, Held, std::string>>(value);
  });
}

bool PlainRows::write(std::size_t slot, std::span<const Value> row) {
  if (slot >= slots_) return false;
  std::int64_t before = 0;
  bool fits = true;
  for (std::size_t column = 0, bit = slot * row_bits_; column < columns_; ++column) {
    const Scale held = scale(column);
    std::uint64_t code = 0;
    if (fits && has_value(row[column])) {
      const auto* text = std::get_if<std::string>(&row[column]);
      const std::int64_t number = text != nullptr ? static_cast<std::int64_t>(place_in_list(texts(), *text))
                                                  : std::get<std::int64_t>(row[column]);
      if (text != nullptr ? held.textual && number < std::ssize(texts()) : !held.textual)
        code = held.code_of(number, std::exchange(before, number));
      fits = code != 0;
    }
    store_cell(&bytes_[rows_start_], bit, held.width, code);
    bit += held.width;
  }
  return fits;
}

}  // namespace kestrel::core
