#include "tools/admin/restored_credentials.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "server/sequencer/server_state.h"

namespace kestrel::admin {
namespace {

void check_names(const settings::ServerConfig& config, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (!name.empty() && std::ranges::count(config.publishers, name, &settings::PublisherConfig::name) == 0)
      throw InputError("the settings have no publisher named " + in_quotes(name));
  }
}

/// The servers that start may have no majority for any rights. Only a majority may widen them.
void withdraw_rights(sequencer::KnownCredential& known, const settings::PublisherConfig& publisher) {
  const sequencer::Rights checked = sequencer::rights_of(publisher.key_prefixes, publisher.fields);
  known.rights = sequencer::common_rights(checked, known.rights.value_or(checked));
}

}  // namespace

void keep_revocations(const checkpoint::Checkpoint& present, checkpoint::Checkpoint& backup) {
  const sequencer::ServerState on_disk = sequencer::decode_server_state(present.server_state);
  sequencer::ServerState state = sequencer::decode_server_state(backup.server_state);
  for (const auto& [credential, known] : on_disk.controls.publishers) {
    if (known.revoked) state.controls.publishers.try_emplace(credential, known).first->second.revoked = true;
  }
  backup.server_state = sequencer::encode_server_state(state);
}

std::vector<std::string> settle_credentials(const settings::ServerConfig& server,
                                            checkpoint::Checkpoint& backup,
                                            const std::optional<std::vector<std::string>>& confirmed) {
  if (confirmed) check_names(server, *confirmed);
  sequencer::ServerState state = sequencer::decode_server_state(backup.server_state);
  sequencer::PublisherRoster& roster = state.controls.publishers;

  sequencer::PublisherRoster accepted;
  std::vector<std::string> names;
  for (const settings::PublisherConfig& publisher : server.publishers) {
    const sequencer::Fingerprint credential = sequencer::fingerprint_of(server.feed, publisher.credential);
    roster.try_emplace(credential, publisher.name);
    if (roster[credential].revoked || (confirmed && std::ranges::count(*confirmed, publisher.name) == 0))
      continue;
    accepted[credential] = {publisher.name};
    withdraw_rights(roster[credential], publisher);
    names.push_back(publisher.name);
  }
  if (!confirmed && !names.empty()) {
    throw InputError(fmt::format(
        "this server may have missed a revocation, so its settings may hold a credential or rights that "
        "were withdrawn. Check them, and name the publishers that are still good, as in --publishers {}. "
        "The others' credentials will be revoked",
        fmt::join(names, ",")));
  }
  for (auto& [credential, known] : roster) known.revoked = !accepted.contains(credential);
  state.controls.held_to_restore.clear();
  if (confirmed || !roster.empty()) state.controls.held_to_restore.push_back(server.name);
  backup.server_state = sequencer::encode_server_state(state);
  return names;
}

}  // namespace kestrel::admin
