// Files of several slices, which are read on many threads.
#include "lab/workload/large_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>

#include "base/os/scratch_folder.h"
#include "lab/workload/csv_rows.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::workload {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::size_t kSlicedRows = 3 * LargeFile::kSliceBytes / 1000;

TEST(LargeCsv, IsNeverCutInsideAQuotedCellAndNumbersItsRowsThroughout) {
  const os::ScratchFolder folder;
  const std::string cell = std::string(500, '\n') + '"' + std::string(500, '\n');
  std::ofstream file(folder.path() / "rows.csv");
  file << "\xEF\xBB\xBF\r\nnumber,text\r\n";
  for (std::size_t row = 1; row <= kSlicedRows; ++row)
    file << row << ",\"" << cell.substr(0, 501) << cell.substr(500) << "\"\r\n";
  file.close();
  const auto header = [](CsvRow names) { EXPECT_THAT(names, testing::ElementsAre("number", "text")); };
  std::atomic<std::size_t> sum = 0;
  read_csv(folder.path() / "rows.csv", header,
           [&](CsvRow row) { sum += row[1] == cell ? std::stoul(row[0]) : 0; });
  EXPECT_EQ(sum, kSlicedRows * (kSlicedRows + 1) / 2);

  const auto refuse_one = [](CsvRow row) {
    if (row[0] == "5000") throw InputError("bad");
  };
  EXPECT_THAT([&] { read_csv(folder.path() / "rows.csv", header, refuse_one); },
              ThrowsMessage<InputError>(HasSubstr("row 5001: bad")));
}

TEST(IndexedUpdates, SkipBlankLinesAndNameABadOne) {
  const os::ScratchFolder folder;
  std::ofstream file(folder.path() / "updates.jsonl");
  for (std::size_t line = 0; line < kSlicedRows; ++line)
    file << fmt::format("\r\n\n{{\"at_ms\": {}, \"delete\": [\"{:1000}\"]}}", line, line);
  file.flush();
  const auto updates = index_updates(folder.path());
  ASSERT_EQ(updates->lines().size(), kSlicedRows);
  UpdateBuffer buffer;
  for (std::size_t line = kSlicedRows; line-- > 0;) {
    ASSERT_EQ(updates->lines()[line].at, std::chrono::milliseconds(line));
    ASSERT_EQ(updates->read(line, buffer).deletions.at(0), fmt::format("{:1000}", line));
  }
  file << "\n{\"set\": 1}" << std::flush;
  EXPECT_THAT([&] { index_updates(folder.path()); },
              ThrowsMessage<InputError>(HasSubstr(fmt::format("line {}:", 2 * kSlicedRows + 2))));
}

}  // namespace
}  // namespace kestrel::lab::workload
