// JSON and JSON Lines files, with errors that name the place.
#pragma once

#include <simdjson.h>

#include <filesystem>
#include <fstream>
#include <functional>

#include "base/record/basics.h"

namespace kestrel::lab::workload {

using Json = simdjson::dom::element;
using JsonReader = std::function<void(Json)>;

/// Throws InputError, for whatever `reader` throws too.
void read_json(const std::filesystem::path& file, const JsonReader& reader);

class JsonLines {
 public:
  explicit JsonLines(std::filesystem::path file);

  /// Gives false at the end. What `reader` saw is good until the next call. Throws as read_json does.
  bool next(const JsonReader& reader);

 private:
  std::filesystem::path file_;
  std::ifstream stream_;
  std::string line_;
  std::size_t line_number_ = 0;
  simdjson::dom::parser parser_;
};

/// Nothing if the member is missing or null.
std::optional<Json> member(Json object, std::string_view name);
double number_or(Json object, std::string_view name, double fallback);
Duration milliseconds_at(Json object, std::string_view name);
std::vector<Json> list_at(Json object, std::string_view name);

}  // namespace kestrel::lab::workload
