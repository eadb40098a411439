#include "server/cluster/listed_callers.h"

#include <grpc/grpc_security_constants.h>

#include <algorithm>

#include "server/cluster/archive_certificate.h"

namespace kestrel::cluster {
namespace {

bool is_call(const grpc::AuthMetadataProcessor::InputMetadata& metadata, const char* name) {
  const auto path = metadata.find(":path");
  return path != metadata.end() && path->second.ends_with(name);
}

}  // namespace

std::string serial_of_caller(const grpc::AuthContext& caller) {
  const auto texts = caller.FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  return texts.empty() ? "" : serial_of({texts.front().begin(), texts.front().end()});
}

bool is_archive(const grpc::AuthContext& caller) {
  const auto names = caller.FindPropertyValues(GRPC_X509_CN_PROPERTY_NAME);
  return !names.empty() && std::string_view(names.front().data(), names.front().size()) == kArchiveName;
}

grpc::Status ListedCallers::Process(const InputMetadata& metadata, grpc::AuthContext* context,
                                    OutputMetadata* /*consumed*/, OutputMetadata* /*response*/) {
  if (is_archive(*context)) {
    // The service itself lets an archive ask only for entries.
    if (is_call(metadata, ".Peer/Ask") || is_call(metadata, ".Peer/FetchCheckpoint")) return grpc::Status::OK;
    return {grpc::UNAUTHENTICATED, std::string(kOnlyAnArchive)};
  }
  // By this a server learns that it has been removed, or tells another that it has been added.
  if (is_call(metadata, ".Supervision/Ask")) return grpc::Status::OK;
  if (const Serials revoked = revoked_(); !revoked.empty() && is_revoked(revoked, serial_of_caller(*context)))
    return {grpc::UNAUTHENTICATED,
            "this bundle's certificate is that of a server which the feed no longer has"};
  const config::ServerList list = list_();
  // A command that has just removed its own bundle's server waits for the member to go.
  if (list.revision == 0 || is_call(metadata, ".Supervision/ListMembers")) return grpc::Status::OK;
  std::vector<std::string> hosts(list.servers.size());
  std::ranges::transform(list.servers, hosts.begin(), &config::ServerAddress::host);
  for (const grpc::string_ref& text : context->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME)) {
    if (is_for_any_of({text.begin(), text.end()}, hosts)) return grpc::Status::OK;
  }
  return {grpc::UNAUTHENTICATED,
          "this bundle's certificate is for a host that is no longer among the feed's servers"};
}

}  // namespace kestrel::cluster
