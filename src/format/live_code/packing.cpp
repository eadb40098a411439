#include "format/live_code/packing.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/record/limits.h"

namespace kestrel::live_code {
namespace {

/// A record's first bits.
enum RecordState : std::uint8_t { kBlank, kPacked, kSpilled };
constexpr unsigned kStateBits = 2;

/// XORs in the lowest `count` of some bits, starting at bit `at`.
void flip_bits(std::span<std::uint8_t> record, std::size_t at, std::uint64_t bits, std::size_t count) {
  if (count == 0) return;
  bits &= UINT64_MAX >> (64 - count);
  std::size_t byte = at / 8;
  record[byte++] ^= static_cast<std::uint8_t>(bits << at % 8);
  for (bits >>= 8 - at % 8; bits != 0; bits >>= 8U) record[byte++] ^= static_cast<std::uint8_t>(bits);
}

/// The same for as many of the bits of some bytes as there are, up to `count`.
void flip_letters(std::span<std::uint8_t> record, std::size_t at, std::string_view packed,
                  std::size_t count) {
  count = std::min(count, 8 * packed.size());
  std::size_t done = 0;
  for (; done + 64 <= count; done += 64) {
    std::uint8_t* const target = &record[(at + done) / 8];
    std::uint64_t bits = 0;
    std::uint64_t word = 0;
    std::memcpy(&bits, &packed[done / 8], sizeof bits);
    std::memcpy(&word, target, sizeof word);
    word ^= bits << at % 8;
    std::memcpy(target, &word, sizeof word);
    if (at % 8 != 0) target[sizeof word] ^= static_cast<std::uint8_t>(bits >> (64 - at % 8));
  }
  std::uint64_t rest = 0;
  for (std::size_t bit = done; bit < count; bit += 8)
    rest |= std::uint64_t{as_bytes(packed)[bit / 8]} << (bit - done);
  flip_bits(record, at + done, rest, count - done);
}

std::uint64_t take_bits(ByteView record, std::size_t& at, std::size_t count) {
  std::uint64_t bits = 0;
  for (std::size_t done = 0; done < count;) {
    const std::size_t some = std::min(count - done, 8 - at % 8);
    bits |= (std::uint64_t{record[at / 8]} >> at % 8 & ((1U << some) - 1)) << done;
    done += some;
    at += some;
  }
  return bits;
}

bool is_present(const Column& column, std::size_t row) {
  return row < column.size() && column.present[row] != 0;
}

std::int64_t count_of(const Column& column, std::size_t row) {
  return column.textual ? std::ssize(column.text(row)) : column.numbers[row];
}

unsigned bits_between(std::int64_t least, std::int64_t most) {
  return static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(wrapping_subtract(most, least))));
}

std::string take_text(const Cell& cell, std::uint64_t length, ByteView record, std::size_t at) {
  const Alphabet& alphabet = cell.alphabet.value();
  if (length > kMaxRecordBytes || alphabet.packed_bits(length) > cell.letter_bits)
    throw FormatError("a packed text is longer than its cell");
  std::string packed;
  for (const std::size_t end = at + alphabet.packed_bits(length); at < end;)
    packed += static_cast<char>(take_bits(record, at, std::min<std::size_t>(end - at, 8)));
  std::string text(length, 0);
  alphabet.unpack(packed, text);
  return text;
}

}  // namespace

Cell fit_cell(FieldIndex field, std::span<const SampledValue> sample) {
  Cell cell{.field = field};
  std::int64_t least = INT64_MAX;
  std::int64_t most = INT64_MIN;
  std::array<bool, Alphabet::kAllLetters> seen{};
  for (const auto [column, row] : sample) {
    if (!is_present(*column, row)) {
      cell.optional = true;
      continue;
    }
    least = std::min(least, count_of(*column, row));
    most = std::max(most, count_of(*column, row));
    for (const std::uint8_t letter : as_bytes(column->textual ? column->text(row) : "")) seen[letter] = true;
  }
  if (least > most) least = most = 0;
  cell.count_bits = bits_between(least, most);
  // What the bits can count beyond the sample is shared between its two ends.
  const std::uint64_t counts = cell.count_bits == 0 ? 0 : UINT64_MAX >> (64 - cell.count_bits);
  const std::uint64_t spare = counts - static_cast<std::uint64_t>(wrapping_subtract(most, least));
  if (least < 0 || bits_between(0, most) > cell.count_bits)
    cell.least = wrapping_subtract(least, static_cast<std::int64_t>(spare / 2));
  if (!sample.front().column->textual) return cell;
  Alphabet::Letters letters;
  for (std::size_t letter = 0; letter < seen.size(); ++letter) letters[letter] = seen[letter];
  for (std::size_t letter = 0; letters.count() < 2; ++letter) letters[letter] = true;
  const auto longest = static_cast<std::size_t>(most);
  cell.alphabet.emplace(Alphabet(letters).packed_bits(longest) < 8 * longest ? letters
                                                                             : ~Alphabet::Letters());
  cell.letter_bits = cell.alphabet->packed_bits(longest);
  return cell;
}

