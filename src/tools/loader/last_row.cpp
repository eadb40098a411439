#include "tools/loader/last_row.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"

namespace kestrel::loader {
namespace {

std::ptrdiff_t whole_figures(std::string_view number) {
  return std::ranges::count_if(number.substr(0, number.find('.')),
                               [](char it) { return it >= '0' && it <= '9'; });
}

}  // namespace

std::optional<std::string> doubt_of_last_row(FeedLink& link, const Schema& schema,
                                             const importer::ImportedFile& file) {
  const importer::RecordSet& records = file.records;
  if (file.is_trusted || file.is_last_row_whole || records.size() == 0 ||
      !file.passed_over.surroundings().ends_open())
    return std::nullopt;
  std::size_t last = 0;
  for (std::size_t index = 1; index < records.size(); ++index) {
    if (records.line(index) > records.line(last)) last = index;
  }
  const Row row = records.row(last);
  // A cut shortens only the last cell that it leaves.
  const auto filled = std::find_if(file.fields.rbegin(), file.fields.rend(),
                                   [&](FieldIndex field) { return has_value(row[field]); });
  if (filled == file.fields.rend() || !std::holds_alternative<std::int64_t>(row[*filled]))
    return std::nullopt;
  const Field& field = schema.fields[*filled];
  const std::string read = format_value(field, row[*filled]);
  std::string live;
  link.ask({"HGET", records.key(last), field.name},
           [&](ReplyReader& replies) { live = replies.next().text().value_or(""); });
  if (whole_figures(read) >= whole_figures(live)) return std::nullopt;
  return fmt::format(
      "nothing was changed: line {} has no line break, as its source's files have, and its {} is {} where "
      "the feed has {}, "
      "so the file may be cut short. If it is whole, give --trust-file",
      records.line(last), in_quotes(field.name), read, live);
}

}  // namespace kestrel::loader
