#include "terminal/valuation/rough_rates.h"

#include <map>

namespace kestrel::valuation {

std::optional<double> rough_rate(std::string_view from, std::string_view to) {
  static const std::map<std::string_view, double> per_dollar = {
      {"AED", 3.7},  {"AUD", 1.5},  {"BRL", 5},   {"CAD", 1.3},   {"CHF", 0.9},   {"CLP", 850}, {"CNH", 7},
      {"CNY", 7},    {"COP", 4000}, {"CZK", 23},  {"DKK", 6.7},   {"EGP", 35},    {"EUR", 0.9}, {"GBP", 0.78},
      {"GBX", 78},   {"HKD", 7.8},  {"HUF", 340}, {"IDR", 15000}, {"ILS", 3.6},   {"INR", 82},  {"JPY", 130},
      {"KRW", 1300}, {"KWD", 0.3},  {"MXN", 19},  {"MYR", 4.4},   {"NOK", 10},    {"NZD", 1.6}, {"PEN", 3.7},
      {"PHP", 55},   {"PLN", 4},    {"QAR", 3.6}, {"RON", 4.5},   {"SAR", 3.75},  {"SEK", 10},  {"SGD", 1.35},
      {"THB", 34},   {"TRY", 30},   {"TWD", 31},  {"USD", 1},     {"VND", 24000}, {"ZAR", 17}};
  if (from == to) return 1;
  const auto source = per_dollar.find(from);
  const auto target = per_dollar.find(to);
  if (source == per_dollar.end() || target == per_dollar.end()) return {};
  return target->second / source->second;
}

}  // namespace kestrel::valuation
