#include "server/peers/peer_calls.h"

#include "base/os/clock.h"
#include "base/os/file.h"
#include "server/checkpoint/revised_copy.h"
#include "server/cluster/archive_certificate.h"
#include "server/cluster/listed_callers.h"
#include "server/cluster/rpc_server.h"
#include "server/cluster/supervisor_link.h"
#include "server/etcd_log/rpc.h"
#include "server/peers/for_archives.h"
#include "server/peers/part_settings.h"
#include "server/peers/peer.grpc.pb.h"

namespace kestrel::peers {
namespace {

using peer::v9::Envelope;
using peer::v9::Peer;

constexpr int kMostEnvelopeBytes = 256 << 20;
constexpr std::size_t kPieceBytes = std::size_t{1} << 20U;
constexpr int kKeepaliveMilliseconds = 2000;
constexpr Duration kReconnectInterval = std::chrono::milliseconds(50);
/// TCP, TLS and HTTP/2 take about four round trips. gRPC gives up a connection after this long.
constexpr Duration kTimeToConnect = std::chrono::seconds(3);
constexpr Duration kFetchTimeout = std::chrono::minutes(30);

Envelope envelope_of(FeedId feed, ByteView body) {
  Envelope envelope;
  envelope.set_feed(feed);
  envelope.set_body(std::string(as_text(body)));
  return envelope;
}

/// A stream that stays open between requests. Setting up a call costs more than most requests do.
class Conversation {
 public:
  explicit Conversation(Peer::Stub& stub) : stream_(stub.AsyncKeepAsking(&context_, &queue_, this)) {}
  Conversation(const Conversation&) = delete;
  Conversation& operator=(const Conversation&) = delete;
  ~Conversation() {
    context_.TryCancel();
    etcd_log::drain(queue_);
  }

  /// After a failure, this is of no more use.
  grpc::Status ask(const Envelope& request, Envelope& answer, Duration timeout) {
    const gpr_timespec deadline = etcd_log::rpc_deadline(timeout);
    if (await(deadline)) {
      stream_->Write(request, this);
      stream_->Read(&answer_, this);
      pending_ = 2;
      if (await(deadline)) {
        answer = std::move(answer_);
        return grpc::Status::OK;
      }
    }
    if (pending_ > 0) return {grpc::DEADLINE_EXCEEDED, ""};
    stream_->Finish(&status_, this);
    pending_ = 1;
    return await(deadline) && !status_.ok() ? status_ : grpc::Status(grpc::UNAVAILABLE, "");
  }

 private:
  /// Says whether every operation under way has succeeded in time.
  bool await(gpr_timespec deadline) {
    bool succeeded = true;
    for (; pending_ > 0; --pending_) {
      void* tag = nullptr;
      bool ok = false;
      if (queue_.AsyncNext(&tag, &ok, deadline) != grpc::CompletionQueue::GOT_EVENT) return false;
      succeeded = succeeded && ok;
    }
    return succeeded;
  }

  grpc::CompletionQueue queue_;
  grpc::ClientContext context_;
  Envelope answer_;
  grpc::Status status_;
  int pending_ = 1;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<Envelope, Envelope>> stream_;
};

}  // namespace

class PeerClient::Connection {
 public:
  Connection(FeedId own_feed, const PeerCredentials& credentials, const settings::ServerAddress& peer)
      : feed(own_feed), name_(peer.name) {
    grpc::ChannelArguments arguments = etcd_log::direct_channel_arguments();
    arguments.SetMaxReceiveMessageSize(kMostEnvelopeBytes);
    // After a partition, a new connection is far quicker than TCP's backed-off retransmissions.
    arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveMilliseconds);
    arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveMilliseconds);
    arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
    const std::string target = config::HostPort{peer.host, peer.peer_port}.to_string();
    channel_ = grpc::CreateCustomChannel(target, credentials, arguments);
    stub = Peer::NewStub(channel_);
  }

  void check(const grpc::Status& status) {
    if (status.ok()) return;
    conversation.reset();
    if (status.error_code() == grpc::FAILED_PRECONDITION || status.error_code() == grpc::UNAUTHENTICATED)
      throw PeerError(name_ + ": " + status.error_message());
    if (status.error_code() == grpc::UNIMPLEMENTED) throw PeerError(name_ + std::string(kOtherRelease));
    if (const Instant now = os::local_now(); now - reconnected_ > kReconnectInterval) {
      etcd_log::reconnect_now(*channel_);
      reconnected_ = now;
    }
    throw PeerError(name_ + " does not answer");
  }

  FeedId feed;
  std::unique_ptr<Peer::Stub> stub;
  std::optional<Conversation> conversation;
  Duration time_to_connect{};  ///< Is added to the first request's timeout.

 private:
  std::string name_;
  std::shared_ptr<grpc::Channel> channel_;
  Instant reconnected_;
};

PeerCredentials credentials_of(const settings::ServerConfig& config) {
  return cluster::client_credentials(cluster_settings_of(config));
}

PeerClient::PeerClient(FeedId feed, const PeerCredentials& credentials, const settings::ServerAddress& peer)
    : connection_(std::make_unique<Connection>(feed, credentials, peer)) {}
PeerClient::PeerClient(const settings::ServerConfig& config, const settings::ServerAddress& peer)
    : PeerClient(config.feed, credentials_of(config), peer) {
  connection_->time_to_connect = kTimeToConnect;
}
PeerClient::~PeerClient() = default;
PeerClient::PeerClient(PeerClient&& other) noexcept = default;

