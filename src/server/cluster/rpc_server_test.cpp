#include "server/cluster/rpc_server.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <poll.h>

#include "base/os/descriptor.h"
#include "server/cluster/supervisor_link.h"
#include "server/etcd_log/rpc.h"

namespace kestrel::cluster {
namespace {

using supervision::Supervision;

constexpr auto kLong = std::chrono::milliseconds(8000);

struct NamesItsCaller final : Supervision::Service {
  grpc::Status Ask(grpc::ServerContext* context, const supervision::Request* /*request*/,
                   supervision::MemberStatus* reply) override {
    reply->set_description(context->peer());
    return grpc::Status::OK;
  }
};

os::Descriptor connect_to(std::uint16_t port) {
  os::Descriptor link(socket(AF_INET, SOCK_STREAM, 0), "cannot make a socket");
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(connect(link.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  return link;
}

bool closes_within(const os::Descriptor& link, std::chrono::milliseconds span) {
  pollfd watched{.fd = link.get(), .events = POLLRDHUP};
  return poll(&watched, 1, static_cast<int>(span.count())) == 1;
}

TEST(RpcServer, ClosesTheOldestStrangersAndKeepsACaller) {
  NamesItsCaller service;
  grpc::ServerBuilder builder;
  builder.RegisterService(&service);
  const RpcServer server(builder, {"127.0.0.1", 0}, grpc::InsecureServerCredentials());
  Supervision::Stub stub(grpc::CreateCustomChannel("127.0.0.1:" + std::to_string(server.port()),
                                                   grpc::InsecureChannelCredentials(),
                                                   etcd_log::direct_channel_arguments()));
  const auto own_address = [&] {
    return etcd_log::call(stub, &Supervision::Stub::Ask, {}, kLong).value().description();
  };
  const std::string before = own_address();

  std::vector<os::Descriptor> strangers;
  while (strangers.size() < 2 * RpcServer::kMostStrangers) strangers.push_back(connect_to(server.port()));
  for (std::size_t at = 0; at < RpcServer::kMostStrangers; ++at)
    ASSERT_TRUE(closes_within(strangers[at], kLong));
  EXPECT_FALSE(closes_within(strangers[RpcServer::kMostStrangers], {}));
  EXPECT_EQ(own_address(), before);
}

}  // namespace
}  // namespace kestrel::cluster
