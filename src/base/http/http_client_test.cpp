#include "base/http/http_client.h"

#include <gmock/gmock.h>

#include <future>

#include "base/http/http_server.h"
#include "base/os/waits.h"

namespace kestrel::http {
namespace {

using testing::ElementsAre;

constexpr Duration kLong = std::chrono::minutes(1);

struct Fetched {
  bool whole = false;
  std::vector<std::string> lines;
};

Service service_of(decltype(Service::handle) handle) {
  return {.handle = std::move(handle),
          .check_head = [](const HttpRequest&) {},
          .reply_to_failure =
              [](const auto&) {
                return Reply{"failed", 400};
              },
          .max_connections = 1,
          .max_body_bytes = 100,
          .idle_timeout = kLong};
}

Fetched fetch_from(
    decltype(Service::handle) handle, HttpRequest request = {"GET", "/"}, Duration patience = kLong,
    std::size_t most_lines = SIZE_MAX, const std::function<void()>& after_line = [] {}) {
  const HttpServer server({"127.0.0.1", 0}, service_of(std::move(handle)));
  Fetched fetched;
  fetched.whole = fetch_lines(
      {server.address()}, std::move(request), [=] { return patience; },
      [&](const std::string& line) {
        fetched.lines.push_back(line);
        after_line();
        return fetched.lines.size() < most_lines;
      });
  return fetched;
}

TEST(HttpClient, ARequestArrivesAsItWasGiven) {
  const HttpRequest sent{"POST", "/a/b", {{"key", "GC=F &+%^é"}, {"key", ""}}, {{"colour", "red"}}, "body"};
  const Fetched fetched = fetch_from(
      [&](const HttpRequest& got, Caller&) {
        EXPECT_EQ(std::tie(got.method, got.path, got.query), std::tie(sent.method, sent.path, sent.query));
        return Reply{got.header("colour") + "\n" + got.body};
      },
      sent);
  EXPECT_TRUE(fetched.whole);
  EXPECT_THAT(fetched.lines, ElementsAre("red", "body"));
}

TEST(HttpClient, LinesOfAnyLengthComeWhole) {
  const std::string large(9'000'000, 'x');  // NOLINT(bugprone-string-constructor): past Beast's usual limit
  const Fetched fetched = fetch_from([&](const HttpRequest&, Caller& caller) {
    for (const std::string& line : {std::string("a"), std::string(), large}) caller.send_line(line);
    return Reply{"last"};
  });
  EXPECT_TRUE(fetched.whole);
  EXPECT_TRUE(fetched.lines == std::vector<std::string>({"a", "", large, "last"}));
}

TEST(HttpClient, AReaderThatIsSlowButSteadyIsNotCutOff) {
  constexpr std::size_t kLines = 1500;
  const auto send = [&](const HttpRequest&, Caller& caller) {
    for (std::size_t line = 1; line < kLines; ++line) caller.send_line(std::string(10'000, 'x'));
    return Reply{"last"};
  };
  // 100 kB a second, for longer than a write may wait.
  const Fetched fetched = fetch_from(send, {"GET", "/"}, kLong, SIZE_MAX, [slow_lines = 70]() mutable {
    if (slow_lines-- > 0) os::pause({}, std::chrono::milliseconds(100));
  });
  EXPECT_TRUE(fetched.whole);
  EXPECT_EQ(fetched.lines.size(), kLines);
}

TEST(HttpClient, ASlowReaderDoesNotKeepItsServerFromStopping) {
  constexpr int kLinesInAMinute = 600;
  std::optional<HttpServer> server;
  server.emplace(config::HostPort{"127.0.0.1", 0}, service_of([](const HttpRequest&, Caller&) {
                   Reply reply;
                   for (int line = 0; line < 3000; ++line) reply.body += std::string(10'000, 'x') + "\n";
                   return reply;
                 }));
  std::future<void> stopped;
  int lines = 0;
  fetch_lines(
      {server->address()}, {"GET", "/"}, [] { return kLong; },
      [&](const std::string&) {
        if (!stopped.valid()) stopped = std::async(std::launch::async, [&] { server.reset(); });
        return stopped.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready &&
               ++lines < kLinesInAMinute;
      });
  EXPECT_LT(lines, kLinesInAMinute);
}

TEST(HttpClient, AReaderMayPauseOverAnAnswerThatItsSocketHolds) {
  const auto send = [&](const HttpRequest&, Caller& caller) {
    for (int line = 0; line < 100; ++line) caller.send_line(std::string(10'000, 'x'));
    return Reply{"last"};
  };
  const Fetched fetched = fetch_from(send, {"GET", "/"}, kLong, SIZE_MAX, [first = true]() mutable {
    if (std::exchange(first, false)) os::pause({}, std::chrono::seconds(6));
  });
  EXPECT_TRUE(fetched.whole);
}

TEST(HttpClient, ARefusalIsReadEvenIfTheBodyWasNot) {
  const Fetched fetched =
      fetch_from(nullptr, {.method = "POST", .path = "/", .body = std::string(8'000'000, 'x')});
  EXPECT_THAT(fetched.lines, ElementsAre("failed"));
}

Reply one_line_and_silence(const HttpRequest&, Caller& caller) {
  caller.send_line("first");
  EXPECT_TRUE(os::stopped_during(kLong, caller.stop_token()));
  return {};
}

TEST(HttpClient, ALineIsPassedOnBeforeTheReplyEnds) {
  const Fetched fetched = fetch_from(one_line_and_silence, {"GET", "/"}, kLong, 1);
  EXPECT_FALSE(fetched.whole);
  EXPECT_THAT(fetched.lines, ElementsAre("first"));
}

TEST(HttpClient, ASilentServerIsGivenUp) {
  EXPECT_FALSE(fetch_from(one_line_and_silence, {"GET", "/"}, std::chrono::milliseconds(50)).whole);
}

}  // namespace
}  // namespace kestrel::http
