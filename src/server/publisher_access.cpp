#include "server/publisher_access.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/part_settings.h"

namespace kestrel::server {

PublisherAccess::PublisherAccess(const ServerConfig& config)
    : feed_(config.feed), servers_(config.servers.size()) {
  take(config);
}

void PublisherAccess::tell(Listener listener) {
  const std::scoped_lock lock(mutex_);
  listener_ = std::move(listener);
  announce();
}

void PublisherAccess::reload(const ServerConfig& config) {
  const std::scoped_lock lock(mutex_);
  take(config);
  announce();
  if (!open_ && accounts_.empty())
    spdlog::warn("no publisher is left, so nobody may publish. A restart would open the feed to anybody");
}

void PublisherAccess::take(const ServerConfig& config) {
  const auto before = std::exchange(accounts_, {});
  for (PublisherAccount& account : resp_settings_of(config).publishers) {
    const Fingerprint credential = fingerprint_of(feed_, account.credential);
    if (!before.contains(credential) && is_revoked(roster_, credential)) put_back_.insert(credential);
    accounts_[credential] = std::move(account);
  }
  open_ = open_ && accounts_.empty();
  forgotten_ = config.forgotten_publishers;
}

void PublisherAccess::committed(const PublisherRoster& roster) {
  const std::scoped_lock lock(mutex_);
  if (roster == roster_) return;
  roster_ = roster;
  std::erase_if(put_back_, [&](Fingerprint credential) { return !is_revoked(roster_, credential); });
  announce();
}

void PublisherAccess::announce() const {
  if (open_ || !listener_) return;
  std::vector<PublisherAccount> admitted;
  for (const auto& [credential, account] : accounts_) {
    if (!is_revoked(roster_, credential)) {
      admitted.push_back(account);
    } else if (!put_back_.contains(credential)) {
      spdlog::warn("the feed has revoked the credential of publisher {}: give it a new one", account.name);
    }
  }
  listener_(std::move(admitted));
}

ListedCredentials PublisherAccess::listed() const {
  const std::scoped_lock lock(mutex_);
  ListedCredentials listed;
  for (const auto& [credential, account] : accounts_) listed[credential] = put_back_.contains(credential);
  return listed;
}

void PublisherAccess::update(PublisherRoster& roster, std::span<const ListedCredentials> heard) const {
  const std::scoped_lock lock(mutex_);
  std::map<Fingerprint, std::string> own;
  for (const auto& [credential, account] : accounts_) own[credential] = account.name;
  update_roster(roster, own, heard, servers_);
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
    if (!is_revoked(roster_, credential)) names.erase(account.name);
  }
  names.erase("");
  return names;
}

}  // namespace kestrel::server
