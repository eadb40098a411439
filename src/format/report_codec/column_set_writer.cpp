#include "format/report_codec/column_set_writer.h"

#include <cmath>
#include <utility>

#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {
namespace {

constexpr std::size_t kSampledCells = 64;
constexpr std::size_t kReferencesTried = 8;
constexpr std::size_t kCodingsWeighed = 3;

/// How much neighbours differ: a quick stand-in for the bits that a series would take.
std::size_t roughness(const Series& numbers) {
  std::size_t bits = 0;
  std::int64_t before = 0;
  for (const std::int64_t number : numbers) {
    bits += bits::width_of(bits::magnitude_of(wrapping_subtract(number, std::exchange(before, number))));
  }
  return bits;
}

}  // namespace

void ColumnSetWriter::add(FieldIndex field, const Value& value, bool relative, const Value* previous) {
  const auto* number = std::get_if<std::int64_t>(&value);
  const auto* text = std::get_if<std::string>(&value);
  if (field >= schema_.fields.size() ||
      (is_textual(schema_.fields[field].type) ? number != nullptr : text != nullptr)) {
    throw FormatError("a value does not match its field's type");
  }
  const auto* old_number = std::get_if<std::int64_t>(previous);
  CellKind kind = has_value(value) ? CellKind::kAbsolute : CellKind::kCleared;
  if (number != nullptr && old_number != nullptr) kind = CellKind::kEither;
  if (number != nullptr && relative) kind = CellKind::kDifference;

  CodedColumn& column = columns_[field * kCellKinds + static_cast<std::size_t>(kind)];
  column.records.push_back(records_ - 1);
  if (text != nullptr) column.texts.emplace_back(*text);
  if (number != nullptr) (relative ? column.differences : column.values).push_back(*number);
  if (kind == CellKind::kEither) column.differences.push_back(wrapping_subtract(*number, *old_number));
  cells_ += 1 + (text != nullptr ? text->size() / Allowance::kTextBytesPerCell : 0);
}

std::size_t ColumnSetWriter::write(bits::BitWriter& out, const ForEach& for_each) {
  if (records_ == 0) return 0;
  for (CodedColumn& column : columns_) {
    if (!column.records.empty()) used_.push_back(&column);
  }
  out.golomb(used_.size(), 2);
  std::size_t last_field = 0;
  for (const CodedColumn* column : used_) {
    const std::size_t index = column - columns_.data();
    out.golomb(index / kCellKinds - std::exchange(last_field, index / kCellKinds), 1);
    out.bits(index % kCellKinds == static_cast<std::size_t>(CellKind::kCleared) ? 1 : 0, 1);
  }
  for (std::size_t place = 0; place < used_.size(); ++place) used_[place]->coding = choose_coding(place);
  std::vector<bits::BitWriter> sections(1 + used_.size());
  share_out(for_each, records_, sections.size(), [&](std::size_t index) {
    bits::BitWriter section;  // Neighbours in the vector would share a cache line.
    index == 0 ? write_masks(section) : write_column(section, index - 1);
    sections[index] = std::move(section);
  });
  for (const bits::BitWriter& section : sections) out.append(section);
  return cells_ + records_ * (used_.size() / kColumnsPerMask);
}

void ColumnSetWriter::write_masks(bits::BitWriter& out) const {
  for (std::size_t first = 0; first < used_.size() && records_ > 1; first += kColumnsPerMask) {
    Series masks(records_);
    for (std::size_t place = first; place < std::min(first + kColumnsPerMask, used_.size()); ++place) {
      for (const std::uint32_t record : used_[place]->records) masks[record] |= 1 << (place - first);
    }
    write_series(out, masks);
  }
}

void ColumnSetWriter::write_column(bits::BitWriter& out, std::size_t place) const {
  const CodedColumn& column = *used_[place];
  const Coding& coding = column.coding;
  if (!column.texts.empty()) write_texts(out, column.texts);
  if (coding.sent == nullptr) return;
  out.bits(coding.sent == &column.differences ? 1 : 0, 1);
  out.golomb(coding.reference);
  write_series(out, residuals(place, coding, 1));
}

ColumnSetWriter::Coding ColumnSetWriter::choose_coding(std::size_t place) const {
  const CodedColumn& column = *used_[place];
  const std::size_t stride = column.records.size() / kSampledCells + 1;
  struct Trial {
    Coding coding;
    Series sample;
    std::size_t roughness;
  };
  std::vector<Trial> trials;
  for (const Series* sent : {&column.values, &column.differences}) {
    for (std::size_t reference = 0, tried = 0;
         !sent->empty() && reference < place + 2 && tried < kReferencesTried; ++reference) {
      if (reference >= 2 && used_[place + 1 - reference]->coding.sent == nullptr) continue;
      Series sample = residuals(place, {sent, reference}, stride);
      const std::size_t rough = roughness(sample);
      trials.push_back({{sent, reference}, std::move(sample), rough});
      ++tried;
    }
  }
  std::ranges::stable_sort(trials, {}, &Trial::roughness);
  std::pair<double, Coding> best = {INFINITY, {}};
  for (std::size_t rank = 0; rank < trials.size(); ++rank) {
    // Roughness overrates numbers that fall in a few clusters, which only unreferenced ones are apt to do.
    if (rank >= kCodingsWeighed && trials[rank].coding.reference != 0) continue;
    const double bits = series_bits(trials[rank].sample) + (trials[rank].coding.reference == 0 ? 0 : 3);
    if (bits < best.first) best = {bits, trials[rank].coding};
  }
  return best.second;
}

Series ColumnSetWriter::residuals(std::size_t place, const Coding& coding, std::size_t stride) const {
  const Series& sent = *coding.sent;
  const CodedColumn* other = coding.reference >= 2 ? used_[place + 1 - coding.reference] : nullptr;
  Series result;
  result.reserve(sent.size() / stride + 1);
  std::size_t passed = 0;  // How many of the other column's cells come no later than this one.
  for (std::size_t at = stride - 1; at < sent.size(); at += stride) {
    std::int64_t base = coding.reference == 1 && at > 0 ? sent[at - 1] : 0;
    if (other != nullptr) {
      while (passed < other->records.size() && other->records[passed] <= used_[place]->records[at]) ++passed;
      base = passed == 0 ? 0 : (*other->coding.sent)[passed - 1];
    }
    result.push_back(wrapping_subtract(sent[at], base));
  }
  return result;
}

}  // namespace kestrel::report_codec
