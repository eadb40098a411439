// A publisher's bytes, through the whole RESP server into a store. Cutting them elsewhere must change
// nothing.
#include "server/resp/test_support.h"
#include "tests/fuzz/fuzz_target.h"

namespace kestrel::fuzz {
namespace {

std::vector<Row> records_after(std::string_view input, std::size_t bytes_at_once) {
  resp::ManualFeed feed;
  resp::ListenerState shared{.feed = feed};
  resp::Session session(shared, [] {});
  for (std::size_t sent = 0; sent < input.size(); sent += bytes_at_once) {
    resp::converse(feed, session, input.substr(sent, bytes_at_once));
  }
  std::vector<Row> rows;
  for (RecordId id = 0; id < record_id(feed.store[kRestChannel].page_count(), 0); ++id) {
    if (Row row = feed.store[kRestChannel].row(id); !row.empty()) rows.push_back(std::move(row));
  }
  std::ranges::sort(rows);
  return rows;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (const std::string_view text :
       {"*6\r\n$4\r\nHSET\r\n$1\r\na\r\n$3\r\nbid\r\n$6\r\n1.5e+1\r\n$4\r\nblob\r\n$2\r\n0a\r\n*2\r\n$"
        "7\r\nHGETALL\r\n$1\r\na\r\n",
        "HELLO 3\r\nKESTREL.OPEN\r\nMULTI\r\nKESTREL.BATCH desk 1\r\nHMSET b name \"x\\x41\" bid ''\r\nHDEL "
        "b bid\r\nDEL a "
        "b\r\nEXEC\r\n",
        "HSET c bid -2\nSCAN 0 MATCH [a-c]* COUNT 5\nHMGET c bid name\nEXISTS c\nHGET c symbol\nDBSIZE\n",
        "AUTH u p\nCLIENT SETNAME x\nCOMMAND DOCS\nINFO\nSELECT 0\nECHO a\nPING\nMULTI\nDISCARD\nQUIT\n"}) {
    inputs.emplace_back(text.begin(), text.end());
  }
  return inputs;
}

void try_input(ByteView input) {
  insist(records_after(as_text(input), input.size()) == records_after(as_text(input), 7),
         "the records depend on how the bytes were cut");
}

}  // namespace kestrel::fuzz