Bytes PeerClient::ask(PeerRequest kind, ByteView arguments, Duration timeout, const std::stop_token& stop) {
  Bytes body{static_cast<std::uint8_t>(kind)};
  Writer(body).raw(arguments);
  const Envelope request = envelope_of(connection_->feed, body);
  Envelope answer;
  // The first request on a stream whose server has restarted fails, so it suits only those that are repeated.
  if (kind == PeerRequest::kHeartbeat || kind == PeerRequest::kForward) {
    if (!connection_->conversation) connection_->conversation.emplace(*connection_->stub);
    connection_->check(connection_->conversation->ask(request, answer, timeout));
  } else {
    grpc::ClientContext context;
    context.set_deadline(etcd_log::rpc_deadline(timeout + std::exchange(connection_->time_to_connect, {})));
    const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
    connection_->check(connection_->stub->Ask(&context, request, &answer));
  }
  return {answer.body().begin(), answer.body().end()};
}

checkpoint::CheckpointFile PeerClient::fetch_checkpoint(const std::filesystem::path& folder,
                                                        const std::stop_token& stop) {
  grpc::ClientContext context;
  context.set_deadline(etcd_log::rpc_deadline(kFetchTimeout));
  const auto pieces = connection_->stub->FetchCheckpoint(&context, envelope_of(connection_->feed, {}));
  const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
  Envelope piece;
  if (!pieces->Read(&piece)) connection_->check(pieces->Finish());
  Reader heading(as_bytes(piece.body()));
  checkpoint::CheckpointFile file{.lineage = heading.varint(), .version = heading.varint()};
  file.path = checkpoint::checkpoint_path(folder, file.lineage, file.version);
  os::AtomicFile copy(file.path, os::kPrivateFile);
  while (pieces->Read(&piece)) copy.write(as_bytes(piece.body()));
  connection_->check(pieces->Finish());
  copy.commit();
  return file;
}

class PeerServer::Service final : public Peer::Service {
 public:
  Service(FeedId feed, Handlers handlers) : feed_(feed), handlers_(std::move(handlers)) {}

  grpc::Status Ask(grpc::ServerContext* context, const Envelope* request, Envelope* answer) override {
    return ask(cluster::is_archive(*context->auth_context()), *request, *answer);
  }

  grpc::Status KeepAsking(grpc::ServerContext* context,
                          grpc::ServerReaderWriter<Envelope, Envelope>* stream) override {
    Envelope answer;
    const std::string serial = cluster::serial_of_caller(*context->auth_context());
    const bool is_archive = cluster::is_archive(*context->auth_context());
    for (Envelope request; stream->Read(&request) && !cluster::is_revoked(handlers_.revoked(), serial);) {
      if (grpc::Status status = ask(is_archive, request, answer); !status.ok()) return status;
      stream->Write(answer);
    }
    return grpc::Status::OK;
  }

  grpc::Status FetchCheckpoint(grpc::ServerContext* context, const Envelope* request,
                               grpc::ServerWriter<Envelope>* pieces) override {
    return attempt(*request, [&] {
      const std::optional<checkpoint::CheckpointFile> file = handlers_.newest_checkpoint();
      if (!file) throw InputError("it holds no checkpoint yet");
      const os::Descriptor source = os::open_for_reading(file->path);
      const auto send = [&](ByteView bytes) {
        if (!pieces->Write(envelope_of(feed_, bytes))) throw InputError("the transfer was cut off");
      };
      Bytes piece;
      Writer(piece).varint(file->lineage);
      Writer(piece).varint(file->version);
      send(piece);
      if (cluster::is_archive(*context->auth_context()))
        return checkpoint::copy_revised(file->path, server_state_for_archive, send);
      piece.resize(kPieceBytes);
      while (const std::size_t count = os::read_fully(source, piece)) send(ByteView(piece).first(count));
    });
  }

  std::optional<cluster::RpcServer> server;

 private:
  grpc::Status ask(bool is_archive, const Envelope& request, Envelope& answer) const {
    return attempt(request, [&] {
      Reader in(as_bytes(request.body()));
      const auto kind = static_cast<PeerRequest>(in.fixed<std::uint8_t>());
      if (is_archive && kind != PeerRequest::kEntries) throw InputError(std::string(cluster::kOnlyAnArchive));
      answer = envelope_of(feed_, handlers_.answer(kind, in.rest()));
    });
  }

  grpc::Status attempt(const Envelope& request, const std::function<void()>& action) const {
    try {
      if (request.feed() != feed_) throw InputError("it serves another feed");
      action();
      return grpc::Status::OK;
    } catch (const std::exception& error) {
      return {grpc::FAILED_PRECONDITION, error.what()};
    }
  }

  FeedId feed_;
  Handlers handlers_;
};

PeerServer::PeerServer(const settings::ServerConfig& config, Handlers handlers)
    : service_(std::make_unique<Service>(config.feed, handlers)) {
  cluster::ClusterSettings callers = cluster_settings_of(config);
  callers.revoked = std::move(handlers.revoked);
  grpc::ServerBuilder builder;
  // A stream holds a thread, so one from a machine that has lost power must end.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 5 * kKeepaliveMilliseconds);
  builder.SetMaxReceiveMessageSize(kMostEnvelopeBytes);
  builder.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 8);
  builder.RegisterService(service_.get());
  service_->server.emplace(builder, config::HostPort{config.listen_host, config.self().peer_port},
                           cluster::server_credentials(callers));
}

PeerServer::~PeerServer() { service_->server.reset(); }

}  // namespace kestrel::peers
