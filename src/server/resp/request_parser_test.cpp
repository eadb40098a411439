#include "server/resp/request_parser.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace kestrel::resp {
namespace {

std::vector<std::string> commands_in(std::string_view text, std::size_t piece) {
  RequestParser parser;
  std::vector<std::string> commands;
  for (std::size_t at = 0; at < text.size(); at += piece) {
    parser.append(text.substr(at, piece));
    for (Words words = parser.next(); !words.empty(); words = parser.next()) {
      commands.push_back(fmt::format("{}", fmt::join(words, "|")));
    }
  }
  return commands;
}

TEST(RequestParser, GivesTheSameCommandsInPiecesOfEverySize) {
  const std::string text =
      "*3\r\n$4\r\nECHO\r\n$4\r\na\r\nb\r\n$0\r\n\r\n*0\r\n\r\n  PING \r\n"
      R"(a "b \x41\n\"" 'c\'\n' "")"
      "\n*1\r\n$1";
  for (std::size_t piece = 1; piece <= text.size(); ++piece) {
    EXPECT_THAT(commands_in(text, piece), testing::ElementsAre("ECHO|a\r\nb|", "PING", "a|b A\n\"|c'\\n|"));
  }
}

TEST(RequestParser, RefusesWhatBreaksTheProtocolBeforeItsBodyArrives) {
  for (const std::string& bad : std::vector<std::string>{
           "*-1\r\n", "*\r\n", "*1\n$1", "*1\r\n+a\r\n", "*1\r\n$-1\r\n", "*1\r\n$1\r\nabc", "*100001\r\n",
           "*1\r\n$4194304\r\n", "*99999999999999999999", "a \"b\n", "a 'b'c\n", "POST / HTTP/1.1\r\n",
           std::string(kMaxInlineBytes + 1, 'a')}) {
    EXPECT_THROW(commands_in(bad, 1), FormatError) << bad;
    EXPECT_THROW(commands_in(bad, bad.size()), FormatError) << bad;
  }
}

}  // namespace
}  // namespace kestrel::resp