Packing::Packing(std::vector<Cell> cells) : cells_(std::move(cells)) {
  std::size_t bits = kStateBits;
  for (const Cell& cell : cells_) {
    bits += cell.bits();
    letters_at_.push_back(bits - cell.letter_bits);
    headings_.push_back(cell.alphabet ? cell.alphabet->heading() : "");
  }
  record_bytes_ = (bits + 7) / 8;
}

Packing Packing::read(Reader& in) {
  std::vector<Cell> cells(in.bounded(kMaxFields));
  for (Cell& cell : cells) {
    cell = {in.bounded<FieldIndex>(kMaxFields - 1), in.bounded(1) != 0, in.signed_varint(),
            in.bounded<unsigned>(64)};
    std::string_view heading = in.text();
    if (heading.empty()) continue;
    cell.alphabet = Alphabet::take_from(heading);
    cell.letter_bits = in.bounded(8 * kMaxRecordBytes);
  }
  return Packing(std::move(cells));
}

void Packing::write(Writer& out) const {
  out.varint(cells_.size());
  for (std::size_t place = 0; const Cell& cell : cells_) {
    out.varint(cell.field);
    out.varint(cell.optional ? 1 : 0);
    out.signed_varint(cell.least);
    out.varint(cell.count_bits);
    out.text(headings_[place++]);
    if (cell.alphabet) out.varint(cell.letter_bits);
  }
}

bool Packing::pack(const ColumnRefs& columns, std::size_t row, std::span<std::uint8_t> record) const {
  thread_local std::string letters;
  bool blank = true;
  bool fits = true;
  for (std::size_t place = 0; place < cells_.size(); ++place) {
    const Cell& cell = cells_[place];
    const Column& column = *columns[place];
    if (!is_present(column, row)) {
      fits = fits && cell.optional;
      continue;
    }
    blank = false;
    const std::size_t count_at = letters_at_[place] - cell.count_bits;
    if (cell.optional) flip_bits(record, count_at - 1, 1, 1);
    const std::int64_t count = count_of(column, row);
    flip_bits(record, count_at, static_cast<std::uint64_t>(wrapping_subtract(count, cell.least)),
              cell.count_bits);
    fits = fits && bits_between(cell.least, count) <= cell.count_bits;
    if (!cell.alphabet) continue;
    const std::string_view text = column.text(row);
    const bool spelled = cell.alphabet->try_pack(text, letters);
    if (spelled) flip_letters(record, letters_at_[place], letters, cell.letter_bits);
    fits = fits && spelled && cell.alphabet->packed_bits(text.size()) <= cell.letter_bits;
  }
  if (!blank) flip_bits(record, 0, fits ? kPacked : kSpilled, kStateBits);
  return blank || fits;
}

std::optional<std::vector<Value>> Packing::unpack(ByteView record) const {
  std::size_t at = 0;
  const std::uint64_t state = take_bits(record, at, kStateBits);
  if (state >= kSpilled) return std::nullopt;
  std::vector<Value> values(cells_.size());
  for (std::size_t place = 0; state == kPacked && place < cells_.size(); ++place) {
    const Cell& cell = cells_[place];
    const bool present = !cell.optional || take_bits(record, at, 1) != 0;
    const std::uint64_t count =
        static_cast<std::uint64_t>(cell.least) + take_bits(record, at, cell.count_bits);
    if (present && cell.alphabet) values[place] = take_text(cell, count, record, at);
    if (present && !cell.alphabet) values[place] = static_cast<std::int64_t>(count);
    at += cell.letter_bits;
  }
  return values;
}

std::size_t Packing::place_of(FieldIndex field) const {
  return std::ranges::find(cells_, field, &Cell::field) - cells_.begin();
}

Packing::Effect Packing::effect_of(const Edit& edit) const {
  if (edit.field == kEveryField) return Effect::kUnknown;
  const std::size_t place = place_of(edit.field);
  if (place == cells_.size()) return Effect::kNone;
  const auto* mask = std::get_if<std::string>(&edit.value);
  if (!edit.relative || mask == nullptr || !mask->starts_with(headings_[place])) return Effect::kUnknown;
  return Effect::kKnown;
}

Packing::Effect Packing::effect_of(const Edit& edit, Bytes& change) const {
  const Effect effect = effect_of(edit);
  if (effect != Effect::kKnown) return effect;
  const std::size_t place = place_of(edit.field);
  const std::string_view mask = std::get<std::string>(edit.value);
  change.assign(record_bytes_, 0);
  flip_letters(change, letters_at_[place], mask.substr(headings_[place].size()), cells_[place].letter_bits);
  return effect;
}

}  // namespace kestrel::live_code
