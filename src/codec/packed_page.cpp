#include "codec/packed_page.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace kestrel {
namespace {

__extension__ using Wide = unsigned __int128;

std::uint64_t largest(std::size_t width) { return static_cast<std::uint64_t>((Wide{1} << width) - 1); }

std::uint64_t get_code(const std::uint8_t* codes, std::size_t width, std::size_t row) {
  const std::size_t bit = row * width;
  Wide window = 0;
  for (std::size_t at = 0; at * 8 < bit % 8 + width; ++at) window |= Wide{codes[bit / 8 + at]} << (at * 8);
  return static_cast<std::uint64_t>(window >> (bit % 8)) & largest(width);
}

void put_code(std::uint8_t* codes, std::size_t width, std::size_t row, std::uint64_t code) {
  const std::size_t bit = row * width;
  const Wide change = Wide{get_code(codes, width, row) ^ code} << (bit % 8);
  for (std::size_t at = 0; at * 8 < bit % 8 + width; ++at)
    codes[bit / 8 + at] ^= static_cast<std::uint8_t>(change >> (at * 8));
}

void pack_column(const Column& column, Bytes& bytes) {
  std::vector<std::string_view> words;
  std::vector<std::int64_t> numbers;
  for (std::size_t row = 0; row < column.size(); ++row) {
    if (column.present[row] == 0) continue;
    if (!column.textual) {
      numbers.push_back(column.numbers[row]);
      continue;
    }
    const auto word = std::ranges::find(words, column.text(row));
    numbers.push_back(word - words.begin());
    if (word == words.end()) words.push_back(column.text(row));
  }
  const std::uint64_t nullable = numbers.size() < column.size() ? 1 : 0;
  auto base = static_cast<std::uint64_t>(numbers.empty() ? 0 : std::ranges::min(numbers));
  std::uint64_t step = 0;
  for (const std::int64_t number : numbers) step = std::gcd(static_cast<std::uint64_t>(number) - base, step);
  step = std::max<std::uint64_t>(step, 1);
  const std::uint64_t top =
      numbers.empty() ? 0 : (static_cast<std::uint64_t>(std::ranges::max(numbers)) - base) / step + nullable;
  const auto width = static_cast<std::size_t>(std::bit_width(top));
  // The spare codes are shared between both ends, so that most moves need no repacking.
  if (!column.textual) base -= (largest(width) - top) / 2 * step;

  Writer out(bytes);
  out.varint(width * 4 + nullable * 2 + (column.textual ? 1 : 0));
  if (column.textual) {
    Bytes dictionary;
    for (const std::string_view word : words) Writer(dictionary).text(word);
    out.sized(dictionary);
  } else {
    out.signed_varint(static_cast<std::int64_t>(base));
    out.varint(step);
  }
  const std::size_t start = bytes.size();
  bytes.resize(start + (column.size() * width + 7) / 8);
  auto number = numbers.begin();
  for (std::size_t row = 0; row < column.size() && width > 0; ++row) {
    if (column.present[row] != 0)
      put_code(&bytes[start], width, row, (static_cast<std::uint64_t>(*number++) - base) / step + nullable);
  }
}

}  // namespace

Bytes pack_columns(const ColumnRefs& columns) {
  Bytes bytes;
  Writer(bytes).varint(columns.front()->size());
  for (const Column* column : columns) pack_column(*column, bytes);
  return bytes;
}

PackedPage::PackedPage(std::span<std::uint8_t> bytes) {
  Reader in(bytes);
  rows_ = in.varint();
  lanes_.reserve(8);
  while (!in.done()) {
    const std::uint64_t head = in.varint();
    Lane& lane = lanes_.emplace_back(Lane{(head & 1U) != 0, (head & 2U) != 0, head / 4});
    if (lane.textual) {
      lane.dictionary = in.sized();
    } else {
      lane.base = static_cast<std::uint64_t>(in.signed_varint());
      lane.step = in.varint();
    }
    lane.codes = bytes.data() + (bytes.size() - in.remaining());
    in.raw((rows_ * lane.width + 7) / 8);
  }
}

Value PackedPage::get(std::size_t column, std::size_t row) const {
  const Lane& lane = lanes_[column];
  if (row >= rows_) return {};
  std::uint64_t code = get_code(lane.codes, lane.width, row);
  if (lane.nullable && code-- == 0) return {};
  if (!lane.textual) return static_cast<std::int64_t>(lane.base + code * lane.step);
  Reader words(lane.dictionary);
  for (; code > 0; --code) words.text();
  return std::string(words.text());
}

bool PackedPage::set(std::size_t column, std::size_t row, const Value& value) {
  const Lane& lane = lanes_[column];
  if (row >= rows_ || lane.textual || (!has_value(value) && !lane.nullable)) return false;
  std::uint64_t code = 0;
  if (has_value(value)) {
    const std::uint64_t offset = static_cast<std::uint64_t>(std::get<std::int64_t>(value)) - lane.base;
    code = offset / lane.step + (lane.nullable ? 1 : 0);
    if (offset % lane.step != 0 || code > largest(lane.width) || (lane.nullable && code == 0)) return false;
  }
  put_code(lane.codes, lane.width, row, code);
  return true;
}

}  // namespace kestrel
