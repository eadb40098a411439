#include "lab/workload/csv_rows.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>
#include <utility>

#include "base/record/basics.h"
#include "lab/parallel.h"
#include "lab/workload/large_file.h"

namespace kestrel::lab::workload {
namespace {

/// Collects cells from libcsv's callbacks. An exception is carried around its C frames.
struct RowBuilder {
  const CsvReader* reader = nullptr;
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

/// Where the header ends, where the first row ends in each slice that has such an end, and the file's end. A
/// line break ends a row if an even number of quotes come before it.
std::vector<std::uint64_t> csv_part_ends(const LargeFile& file) {
  struct Slice {
    std::array<std::uint64_t, 2> first_break{};  ///< After an even and an odd number of its own quotes.
    std::size_t quotes = 0;
  };
  std::vector<Slice> slices(file.slices());
  file.for_each_slice([&](std::size_t number, std::uint64_t offset, std::string_view text) {
    Slice& slice = slices[number];
    for (std::size_t from = 0; from <= text.size(); ++slice.quotes) {
      const std::size_t quote = std::min(text.find('"', from), text.size());
      const std::size_t end = text.substr(0, quote).find('\n', from);
      std::uint64_t& first = slice.first_break.at(slice.quotes % 2);
      if (first == 0 && end != std::string_view::npos) first = offset + end + 1;
      if (quote == text.size()) break;
      from = quote + 1;
    }
  });
  std::vector<std::uint64_t> ends;
  for (std::size_t quotes = 0; const Slice& slice : slices) {
    if (const std::uint64_t end = slice.first_break.at(quotes % 2); end != 0) ends.push_back(end);
    quotes += slice.quotes;
  }
  ends.push_back(file.size());
  return ends;
}

void parse_csv_part(std::string_view text, RowBuilder& builder) {
  csv_parser parser{};
  csv_init(&parser, 0);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> release(&parser, csv_free);
  csv_set_space_func(&parser, [](unsigned char) { return 0; });
  csv_parse(&parser, text.data(), text.size(), RowBuilder::end_cell, RowBuilder::end_row, &builder);
  csv_fini(&parser, RowBuilder::end_cell, RowBuilder::end_row, &builder);
}

}  // namespace

void read_csv(const std::filesystem::path& path, const CsvReader& header, const CsvReader& rows) {
  const LargeFile file(path);
  const std::vector<std::uint64_t> ends = csv_part_ends(file);
  bool has_header = false;
  const CsvReader header_first = [&](CsvRow row) { (std::exchange(has_header, true) ? rows : header)(row); };
  std::vector<RowBuilder> builders(ends.size());
  const auto read_part = [&](std::size_t part, const CsvReader& reader) {
    std::string text;
    file.read(part == 0 ? 0 : ends[part - 1], ends[part], text);
    if (part == 0 && text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
    builders[part].reader = &reader;
    parse_csv_part(text, builders[part]);
  };
  std::size_t first = 0;
  for (; first < ends.size() && !has_header; ++first) read_part(first, header_first);
  if (builders[first - 1].error.empty())
    for_each_number(ends.size() - first, [&](std::size_t part) { read_part(first + part, rows); });
  for (std::size_t row = 0; const RowBuilder& builder : builders) {
    row += builder.rows;
    if (!builder.error.empty())
      throw InputError(fmt::format("{}, row {}: {}", path.string(), row, builder.error));
  }
}

std::vector<std::string> popular_keys(const std::filesystem::path& workload, std::size_t most) {
  const auto file = workload / "popularity.csv";
  if (!exists(file)) return {};
  std::vector<std::pair<double, std::string>> weighted;
  std::mutex mutex;
  const auto add_row = [&](CsvRow row) {
    const std::scoped_lock lock(mutex);
    if (row.size() >= 2) weighted.emplace_back(-std::stod(row[1]), row[0]);
  };
  read_csv(
      file, [](CsvRow /*header*/) {}, add_row);
  most = std::min(most, weighted.size());
  std::ranges::partial_sort(weighted, weighted.begin() + static_cast<std::ptrdiff_t>(most));
  std::vector<std::string> keys;
  for (auto& entry : std::span(weighted).first(most)) keys.push_back(std::move(entry.second));
  return keys;
}

}  // namespace kestrel::lab::workload
