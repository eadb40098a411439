#include "terminal/forms/remarks.h"

#include <fmt/format.h>

namespace kestrel::forms {

std::vector<std::string> remarks_on(const valuation::Valuation& valuation) {
  using valuation::Position;
  constexpr std::size_t kMostToldOfAKind = 3;
  std::vector<std::string> remarks;
  for (const valuation::Conversion& conversion : valuation.conversions) {
    if (conversion.rate) continue;
    remarks.push_back(fmt::format("no rate from {} to {}",
                                  conversion.from.empty() ? "an unnamed currency" : conversion.from,
                                  conversion.to));
  }
  const auto tell = [&](std::string_view kind, const auto& detail_of) {
    std::size_t count = 0;
    for (const Position& position : valuation.positions) {
      const std::string_view detail = detail_of(position);
      if (!detail.empty() && ++count <= kMostToldOfAKind)
        remarks.push_back(fmt::format("{}: {} ({})", kind, position.holding->symbol, detail));
    }
    if (count > kMostToldOfAKind)
      remarks.push_back(fmt::format("{}: {} more", kind, count - kMostToldOfAKind));
  };
  const auto only_if = [](bool holds, const std::string& text) { return holds ? text : std::string_view(); };
  tell("not valued", [&](const Position& line) { return only_if(!line.value, line.problem); });
  tell("dropped", [&](const Position& line) { return only_if(line.value.has_value(), line.dropped_on); });
  tell("unusual status",
       [&](const Position& line) { return only_if(line.value && line.unusual, line.status); });
  tell("no gain",
       [&](const Position& line) { return only_if(line.value.has_value(), line.holding->cost_doubt); });
  return remarks;
}

}  // namespace kestrel::forms
