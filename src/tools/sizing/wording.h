// A forecast, for people and for programs. Each text ends with a newline.
#pragma once

#include "tools/sizing/forecast.h"

namespace kestrel::sizing {

std::string in_two_lines(const Forecast& forecast);
/// With what to change.
std::string in_full(const Forecast& forecast);
std::string as_json(const Forecast& forecast);

}  // namespace kestrel::sizing
