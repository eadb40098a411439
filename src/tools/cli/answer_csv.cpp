#include "tools/cli/answer_csv.h"

#include <csv.h>

#include "tools/cli/answer_text.h"

namespace kestrel::cli {
namespace {

void add_row(std::string& out, const TextRow& row) {
  if (!out.empty()) out += '\n';
  for (const std::string& cell : row) {
    if (&cell != row.data()) out += ',';
    if (cell.empty()) continue;
    const std::size_t start = out.size();
    out.resize(start + csv_write(nullptr, 0, cell.data(), cell.size()));
    csv_write(&out[start], out.size() - start, cell.data(), cell.size());
  }
}

std::string exactly(const std::optional<valuation::Amount>& amount, unsigned least_places) {
  return amount ? amount->text(least_places) : "";
}

}  // namespace

std::string to_csv(const Answer& answer) {
  std::vector<TextRow> rows = rows_of(answer);
  const std::size_t width = rows.front().size();
  std::string out;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    rows[row].resize(width);
    const bool present = row > 0 && answer.records[row - 1].present;
    rows[row].push_back(row == 0 ? "present" : std::to_string(static_cast<int>(present)));
    add_row(out, rows[row]);
  }
  return out;
}

std::string to_csv(const valuation::Valuation& valuation) {
  std::string out;
  add_row(out, {"line", "symbol", "key", "name", "matched_name", "quantity", "price", "multiplier",
                "currency", "value", "problem"});
  for (const valuation::Position& position : valuation.positions) {
    const valuation::Holding& holding = *position.holding;
    add_row(out, {std::to_string(holding.line), holding.symbol,
                  holding.kind == valuation::Holding::Kind::kInstrument ? holding.key : "", holding.name,
                  position.matched_name, holding.has_quantity ? holding.quantity.text() : "",
                  exactly(position.price, 2), exactly(position.multiplier, 0), position.currency,
                  exactly(position.value, 2), position.problem});
  }
  return out;
}

}  // namespace kestrel::cli
