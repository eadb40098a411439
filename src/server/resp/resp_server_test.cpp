#include "server/resp/resp_server.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "server/resp/test_support.h"

namespace kestrel::resp {
namespace {

std::string refusal_of(const RespSettings& settings) {
  ManualFeed feed;
  try {
    const RespServer server(settings, feed);
    return "";
  } catch (const InputError& error) {
    return error.what();
  }
}

TEST(RespServer, RefusesUnsafeSettingsBeforeItListens) {
  using testing::HasSubstr;
  EXPECT_EQ(refusal_of({.port = 0}), "");
  EXPECT_THAT(refusal_of({.address = "0.0.0.0", .port = 0}), HasSubstr("needs a TLS certificate"));
  EXPECT_THAT(refusal_of({.address = "0.0.0.0", .port = 0, .publishers = std::vector{account("a", "one")}}),
              HasSubstr("needs a TLS"));
  EXPECT_THAT(refusal_of({.port = 0, .tls_certificate = "missing.pem"}),
              HasSubstr("cannot use the certificate"));
}

TEST(RespServer, AFailureEndsOnlyTheConnectionThatMetIt) {
  struct FailingFeed : ManualFeed {
    std::unique_ptr<PublishStream> open_stream(ClosedTest /*closed*/) override { throw std::bad_alloc(); }
  } feed;
  std::promise<std::string> warning;
  const RespServer server({.port = 0, .warn = [&](const std::string& text) { warning.set_value(text); }},
                          feed);
  const auto reply_to = [&](const std::string& request) {
    boost::asio::ip::tcp::iostream link("127.0.0.1", std::to_string(server.port()));
    std::string reply;
    link << request << std::endl;
    link >> reply;
    return reply;
  };
  EXPECT_EQ(reply_to("HSET a bid 1"), "");
  EXPECT_THAT(warning.get_future().get(), testing::HasSubstr("bad_alloc"));
  EXPECT_EQ(reply_to("PING"), "+PONG");
}

TEST(RespServer, SaysWhenItsPortIsTaken) {
  ManualFeed feed;
  const RespServer first({.port = 0}, feed);
  EXPECT_THAT(refusal_of({.port = first.port()}), testing::HasSubstr("cannot listen"));
}

}  // namespace
}  // namespace kestrel::resp
