#include "server/resp/dated_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>

#include "base/os/clock.h"
#include "expected_failure.h"

namespace kestrel::resp {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;

class DatedSocketTest : public testing::Test {
 protected:
  DatedSocketTest() {
    DatedSocket::stamp_arrivals(listener.native_handle());
    publisher.connect(listener.local_endpoint());
  }

  void await(short event) {
    pollfd watched{.fd = socket->tcp().native_handle(), .events = event};
    ASSERT_EQ(poll(&watched, 1, 60'000), 1);
  }
  void read_byte() {
    char byte = 0;
    socket->async_read_some(asio::buffer(&byte, 1), [](auto /*error*/, std::size_t /*size*/) {});
    run();
  }
  void reply() {
    socket->async_write_some(asio::buffer("+", 1), [](auto /*error*/, std::size_t /*size*/) {});
    run();
  }
  void run() {
    context.restart();
    context.run();
  }

  asio::io_context context;
  tcp::acceptor listener{context, {asio::ip::address_v4::loopback(), 0}};
  tcp::socket publisher{context};
  std::optional<DatedSocket> socket;
};

TEST_F(DatedSocketTest, WhatWaitedForAPausedServerIsDatedFromItsArrival) {
  asio::write(publisher, asio::buffer("x", 1));
  publisher.close();
  const Instant resumed = os::local_now() + 2s;
  os::sleep_until(resumed);
  socket.emplace(listener.accept());
  read_byte();
  EXPECT_LT(socket->received(), resumed - 1s);
  EXPECT_LE(socket->open_until(), socket->received());
  EXPECT_TRUE(socket->closed());
}

TEST_F(DatedSocketTest, AHandshakeIsNotDatedAfterItsClose) {
  bool is_late = false;
  // The close must come within a tick of the handshake, which a busy machine may prevent.
  for (int tries = 0; tries < 1000 && !is_late; ++tries) {
    publisher.close();
    const Instant closed = os::local_now();
    os::sleep_until(closed + 2ms);
    is_late = DatedSocket(listener.accept()).open_until() > closed;
    publisher.connect(listener.local_endpoint());
  }
  expect_failure("too late", [&] { EXPECT_FALSE(is_late) << "it is dated too late"; });
}

TEST_F(DatedSocketTest, AReplyThatThePublisherTookShowsThatItWasOpen) {
  socket.emplace(listener.accept());
  asio::write(publisher, asio::buffer("x", 1));
  read_byte();
  const Instant before = os::local_now();
  reply();
  const Instant after = os::local_now();
  char byte = 0;
  publisher.read_some(asio::buffer(&byte, 1));
  asio::write(publisher, asio::buffer("x", 1));
  read_byte();
  EXPECT_THAT(socket->open_until(), testing::AllOf(testing::Ge(before), testing::Le(after)));
}

TEST_F(DatedSocketTest, ButOnlyUntilItsSendingIfTheServerPausesBeforeTheCompletion) {
  socket.emplace(listener.accept());
  const Instant before = os::local_now();
  socket->async_write_some(asio::buffer("+", 1), [](auto /*error*/, std::size_t /*size*/) {});
  char byte = 0;
  publisher.read_some(asio::buffer(&byte, 1));
  const Instant paused = os::local_now();
  os::sleep_until(paused + 1ms);
  run();
  asio::write(publisher, asio::buffer("x", 1));
  read_byte();
  EXPECT_THAT(socket->open_until(), testing::AllOf(testing::Ge(before), testing::Le(paused)));
}

TEST_F(DatedSocketTest, OneThatWasSentAfterItsCloseDoesNot) {
  socket.emplace(listener.accept());
  asio::write(publisher, asio::buffer("xx", 2));
  publisher.shutdown(tcp::socket::shutdown_send);
  await(POLLRDHUP);
  const Instant closed = os::local_now();
  reply();
  char byte = 0;
  publisher.read_some(asio::buffer(&byte, 1));
  os::sleep_until(os::local_now() + 250ms);  // Its machine may put off saying that it has the reply.
  read_byte();
  EXPECT_LT(socket->open_until(), closed);
}

TEST_F(DatedSocketTest, NorDoesOneThatWasSentWhileInputWaitedWithPerhapsACloseBehindIt) {
  socket.emplace(listener.accept());
  asio::write(publisher, asio::buffer("x", 1));
  await(POLLIN);
  const Instant before = os::local_now();
  reply();
  char byte = 0;
  publisher.read_some(asio::buffer(&byte, 1));
  asio::write(publisher, asio::buffer("x", 1));
  read_byte();
  read_byte();
  EXPECT_LT(socket->open_until(), before);
}

TEST_F(DatedSocketTest, NorDoesInputThatComesWithoutTheClose) {
  socket.emplace(listener.accept());
  const Instant accepted = os::local_now();
  for (int count = 0; count < 2; ++count) {
    asio::write(publisher, asio::buffer("x", 1));
    read_byte();
  }
  EXPECT_LE(socket->open_until(), accepted);
  const std::function<bool()> closed = socket->closed_test();
  EXPECT_FALSE(closed());
  socket.reset();
  EXPECT_TRUE(closed());
}

TEST_F(DatedSocketTest, WhatLooksLikeATlsCloseCountsUntilItIsDecryptedOrMoreFollows) {
  using namespace std::string_literals;
  const std::string alert = "\x17\x03\x03\x00\x13"s + std::string(19, 'x');
  socket.emplace(listener.accept(), true);
  const std::function<bool()> closed = socket->closed_test();
  const auto send = [&](const std::string& bytes) {
    asio::write(publisher, asio::buffer(bytes));
    await(POLLIN);
    return bytes.size();
  };
  for (std::size_t unread = send(std::string(500, 'x') + alert); unread > 0; --unread) {
    EXPECT_TRUE(closed());
    read_byte();
  }
  EXPECT_TRUE(closed());
  socket->note_all_decrypted();
  EXPECT_FALSE(closed());

  send(alert.substr(0, 1));
  read_byte();
  EXPECT_FALSE(closed());
  for (std::size_t unread = send(alert.substr(1)); unread > 0; --unread) {
    EXPECT_TRUE(closed());
    read_byte();
  }
  send("x");
  EXPECT_FALSE(closed());
}

TEST(BacklogGauge, WhatTheServersOwnSocketHeldAtTheCloseIsNoEvidenceHoweverMuchItIs) {
  constexpr std::size_t kPiece = BacklogGauge::kMostBytes / 4;
  const Instant closed = os::local_now();
  BacklogGauge gauge;
  for (std::size_t unread = 16 * kPiece; unread > 0;) {
    unread -= kPiece;
    EXPECT_LT(gauge.note_read(kPiece, closed, [&] { return unread; }), closed);
  }
  EXPECT_EQ(gauge.note_read(BacklogGauge::kMostBytes, closed + 1s, [] { return 0U; }), closed);
}

}  // namespace
}  // namespace kestrel::resp
