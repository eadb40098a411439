#include "tools/drafting/number_marks.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace kestrel::drafting {
namespace {

using importer::could_be_time;
using importer::currency_sign;
using importer::plain_amount;

constexpr std::size_t kLongestTicks = 16;

/// Bonds and their futures are quoted in 32nds or 64ths, with one more digit for a part of one.
bool could_be_ticks(std::string_view cell) {
  static const std::regex kTicks(R"(\D*\d{1,3}('|’)([0-5]\d|6[0-3])\d\D*)");
  return cell.size() <= kLongestTicks && std::regex_match(cell.begin(), cell.end(), kTicks);
}

bool could_be_list(std::string_view cell) {
  return cell.find_first_not_of("0123456789,") == std::string::npos && cell.find(",0") == std::string::npos;
}

}  // namespace

void NumberMarks::add(std::string_view cell, std::uint64_t line) {
  if (cell.empty()) return;
  if (!proves_files_point_) add_mark(cell, line);
  if (std::ranges::any_of(cell, [](char it) { return it < ',' || it > '9'; })) add_ornaments(cell, line);
}

void NumberMarks::add_mark(std::string_view cell, std::uint64_t line) {
  if (std::ranges::none_of(cell, [](char it) { return it == '.' || it == ','; })) {
    has_unmarked_ = true;
    return;
  }
  if (!plain_amount(cell, '.')) {
    proves_comma_ = proves_comma_ || (plain_amount(cell, ',') && !could_be_list(cell));
    return;
  }
  if (!plain_amount(cell, ',')) {
    proves_point_ = true;
    proves_files_point_ = !could_be_time(cell);
    return;
  }
  if (proves_point_) return;
  has_padded_ = has_padded_ || cell.ends_with('0');
  if (!two_way_) two_way_ = {line, std::string(cell)};
}

void NumberMarks::add_ornaments(std::string_view cell, std::uint64_t line) {
  if (const std::string_view sign = currency_sign(cell); !sign.empty()) {
    if (currency_.empty()) currency_ = sign;
    if (sign != currency_ && !other_currency_) other_currency_ = {line, std::string(cell)};
  }
  if (proves_apostrophe_ || (cell.find('\'') == std::string::npos && cell.find("’") == std::string::npos))
    return;
  proves_apostrophe_ = !could_be_ticks(cell);
  if (!ticks_) ticks_ = {line, std::string(cell)};
}

std::string NumberMarks::objection(bool apostrophe_thousands) const {
  if (other_currency_)
    return fmt::format("{}, and other lines are in {}", other_currency_->describe(), currency_);
  if (!ticks_ || proves_apostrophe_ || apostrophe_thousands) return {};
  return ticks_->describe() +
         ", which may be a price in ticks such as 32nds. Save those as decimals, or give "
         "--apostrophe-thousands";
}

}  // namespace kestrel::drafting
