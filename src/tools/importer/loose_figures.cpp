#include "tools/importer/loose_figures.h"

#include <algorithm>
#include <cmath>

namespace kestrel::importer {
namespace {

/// A total may be rounded.
bool is_among(std::uint64_t number, const std::vector<double>& sums) {
  return std::ranges::any_of(
      sums, [&](double sum) { return std::abs(std::abs(sum) - static_cast<double>(number)) < 1; });
}

}  // namespace

void LooseFigures::add(Line line) {
  std::erase_if(line.numbers, [&](std::uint64_t number) {
    return is_among(number, sums_) || is_among(number, section_sums_);
  });
  section_sums_.clear();
  lines_.push_back(std::move(line));
}

void LooseFigures::add_record() { above_last_record_ = lines_.size(); }

void LooseFigures::add_values(const Schema& schema, const Row& values) {
  sums_.resize(values.size());
  section_sums_.resize(values.size());
  for (std::size_t field = 0; field < values.size(); ++field) {
    const auto* number = std::get_if<std::int64_t>(&values[field]);
    if (number == nullptr) continue;
    auto amount = static_cast<double>(*number);
    for (auto digits = schema.fields[field].scale; digits > 0; --digits) amount /= 10;
    sums_[field] += amount;
    section_sums_[field] += amount;
  }
}

std::optional<std::uint64_t> LooseFigures::line_between(std::uint64_t records, std::uint64_t most) const {
  for (std::size_t at = 0; at < lines_.size(); ++at) {
    const Line& line = lines_[at];
    if ((at < above_last_record_ && !line.is_labelled) || std::ranges::count(line.numbers, records) > 0)
      continue;
    const auto may_count = [&](std::uint64_t number) {
      return number > records && (number <= most || line.is_total) && !is_among(number, sums_);
    };
    if (std::ranges::any_of(line.numbers, may_count)) return line.line;
  }
  return std::nullopt;
}

}  // namespace kestrel::importer
