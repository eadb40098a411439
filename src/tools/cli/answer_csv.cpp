#include "tools/cli/answer_csv.h"

#include <csv.h>

#include "tools/cli/answer_text.h"

namespace kestrel::cli {
namespace {

void add_cell(std::string& out, std::string_view cell) {
  if (cell.empty()) return;
  const std::size_t start = out.size();
  const std::size_t most = 2 * cell.size() + 2;
  out.resize(start + most);
  out.resize(start + csv_write(&out[start], most, cell.data(), cell.size()));
}

void add_row(std::string& out, const TextRow& row) {
  if (!out.empty()) out += '\n';
  for (const std::string& cell : row) {
    if (&cell != row.data()) out += ',';
    add_cell(out, cell);
  }
}

std::string exactly(const std::optional<valuation::Amount>& amount, unsigned least_places) {
  return amount ? amount->text(least_places) : "";
}

}  // namespace

std::string to_csv(const Answer& answer, bool with_header) {
  std::string out;
  TextRow header = header_of(answer);
  header.emplace_back("present");
  if (with_header) add_row(out, header);
  const std::size_t first = first_value(answer);
  for (const Record& record : answer.records) {
    if (!out.empty()) out += '\n';
    add_cell(out, record.key);
    for (std::size_t column = first; column < answer.fields.size(); ++column) {
      out += ',';
      if (record.present) add_cell(out, to_text(record.cells[column]));
    }
    out += record.present ? R"(,"1")" : R"(,"0")";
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
