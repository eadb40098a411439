// Refuses the calls of a machine that the feed no longer has, although its certificate is still valid.
#pragma once

#include <grpcpp/security/auth_metadata_processor.h>

#include <functional>

#include "base/config/server_list.h"

namespace kestrel::cluster {

class ListedCallers final : public grpc::AuthMetadataProcessor {
 public:
  /// `list` gives the latest list of servers, on any thread.
  explicit ListedCallers(std::function<config::ServerList()> list) : list_(std::move(list)) {}

  [[nodiscard]] bool IsBlocking() const override { return false; }
  grpc::Status Process(const InputMetadata& metadata, grpc::AuthContext* context, OutputMetadata* consumed,
                       OutputMetadata* response) override;

 private:
  std::function<config::ServerList()> list_;
};

}  // namespace kestrel::cluster
