#include "tools/importer/row_walk.h"

#include "base/record/basics.h"
#include "tools/importer/problem_list.h"

namespace kestrel::importer {
namespace {

/// Past this many more than are allowed, the rest of the file would only delay the refusal.
constexpr std::size_t kEnoughToRefuse = 1000;

}  // namespace

std::size_t walk_rows(TableFile& table, std::size_t max_bad_rows, std::vector<std::string>& notes,
                      const std::function<void(const csv::TableRow&)>& take) {
  ProblemList bad;
  std::size_t bad_in_a_run = 0;
  bool any_good = false;
  while (const csv::TableRow* row = table.next()) {
    try {
      table.check_row(*row);
      take(*row);
      bad_in_a_run = 0;
      any_good = true;
    } catch (const InputError& error) {
      bad.add(row->line, error.what());
      ++bad_in_a_run;
    }
    if (bad.count() > max_bad_rows && bad.count() - max_bad_rows >= kEnoughToRefuse) {
      throw InputError(fmt::format("{} bad rows by line {}:{}", bad.count(), row->line, bad.lines()));
    }
  }
  if (bad.count() > max_bad_rows) {
    const std::string advice = bad_in_a_run == bad.count() && any_good
                                   ? fmt::format("If they are a footer, give --footer-rows {}", bad_in_a_run)
                                   : "Mend them, or leave them out with --max-bad-rows";
    throw InputError(fmt::format("bad rows ({}):{}\n{}", bad.count(), bad.lines(), advice));
  }
  table.check_end();
  notes.insert(notes.begin(), table.notes().begin(), table.notes().end());
  if (bad.count() > 0) notes.push_back(fmt::format("Left out bad rows ({}):{}", bad.count(), bad.lines()));
  return bad.count();
}

}  // namespace kestrel::importer
