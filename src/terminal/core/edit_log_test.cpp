#include "format/report_codec/edit_log.h"

#include <gtest/gtest.h>

namespace kestrel::report_codec {
namespace {

constexpr std::int64_t kNow = 1'800'000'000'000'000'000;

std::vector<Edit> read_all(ByteView log, LogBasis basis, PageNumber page) {
  std::vector<Edit> edits;
  EditLogReader in(log, basis, page);
  for (Edit edit; in.next(edit);) edits.push_back(edit);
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
  const LogBasis basis{kNow, 2};
  for (std::size_t split = 0; split < edits.size(); ++split) {
    Bytes log;
    for (const auto part : {std::span(edits).first(split), std::span(edits).subspan(split)}) {
      append_edits(part, basis, log);
    }
    EXPECT_EQ(read_all(log, basis, 3), edits) << split;
  }
}

}  // namespace
}  // namespace kestrel::report_codec
