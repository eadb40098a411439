#include "server/cluster/rpc_server.h"

#include <fmt/format.h>
#include <grpcpp/support/server_interceptor.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <thread>
#include <utility>  // Asio 1.81 uses it without including it.

// clang-format off
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
// clang-format on

#include "base/os/descriptor.h"
#include "server/etcd_log/rpc.h"

namespace kestrel::cluster {
namespace {

namespace asio = boost::asio;
namespace rpc = grpc::experimental;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr Duration kAcceptPause = std::chrono::milliseconds(50);
constexpr Duration kClosingPause = std::chrono::milliseconds(1);
constexpr Duration kFarewell = std::chrono::milliseconds(100);
constexpr int kHandshakeMilliseconds = 10'000;
/// Ends a connection whose data goes unacknowledged, as gRPC's own listener would.
constexpr int kUnacknowledgedMilliseconds = 20'000;
using UnacknowledgedLimit = asio::detail::socket_option::integer<IPPROTO_TCP, TCP_USER_TIMEOUT>;

/// Tells a socket from a later one under the same descriptor. It is 0 once that is closed.
ino_t inode_of(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

/// The connections that have not yet shown a certificate by making a call. Safe to call from any thread.
class Strangers {
 public:
  void add(os::Descriptor socket, std::uint16_t port) {
    const std::scoped_lock lock(mutex_);
    waiting_.push_back({fmt::format(":{}", port), std::move(socket)});
    if (waiting_.size() <= RpcServer::kMostStrangers) return;
    const Stranger& oldest = waiting_.front();
    shutdown(oldest.socket.get(), SHUT_RDWR);
    if (oldest.is_handed()) closing_.emplace_back(oldest.handed, inode_of(oldest.socket.get()));
    waiting_.pop_front();
  }

  /// A second descriptor of the newest that gRPC lacks, since it may close its own at any time. It closes
  /// those that were shut down only in its own time, so they count against the bound until then.
  std::optional<int> next_to_hand() {
    const std::scoped_lock lock(mutex_);
    std::erase_if(closing_, [](const auto& each) { return inode_of(each.first) != each.second; });
    const auto handed = static_cast<std::size_t>(std::ranges::count_if(waiting_, &Stranger::is_handed));
    if (handed == waiting_.size() || handed + closing_.size() >= RpcServer::kMostStrangers)
      return std::nullopt;
    Stranger& next = *std::ranges::find_if_not(waiting_.rbegin(), waiting_.rend(), &Stranger::is_handed);
    next.handed = fcntl(next.socket.get(), F_DUPFD_CLOEXEC, 0);
    return next.is_handed() ? std::optional(next.handed) : std::nullopt;
  }

  bool are_all_handed() {
    const std::scoped_lock lock(mutex_);
    return std::ranges::all_of(waiting_, &Stranger::is_handed);
  }

  /// `peer` is gRPC's name for the other end, which ends with its port.
  void called_by(const std::string& peer) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(waiting_, [&](const auto& stranger) { return peer.ends_with(stranger.port); });
  }

 private:
  struct Stranger {
    std::string port;
    os::Descriptor socket;
    int handed = -1;  ///< The descriptor that gRPC was given.

    [[nodiscard]] bool is_handed() const { return handed >= 0; }
  };

  std::mutex mutex_;
  std::deque<Stranger> waiting_;
  std::deque<std::pair<int, ino_t>> closing_;
};

class CallNote final : public rpc::Interceptor {
 public:
  CallNote(Strangers& strangers, rpc::ServerRpcInfo& call) : strangers_(strangers), call_(call) {}

  void Intercept(rpc::InterceptorBatchMethods* step) override {
    if (step->QueryInterceptionHookPoint(rpc::InterceptionHookPoints::POST_RECV_INITIAL_METADATA))
      strangers_.called_by(call_.server_context()->peer());
    step->Proceed();
  }

