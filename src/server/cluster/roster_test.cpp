// The operator's word that a server is off must not reach one that runs.
#include "server/cluster/roster.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include "server/cluster/supervisor_link.h"
#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

class SlowSupervisor final : public supervision::Supervision::Service {
 public:
  grpc::Status Ask(grpc::ServerContext* /*context*/, const supervision::Request* /*request*/,
                   supervision::MemberStatus* /*reply*/) override {
    os::sleep_until(os::local_now() + kAskTimeout * 3 / 2);
    return grpc::Status::OK;
  }
};

TEST(Roster, DoesNotTakeASlowServerForOneThatIsOff) {
  const TestCluster cluster(3);
  const ClusterSettings settings = cluster.settings(0);
  const config::ServerAddress& address = settings.members.back();
  SlowSupervisor slow;
  grpc::ServerBuilder builder;
  builder.AddListeningPort(fmt::format("{}:{}", address.host, address.supervisor_port),
                           server_credentials(settings));
  const auto server = builder.RegisterService(&slow).BuildAndStart();
  ASSERT_TRUE(server);

  Roster roster(settings);
  EXPECT_THROW(roster.go_on_without("c"), InputError);
  EXPECT_THROW(roster.remove_voter("c"), InputError);
  EXPECT_EQ(roster.find_silent("b"), 1U);
  EXPECT_EQ(roster.remove_voter("b"), Removal::kUnconfirmed) << "no log has answered";
}

}  // namespace
}  // namespace kestrel::cluster
