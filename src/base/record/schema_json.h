// For code that must know which members a schema.json states.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace kestrel {
inline namespace record {

/// Checks only that it is a JSON object of bounded depth. Throws InputError.
nlohmann::ordered_json parse_schema_object(std::string_view text);

}  // namespace record
}  // namespace kestrel
