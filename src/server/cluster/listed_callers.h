// Refuses the calls of a machine that the feed no longer has, although its certificate is still valid.
#pragma once

#include <grpcpp/security/auth_metadata_processor.h>

#include <functional>

#include "server/cluster/cluster_settings.h"

namespace kestrel::cluster {

/// Of the certificate that the caller has shown.
std::string serial_of_caller(const grpc::AuthContext& caller);
bool is_archive(const grpc::AuthContext& caller);

class ListedCallers final : public grpc::AuthMetadataProcessor {
 public:
  explicit ListedCallers(const ClusterSettings& settings)
      : list_(settings.callers), revoked_(settings.revoked) {}

  [[nodiscard]] bool IsBlocking() const override { return false; }
  grpc::Status Process(const InputMetadata& metadata, grpc::AuthContext* context, OutputMetadata* consumed,
                       OutputMetadata* response) override;

 private:
  std::function<config::ServerList()> list_;
  std::function<Serials()> revoked_;
};

}  // namespace kestrel::cluster
