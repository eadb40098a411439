#include "terminal/cache/edit_log.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

constexpr std::int64_t kNow = 1'800'000'000'000'000'000;

std::vector<Edit> read_all(const EditLog& log, PageNumber page) {
  std::vector<Edit> edits;
  log.each_edit([&](const Edit& edit) { edits.emplace_back(edit).id = record_id(page, edit.id); });
  return edits;
}

TEST(EditLog, GivesBackEveryKindOfEditAcrossWriters) {
  const RecordId id = record_id(3, 255);
  const std::vector<Edit> edits{{id, 2, true, std::int64_t{-5}},
                                {id, 3, true, std::int64_t{1}},
                                {id, 40, false, kNow + 17},
                                {id, 41, false, kNow + 20},
                                {id, 42, false, INT64_MIN},
                                {id, kEveryField},
                                {id, 2, false, std::string()},
                                {id, 255},
                                {record_id(3, 0), 9, false, std::string("text")}};
  for (std::size_t split = 0; split < edits.size(); ++split) {
    EditLog log;
    for (const auto part : {std::span(edits).first(split), std::span(edits).subspan(split)}) {
      log.append(part);
    }
    EXPECT_EQ(read_all(log, 3), edits) << split;
  }
}

}  // namespace
}  // namespace kestrel::core
