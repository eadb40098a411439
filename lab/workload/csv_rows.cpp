#include "lab/workload/csv_rows.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <utility>

#include "base/record/basics.h"

namespace kestrel::lab::workload {
namespace {

/// Collects cells from libcsv's callbacks. An exception is carried around its C frames.
struct RowBuilder {
  const std::function<void(CsvRow)>* reader = nullptr;
  std::vector<std::string> cells;
  std::size_t filled = 0;
  std::size_t rows = 0;
  std::string error;

  static void end_cell(void* text, std::size_t length, void* context) {
    auto& self = *static_cast<RowBuilder*>(context);
    if (self.filled == self.cells.size()) self.cells.emplace_back();
    self.cells[self.filled++] = std::string_view(static_cast<const char*>(text), length);
  }

  static void end_row(int /*terminator*/, void* context) {
    auto& self = *static_cast<RowBuilder*>(context);
    if (!self.error.empty()) return;
    ++self.rows;
    try {
      (*self.reader)(CsvRow(self.cells).first(std::exchange(self.filled, 0)));
    } catch (const std::exception& failure) {
      self.error = failure.what();
    }
  }
};

}  // namespace

void read_csv(const std::filesystem::path& file, const std::function<void(CsvRow)>& reader) {
  std::ifstream stream(file, std::ios::binary);
  if (!stream) throw InputError(fmt::format("cannot open {}", file.string()));
  csv_parser parser{};
  csv_init(&parser, 0);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> release(&parser, csv_free);
  csv_set_space_func(&parser, [](unsigned char) { return 0; });
  RowBuilder builder{.reader = &reader};
  std::string buffer(std::size_t{1} << 20U, '\0');
  for (bool first = true; stream && builder.error.empty(); first = false) {
    stream.read(buffer.data(), std::ssize(buffer));
    std::string_view text(buffer.data(), stream.gcount());
    if (first && text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
    csv_parse(&parser, text.data(), text.size(), RowBuilder::end_cell, RowBuilder::end_row, &builder);
  }
  csv_fini(&parser, RowBuilder::end_cell, RowBuilder::end_row, &builder);
  if (builder.error.empty()) return;
  throw InputError(fmt::format("{}, row {}: {}", file.string(), builder.rows, builder.error));
}

std::vector<std::string> popular_keys(const std::filesystem::path& workload, std::size_t most) {
  const auto file = workload / "popularity.csv";
  if (!exists(file)) return {};
  std::vector<std::pair<double, std::string>> weighted;
  read_csv(file, [&weighted, header = true](CsvRow row) mutable {
    if (!std::exchange(header, false) && row.size() >= 2) weighted.emplace_back(-std::stod(row[1]), row[0]);
  });
  most = std::min(most, weighted.size());
  std::ranges::partial_sort(weighted, weighted.begin() + static_cast<std::ptrdiff_t>(most));
  std::vector<std::string> keys;
  for (auto& entry : std::span(weighted).first(most)) keys.push_back(std::move(entry.second));
  return keys;
}

}  // namespace kestrel::lab::workload
