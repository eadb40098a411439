#include "server/cluster/list_listener.h"

#include <mutex>

#include "server/cluster/etcd_process.h"
#include "server/cluster/rpc_server.h"
#include "server/cluster/supervisor_link.h"

namespace kestrel::cluster {

class ListListener::Port final : public supervision::Supervision::Service {
 public:
  explicit Port(const ClusterSettings& settings)
      : feed_(settings.feed), self_(settings.members[settings.self]) {
    grpc::ServerBuilder builder;
    builder.RegisterService(this);
    const std::string address = listen_address(settings, self_.supervisor_port);
    server_.emplace(builder, config::HostPort::parse(address), server_credentials(settings));
  }

  grpc::Status Ask(grpc::ServerContext* /*context*/, const supervision::Request* request,
                   supervision::MemberStatus* reply) override {
    if (request->feed() != feed_ || request->addressee() != self_.name) return grpc::Status::CANCELLED;
    try {
      const config::ServerList saved = config::decode_server_list(request->saved_list());
      reply->set_takes_saved_list(saved.holds(self_));
      config::ServerList list = saved.holds(self_) ? saved : config::decode_server_list(request->list());
      const std::scoped_lock lock(mutex_);
      if (list.revision > heard_.revision) heard_ = std::move(list);
    } catch (const FormatError& error) {
      return {grpc::INVALID_ARGUMENT, error.what()};
    }
    if (reply->takes_saved_list()) return grpc::Status::OK;
    return {grpc::FAILED_PRECONDITION, "this server has yet to start"};
  }

  config::ServerList heard() {
    const std::scoped_lock lock(mutex_);
    return heard_;
  }

 private:
  const FeedId feed_;
  const config::ServerAddress self_;
  std::mutex mutex_;
  config::ServerList heard_;
  std::optional<RpcServer> server_;
};

ListListener::ListListener(const ClusterSettings& settings) : port_(std::make_unique<Port>(settings)) {}

ListListener::~ListListener() = default;

config::ServerList ListListener::heard() const { return port_->heard(); }

}  // namespace kestrel::cluster
