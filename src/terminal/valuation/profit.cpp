#include "terminal/valuation/profit.h"

namespace kestrel::valuation {

Profit& Profit::operator+=(const Profit& other) {
  for (const ProfitPart& part : kProfitParts) {
    std::optional<Amount>& sum = this->*part.amount;
    if (const std::optional<Amount>& more = other.*part.amount; sum && more) {
      *sum += *more;
    } else {
      sum.reset();
    }
  }
  return *this;
}

Profit& Profit::operator*=(const Amount& rate) {
  for (const ProfitPart& part : kProfitParts) {
    if (std::optional<Amount>& amount = this->*part.amount) *amount *= rate;
  }
  return *this;
}

}  // namespace kestrel::valuation