 private:
  Strangers& strangers_;
  rpc::ServerRpcInfo& call_;
};

class CallNotes final : public rpc::ServerInterceptorFactoryInterface {
 public:
  explicit CallNotes(Strangers& strangers) : strangers_(strangers) {}
  rpc::Interceptor* CreateServerInterceptor(rpc::ServerRpcInfo* call) override {
    return new CallNote(strangers_, *call);
  }

 private:
  Strangers& strangers_;
};

}  // namespace

class RpcServer::Listener {
 public:
  /// Throws boost::system::system_error.
  Listener(const config::HostPort& address, std::unique_ptr<rpc::ExternalConnectionAcceptor> server)
      : server_(std::move(server)),
        acceptor_(io_, *tcp::resolver(io_).resolve(tcp::v4(), address.host, std::to_string(address.port))) {}

  void start() {
    accept();
    thread_ = std::jthread([this](const std::stop_token& stop) {
      pthread_setname_np(pthread_self(), "kestrel-accept");
      const std::stop_callback end(stop, [this] { io_.stop(); });
      io_.run();
    });
  }

  void stop() { thread_ = {}; }
  [[nodiscard]] Strangers& strangers() { return strangers_; }
  [[nodiscard]] std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept() {
    acceptor_.async_accept([this](const Error& error, tcp::socket socket) {
      if (!error) {
        admit(std::move(socket));
        return accept();
      }
      pause_.expires_after(kAcceptPause);
      pause_.async_wait([this](const Error& /*cancelled*/) { accept(); });
    });
  }

  void admit(tcp::socket socket) {
    Error gone;
    socket.set_option(tcp::no_delay(true), gone);
    socket.set_option(UnacknowledgedLimit(kUnacknowledgedMilliseconds), gone);
    socket.non_blocking(true, gone);
    const std::uint16_t port = socket.remote_endpoint(gone).port();
    if (gone) return;
    strangers_.add({socket.release(), "cannot keep a connection"}, port);
    hand_over();
  }

  void hand_over() {
    while (const std::optional<int> descriptor = strangers_.next_to_hand()) {
      rpc::ExternalConnectionAcceptor::NewConnectionParameters connection{.fd = *descriptor};
      server_->HandleNewConnection(&connection);
    }
    if (strangers_.are_all_handed()) return;
    closing_pause_.expires_after(kClosingPause);
    closing_pause_.async_wait([this](const Error& cancelled) {
      if (!cancelled) hand_over();
    });
  }

  std::unique_ptr<rpc::ExternalConnectionAcceptor> server_;
  Strangers strangers_;
  asio::io_context io_;
  tcp::acceptor acceptor_;
  asio::steady_timer pause_{io_};
  asio::steady_timer closing_pause_{io_};
  std::jthread thread_;
};

RpcServer::RpcServer(grpc::ServerBuilder& builder, const config::HostPort& address,
                     std::shared_ptr<grpc::ServerCredentials> credentials) {
  using Source = grpc::ServerBuilder::experimental_type::ExternalConnectionType;
  const std::string failure = "cannot listen for other servers on " + address.to_string();
  try {
    listener_ = std::make_unique<Listener>(address, builder.experimental().AddExternalConnectionAcceptor(
                                                        Source::FROM_FD, std::move(credentials)));
  } catch (const boost::system::system_error& error) {
    throw InputError(failure + ": " + error.code().message());
  }
  std::vector<std::unique_ptr<rpc::ServerInterceptorFactoryInterface>> interceptors;
  interceptors.push_back(std::make_unique<CallNotes>(listener_->strangers()));
  builder.experimental().SetInterceptorCreators(std::move(interceptors));
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeMilliseconds);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  server_ = builder.BuildAndStart();
  if (!server_) throw InputError(failure + ": a certificate is bad");
  listener_->start();
}

RpcServer::~RpcServer() {
  listener_->stop();
  server_->Shutdown(etcd_log::rpc_deadline(kFarewell));
}

std::uint16_t RpcServer::port() const { return listener_->port(); }

}  // namespace kestrel::cluster
