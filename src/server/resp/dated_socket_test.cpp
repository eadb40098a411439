#include "server/resp/dated_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>

#include "base/os/clock.h"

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
  // The close must come within a tick of the handshake, which a busy machine may prevent.
  for (int tries = 0; tries < 1000; ++tries) {
    publisher.close();
    const Instant closed = os::local_now();
    os::sleep_until(closed + 2ms);
    ASSERT_LE(DatedSocket(listener.accept()).open_until(), closed);
    publisher.connect(listener.local_endpoint());
  }
}

TEST_F(DatedSocketTest, NorBeforeTheQueueOfConnectionsWasLastSeenEmpty) {
  AcceptQueue queue;
  queue.follow(listener.native_handle());
  pollfd watched{.fd = listener.native_handle(), .events = POLLIN};
  ASSERT_EQ(poll(&watched, 1, 60'000), 1);
  queue.look();
  EXPECT_EQ(queue.empty_at(), Instant::min());
  listener.accept();
  publisher.close();

  const Instant before = os::local_now();
  queue.look();
  publisher.connect(listener.local_endpoint());
  socket.emplace(listener.accept(), Acceptance{queue.empty_at()});
  EXPECT_GE(socket->open_until() + socket->round_trip(), before);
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

/// Its sessions exchange their handshake in memory, and all that the client sends also goes to the socket.
class TlsOverDatedSocket : public DatedSocketTest {
 protected:
  template <typename Object>
  using Owned = std::unique_ptr<Object, void (*)(Object*)>;

  TlsOverDatedSocket() {
    const Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
    const Owned<X509> certificate(X509_new(), X509_free);
    X509_set_pubkey(certificate.get(), key.get());
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
    X509_sign(certificate.get(), key.get(), nullptr);
    SSL_CTX_use_certificate(servers.get(), certificate.get());
    SSL_CTX_use_PrivateKey(servers.get(), key.get());
    TlsAlertFinder::prepare(servers.get());
  }

  void shake_hands() {
    server.reset(SSL_new(servers.get()));
    client.reset(SSL_new(clients.get()));
    for (SSL* side : {server.get(), client.get()})
      SSL_set_bio(side, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    socket.emplace(listener.accept()).carry(server.get());
    for (int flight = 0; flight < 3; ++flight) {
      SSL_connect(client.get());
      give(server.get(), transmit());
      SSL_accept(server.get());
      give(client.get(), output_of(server.get()));
    }
    ASSERT_TRUE(SSL_is_init_finished(client.get()));
  }
  static std::string output_of(SSL* side) {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(side)), '\0');
    BIO_read(SSL_get_wbio(side), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }
  static void give(SSL* side, const std::string& bytes) {
    BIO_write(SSL_get_rbio(side), bytes.data(), static_cast<int>(bytes.size()));
  }
  std::string transmit() { return transmit(output_of(client.get())); }
  std::string transmit(std::string bytes) {
    const std::size_t unread = socket->tcp().available() + bytes.size();
    asio::write(publisher, asio::buffer(bytes));
    while (socket->tcp().available() < unread) os::sleep_until(os::local_now() + 1ms);
    return bytes;
  }

  void expect_closed_only_by_its_alert() {
    const std::function<bool()> closed = socket->closed_test();
    for (const int size : {2, 500}) {
      SSL_write(client.get(), std::string(size, '\x15').data(), size);
      transmit();
      read_byte();
      EXPECT_FALSE(closed());
    }
    SSL_set_block_padding(client.get(), 256);
    SSL_shutdown(client.get());
    const std::string alert = output_of(client.get());
    transmit(alert.substr(0, 1));
    EXPECT_FALSE(closed());
    transmit(alert.substr(1));
    EXPECT_TRUE(closed());
    while (socket->tcp().available() > 0) {
      read_byte();
      ASSERT_TRUE(closed());
    }
  }

  Owned<SSL_CTX> servers{SSL_CTX_new(TLS_server_method()), SSL_CTX_free};
  Owned<SSL_CTX> clients{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  Owned<SSL> server{nullptr, SSL_free};
  Owned<SSL> client{nullptr, SSL_free};
};

TEST_F(TlsOverDatedSocket, APaddedCloseIsSeenBehindUnreadInput) {
  shake_hands();
  expect_closed_only_by_its_alert();
}

TEST_F(TlsOverDatedSocket, SoIsOneUnderAnotherCipherWhoseKeysHaveBeenUpdated) {
  SSL_CTX_set_ciphersuites(clients.get(), "TLS_CHACHA20_POLY1305_SHA256");
  shake_hands();
  ASSERT_EQ(SSL_key_update(client.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
  expect_closed_only_by_its_alert();
}

TEST_F(TlsOverDatedSocket, SoIsOneOfTheEarlierProtocol) {
  SSL_CTX_set_max_proto_version(clients.get(), TLS1_2_VERSION);
  shake_hands();
  expect_closed_only_by_its_alert();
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
