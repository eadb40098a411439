#include "lab/measure/grid/table.h"

#include <fmt/format.h>

#include <array>

namespace kestrel::lab::grid {
namespace {

struct Column {
  const char* upper;
  const char* lower;
  const char* pointer;  ///< Into a cell's result.
  double factor = 1;
};

constexpr std::array kColumns = {Column{"", "floor", "/floor_s"},
                                 Column{"records", "p50", "/other_wait_s/new_declared_records/p50"},
                                 Column{"", "p99", "/other_wait_s/new_declared_records/p99"},
                                 Column{"prices", "p99", "/wait_s/new_prices/p99"},
                                 Column{"watches", "p99", "/wait_s/watched/p99"},
                                 Column{"follows", "p99", "/other_wait_s/new_dependent/p99"},
                                 Column{"2 steps", "p99", "/wait_s/pinned/p99"},
                                 Column{"listen", "p90", "/listening_wait_s/new_records/p90"},
                                 Column{"", "p95", "/listening_wait_s/new_records/p95"},
                                 Column{"", "p99", "/listening_wait_s/new_records/p99"},
                                 Column{"start", "prices", "/wait_s/power_on_prices/p99"},
                                 Column{"", "records", "/wait_s/power_on_records/p99"},
                                 Column{"", "hot", "/other_wait_s/power_on_watchlist/p99"},
                                 Column{"aborts", "%", "/aborted_share", 100},
                                 Column{"age", "p99", "/answer_age_s/p99"},
                                 Column{"", "cycle", "/announced_cycle_s"},
                                 Column{"receive", "% cpu", "/terminals/receiving_cpu_share", 100},
                                 Column{"", "checked", "/answers_checked"},
                                 Column{"", "wrong", "/violations"}};

std::string spell(const check::Result& cell, const Column& column) {
  const check::Result::json_pointer pointer(column.pointer);
  const check::Result& parent = cell.at(pointer.parent_pointer());
  if (parent.contains("p99") && parent["count"] == 0) return "-";
  const check::Result& value = cell.at(pointer);
  if (value.is_number_integer()) return value.dump();
  const double number = value.get<double>() * column.factor;
  if (number >= check::Histogram::kEndless) return "never";
  return fmt::format("{:.{}f}", number, number < 1 ? 3 : 1);
}

std::string line(std::string_view name, const auto& text_of) {
  std::string text = fmt::format("{:30}", name);
  for (const Column& column : kColumns) text += fmt::format("{:>8}", text_of(column));
  return text + '\n';
}

}  // namespace

std::string table_head() {
  return line("", std::mem_fn(&Column::upper)) + line("Waits in seconds", std::mem_fn(&Column::lower));
}

std::string table_line(const check::Result& cell) {
  return line(cell["cell"].get<std::string>(), [&](const Column& column) { return spell(cell, column); });
}

}  // namespace kestrel::lab::grid
