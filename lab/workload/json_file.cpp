#include "lab/workload/json_file.h"

#include <fmt/format.h>

#include <cmath>

namespace kestrel::lab::workload {

void read_json(const std::filesystem::path& file, const JsonReader& reader) {
  try {
    simdjson::dom::parser parser;
    reader(parser.load(file));
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

JsonLines::JsonLines(std::filesystem::path file) : file_(std::move(file)), stream_(file_) {
  if (!stream_) throw InputError(fmt::format("cannot open {}", file_.string()));
}

bool JsonLines::next(const JsonReader& reader) {
  do {
    if (!std::getline(stream_, line_)) return false;
    ++line_number_;
  } while (line_.find_first_not_of(" \t\r") == std::string::npos);
  try {
    line_.reserve(line_.size() + simdjson::SIMDJSON_PADDING);
    reader(parser_.parse(line_));
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}, line {}: {}", file_.string(), line_number_, error.what()));
  }
  return true;
}

std::optional<Json> member(Json object, std::string_view name) {
  Json found;
  if (object[name].get(found) != simdjson::SUCCESS || found.is_null()) return std::nullopt;
  return found;
}

double number_or(Json object, std::string_view name, double fallback) {
  const auto found = member(object, name);
  return found ? static_cast<double>(*found) : fallback;
}

Duration milliseconds_at(Json object, std::string_view name) {
  return Duration(std::llround(number_or(object, name, 0) * 1e6));
}

std::vector<Json> list_at(Json object, std::string_view name) {
  std::vector<Json> items;
  if (const auto found = member(object, name)) {
    for (const Json item : found->get_array()) items.push_back(item);
  }
  return items;
}

}  // namespace kestrel::lab::workload
