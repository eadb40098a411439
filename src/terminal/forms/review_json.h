// How a holdings file was read, as members of a valuation's JSON.
#pragma once

#include <nlohmann/json.hpp>

#include "terminal/valuation/valuation.h"

namespace kestrel::forms {

void add_reading(nlohmann::ordered_json& json, const valuation::Valuation& valuation, bool with_review);

}  // namespace kestrel::forms
