#include "tools/loader/batch_numbers.h"

#include <fmt/format.h>

#include <random>

#include "base/record/assert.h"

namespace kestrel::loader {

std::string unique_tag() {
  std::random_device source;
  return fmt::format("{:016x}", std::uniform_int_distribution<std::uint64_t>()(source));
}

void BatchNumbers::open(FeedLink& link) {
  if (!run_.empty()) return;
  link.ask({"KESTREL.OPEN"}, [&](ReplyReader& replies) { run_ = replies.next().text().value_or(""); });
  if (run_.empty()) throw FormatError("the server gave no id for a run");
}

std::string BatchNumbers::next_batch(std::string_view commands) {
  KESTREL_ASSERT(!run_.empty());
  std::string request = request_of({"MULTI"});
  request += request_of({"KESTREL.BATCH", run_, std::to_string(++sequence_)});
  request += commands;
  request += request_of({"EXEC"});
  return request;
}

void BatchNumbers::commit(FeedLink& link, std::string_view command) {
  open(link);
  link.send(next_batch(command), [](ReplyReader& replies) { read_batch_replies(replies, 1); });
}

void BatchNumbers::spend_next(FeedLink& link) {
  try {
    link.send(next_batch(""), [](ReplyReader& replies) { read_batch_replies(replies, 0); });
  } catch (const Conflict&) {  // NOLINT(bugprone-empty-catch): the other try has spent the number.
  } catch (const NoRun&) {     // NOLINT(bugprone-empty-catch): no try of any number can commit.
  }
}

void read_batch_replies(ReplyReader& replies, std::size_t commands) {
  constexpr std::size_t kFramingCommands = 3;
  for (std::size_t left = commands + kFramingCommands; left > 0; --left) replies.next();
}

}  // namespace kestrel::loader
