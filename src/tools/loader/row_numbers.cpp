#include "tools/loader/row_numbers.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kRequestsInFlight = 256;

bool numbers_rows(const Field& field) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"#", "no", "nr", "sn", "sno", "srno", "slno", "serialno", "lfdnr",
                                       "row", "rowno", "rownum", "rownumber", "lineno", "linenumber"});
  std::string name = csv::folded_name(field.name);
  std::erase_if(name, [](char letter) { return letter == ' ' || letter == '.' || letter == '/'; });
  return field.type == FieldType::kInt && std::ranges::count(kNames, name) > 0;
}

/// The numbers of some rows, which should start at 0 or 1.
class Numbering {
 public:
  void add_row(const Value& value) {
    ++rows_;
    if (const auto* number = std::get_if<std::int64_t>(&value)) {
      last_ = std::max(last_, *number);
      has_zero_ = has_zero_ || *number == 0;
    }
  }

  [[nodiscard]] std::uint64_t rows_numbered() const {
    return static_cast<std::uint64_t>(last_) + (has_zero_ ? 1 : 0);
  }
  [[nodiscard]] std::uint64_t gaps() const { return rows_numbered() - std::min(rows_numbered(), rows_); }

 private:
  std::uint64_t rows_ = 0;
  std::int64_t last_ = 0;
  bool has_zero_ = false;
};

Numbering numbering_in_feed(FeedLink& link, const Field& field, const importer::RecordSet& records,
                            const std::vector<std::string>& dropped) {
  Numbering numbering;
  std::size_t asked = 0;
  const auto next = [&]() -> std::optional<std::string> {
    if (asked == records.size() + dropped.size()) return std::nullopt;
    const std::size_t index = asked++;
    if (index < records.size()) return request_of({"HGET", records.key(index), field.name});
    return request_of({"HGET", dropped[index - records.size()], field.name});
  };
  const auto read = [&](ReplyReader& replies) {
    const Reply reply = replies.next();
    if (const auto text = reply.text()) numbering.add_row(parse_value(field, *text));
  };
  link.run({kRequestsInFlight, next, read});
  return numbering;
}

}  // namespace

std::optional<std::string> doubt_of_row_numbers(FeedLink& link, const Schema& schema,
                                                const importer::ImportedFile& file,
                                                const std::vector<std::string>& dropped) {
  const std::size_t rows = file.records.size() + file.repeated_rows;
  for (const FieldIndex field : file.fields) {
    if (!numbers_rows(schema.fields[field])) continue;
    Numbering today;
    for (std::size_t index = 0; index < file.records.size(); ++index)
      today.add_row(file.records.row(index)[field]);
    const std::uint64_t numbered = today.rows_numbered();
    // More gaps than dropped keys are those of numbers that stay with their records.
    const bool could_fill_gaps = numbered > rows && numbered - rows <= dropped.size();
    if (could_fill_gaps &&
        today.gaps() > numbering_in_feed(link, schema.fields[field], file.records, dropped).gaps()) {
      return fmt::format("the column {} numbers {} rows, and the file has {}",
                         in_quotes(schema.fields[field].name), numbered, rows);
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::loader
