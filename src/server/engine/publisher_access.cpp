#include "server/engine/publisher_access.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/peers/part_settings.h"

namespace kestrel::engine {
namespace {

sequencer::Rights rights_of(const resp::PublisherAccount& account) {
  return sequencer::rights_of(account.key_prefixes, account.fields);
}

/// A heartbeat from before the restore may list what the operator has deleted since.
std::vector<sequencer::ListedCredentials> last_listed(const std::vector<std::string>& servers,
                                                      const peers::Peers& peers,
                                                      const etcd_log::LogHead& log) {
  std::vector<sequencer::ListedCredentials> lists;
  for (const std::string& server : servers) {
    const std::optional<peers::Peers::Listed> last = peers.last_listed(server);
    if (last && log.continues(last->lineage, 0)) lists.push_back(last->credentials);
  }
  return lists;
}

}  // namespace

PublisherAccess::PublisherAccess(const settings::ServerConfig& config) : feed_(config.feed) {
  for (const auto& server : config.servers) servers_.push_back(server.name);
  take(config);
  added_.clear();
}

void PublisherAccess::tell(Listener listener) {
  const std::scoped_lock lock(mutex_);
  listener_ = std::move(listener);
  announce();
}

void PublisherAccess::reload(const settings::ServerConfig& config) {
  const std::scoped_lock lock(mutex_);
  take(config);
  announce();
}

void PublisherAccess::take(const settings::ServerConfig& config) {
  const auto before = std::exchange(accounts_, {});
  for (resp::PublisherAccount& account : peers::resp_settings_of(config).publishers) {
    const sequencer::Fingerprint credential = sequencer::fingerprint_of(feed_, account.credential);
    if (!before.contains(credential) && sequencer::is_revoked(roster_, credential))
      put_back_[credential] = roster_.at(credential).returns;
    if (!before.contains(credential) && !roster_.contains(credential)) added_.insert(credential);
    account.fingerprint = credential;
    account.rights_digest = sequencer::digest_of(rights_of(account));
    accounts_[credential] = std::move(account);
  }
  open_ = open_ && accounts_.empty();
  forgotten_ = config.forgotten_publishers;
  list();
}

void PublisherAccess::list() {
  sequencer::ListedCredentials::Listings listings;
  for (const auto& [credential, account] : accounts_) {
    listings[credential] = {account.name, rights_of(account)};
    if (put_back_.contains(credential)) listings[credential].put_back = put_back_.at(credential);
  }
  listed_ = sequencer::ListedCredentials(std::move(listings));
}

void PublisherAccess::committed(const sequencer::PublisherRoster& roster) {
  const std::scoped_lock lock(mutex_);
  if (roster == roster_) return;
  roster_ = roster;
  open_ = open_ && roster_.empty();
  std::erase_if(added_, [&](sequencer::Fingerprint credential) {
    const auto known = roster_.find(credential);
    if (known == roster_.end()) return false;
    // The operator added it here, and a server that had it too was held to a restore before most others did.
    if (sequencer::is_stranger(known->second)) put_back_[credential] = 0;
    return true;
  });
  std::erase_if(put_back_, [&](const auto& put_back) {
    return !sequencer::is_revoked(roster_, put_back.first) ||
           roster_.at(put_back.first).returns != put_back.second;
  });
  list();
  announce();
}

void PublisherAccess::announce() const {
  if (open_ || !listener_) return;
  if (accounts_.empty()) spdlog::warn("no publisher is left, so nobody may publish through this server");
  std::vector<resp::PublisherAccount> admitted;
  for (const auto& [credential, account] : accounts_) {
    if (!sequencer::is_revoked(roster_, credential)) {
      admitted.push_back(account);
    } else if (!put_back_.contains(credential)) {
      spdlog::warn("the feed has revoked the credential of publisher {}: give it a new one", account.name);
    }
  }
  listener_(std::move(admitted));
}

sequencer::ListedCredentials PublisherAccess::listed() const {
  const std::scoped_lock lock(mutex_);
  return listed_;
}

void PublisherAccess::hold_to_restore(sequencer::Controls& controls,
                                      std::span<const peers::Heartbeat> heartbeats, const peers::Peers& peers,
                                      const etcd_log::LogHead& log) const {
  std::vector<std::string>& held = controls.held_to_restore;
  if (held.empty() || heartbeats.size() <= servers_.size() / 2) return;
  const auto is_held = [&](const std::string& name) { return std::ranges::count(held, name) > 0; };
  std::vector<sequencer::ListedCredentials> trusted;
  for (const peers::Heartbeat& heartbeat : heartbeats) {
    if (is_held(heartbeat.name)) trusted.push_back(heartbeat.credentials);
  }
  if (trusted.empty()) trusted = last_listed(held, peers, log);
  for (const peers::Heartbeat& heartbeat : heartbeats) {
    if (is_held(heartbeat.name)) continue;
    sequencer::revoke_strangers(controls.publishers, heartbeat.credentials, trusted);
    held.push_back(heartbeat.name);
  }
  if (std::ranges::all_of(servers_, is_held)) held.clear();
}

void PublisherAccess::update(sequencer::Controls& controls,
                             std::span<const sequencer::ListedCredentials> heard) const {
  const std::scoped_lock lock(mutex_);
  sequencer::PublisherRoster& roster = controls.publishers;
  sequencer::update_roster(roster, heard, servers_.size());
  for (auto& [credential, known] : roster) {
    if (known.revoked && std::ranges::count(forgotten_, known.publisher) > 0) known.publisher.clear();
  }
}

std::set<std::string> PublisherAccess::removed() const {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> names;
  for (const auto& [credential, known] : roster_) {
    if (known.revoked || !accounts_.contains(credential)) names.insert(known.publisher);
  }
  for (const auto& [credential, account] : accounts_) {
    if (!sequencer::is_revoked(roster_, credential)) names.erase(account.name);
  }
  names.erase("");
  return names;
}

}  // namespace kestrel::engine
