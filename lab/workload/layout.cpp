#include "lab/workload/layout.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <optional>

#include "lab/workload/json_file.h"

namespace kestrel::lab::workload {
namespace {

std::optional<std::int64_t> whole_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

/// The number times 10^scale, if that is whole and fits.
std::optional<std::int64_t> scaled_number(std::string_view text, std::int64_t scale) {
  constexpr std::int64_t kLargestShift = 1000;
  if (const auto mark = text.find_first_of("eE"); mark != std::string_view::npos) {
    const auto exponent = whole_number(text.substr(mark + 1));
    if (!exponent || *exponent > kLargestShift || *exponent < -kLargestShift) return std::nullopt;
    scale += *exponent;
    text = text.substr(0, mark);
  }
  const auto point = text.find('.');
  if (point == std::string_view::npos && scale == 0) return whole_number(text);
  std::string digits(text);
  if (point != std::string_view::npos) {
    digits.erase(point, 1);
    scale -= std::ssize(digits) - static_cast<std::int64_t>(point);
  }
  for (; scale < 0 && digits.ends_with('0'); ++scale) digits.pop_back();
  if (digits.empty() || digits == "-") return 0;
  if (scale < 0) return std::nullopt;
  return whole_number(digits.append(scale, '0'));
}

}  // namespace

Layout::Layout(const std::filesystem::path& workload) {
  read_json(workload / "schema.json", [this](Json schema) {
    for (const Json field : schema["fields"].get_array()) {
      const std::string_view type = field["type"];
      const Kind kind = type == "text" ? Kind::kText : type == "bytes" ? Kind::kBytes : Kind::kNumber;
      const auto scale = static_cast<unsigned>(type == "decimal" ? number_or(field, "scale", 0) : 0);
      index_.emplace(std::string_view(field["name"]), fields_.size());
      fields_.push_back({std::string(field["name"]), kind, scale});
    }
    key_field_ = index_of(schema["key"]);
    fields_[key_field_].kind = Kind::kText;
    const auto groups = list_at(schema, "groups");
    if (groups.empty()) return;
    fields_[key_field_].in_first_group = true;
    for (const Json name : groups.front().get_array()) fields_[index_of(name)].in_first_group = true;
  });
}

std::size_t Layout::index_of(std::string_view name) const {
  const auto found = index_.find(name);
  if (found == index_.end()) throw InputError(fmt::format("schema.json has no field '{}'", name));
  return found->second;
}

std::int64_t Layout::digits(std::size_t field, std::string_view spelling) const {
  if (const auto number = scaled_number(spelling, scale_of(field))) return *number;
  throw InputError(fmt::format("'{}' is not a number that fits '{}'", spelling, name_of(field)));
}

Digest Layout::digest(std::size_t field, std::string_view spelling) const {
  if (spelling.empty()) return kNoValue;
  const Field& described = fields_[field];
  if (described.kind == Kind::kText) return digest_text(spelling);
  if (described.kind == Kind::kNumber) return digest_number(digits(field, spelling), described.scale);
  std::string bytes;
  bytes.reserve(spelling.size() / 2);
  try {
    boost::algorithm::unhex(spelling, std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    throw InputError(fmt::format("a value of '{}' is not hexadecimal", described.name));
  }
  return digest_text(bytes);
}

}  // namespace kestrel::lab::workload
