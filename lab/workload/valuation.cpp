#include "lab/workload/valuation.h"

#include "lab/workload/json_file.h"

namespace kestrel::lab::workload {

std::vector<std::size_t> ValuationRules::numbers() const {
  std::vector<std::size_t> fields = prices;
  if (multiplier) fields.push_back(*multiplier);
  return fields;
}

std::optional<ValuationRules> read_valuation_rules(const std::filesystem::path& workload,
                                                   const Layout& layout) {
  if (!exists(valuation_file(workload))) return std::nullopt;
  ValuationRules rules;
  read_json(valuation_file(workload), [&](Json json) {
    for (const Json name : json["price"].get_array()) rules.prices.push_back(layout.index_of(name));
    if (const auto name = member(json, "multiplier")) rules.multiplier = layout.index_of(*name);
    if (const auto name = member(json, "currency")) rules.currency = layout.index_of(*name);
    if (const auto name = member(json, "name")) rules.name = layout.index_of(*name);
    if (const auto code = member(json, "default_currency")) rules.default_currency = std::string_view(*code);
  });
  return rules;
}

}  // namespace kestrel::lab::workload
