#include "server/engine/publisher_access.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/record/text.h"
#include "server/publishers/access.h"

namespace kestrel::engine {

PublisherAccess::PublisherAccess(const settings::ServerConfig& config) : feed_(config.feed), config_(config) {
  reload(config);
}

void PublisherAccess::tell(Listener listener) {
  const std::scoped_lock lock(mutex_);
  listener_ = std::move(listener);
  announce();
}

void PublisherAccess::committed(const publishers::PublisherTable& table) {
  const std::scoped_lock lock(mutex_);
  if (table == table_) return;
  table_ = table;
  announce();
}

publishers::PublisherTable PublisherAccess::table() const {
  const std::scoped_lock lock(mutex_);
  return table_.value_or(publishers::PublisherTable());
}

void PublisherAccess::reload(const settings::ServerConfig& config) {
  const std::scoped_lock lock(mutex_);
  if (!listed_.sections.empty() && config.publishers.sections.empty())
    spdlog::warn("deleting [[publishers]] revokes nobody. `kestrel publisher remove` does that");
  listed_ = config.publishers;
  listed_digest_ = digest_of(listed_, feed_);
  announce();
}

void PublisherAccess::announce() const {
  if (!listener_ || (listed_.sections.empty() && (!table_ || table_->is_open()))) return;
  if (!table_) return listener_({});
  // Those that are about to be entered may log in meanwhile. The broadcaster takes no write until they are.
  listener_(publishers::accounts_of(table_->revision > 0 ? *table_
                                                         : with_first_publishers(*table_, listed_, feed_)));
}

bool PublisherAccess::lists_publishers() const {
  const std::scoped_lock lock(mutex_);
  return !listed_.sections.empty();
}

std::uint64_t PublisherAccess::listed_digest() const {
  const std::scoped_lock lock(mutex_);
  return listed_digest_;
}

std::string PublisherAccess::enter_first(publishers::PublisherTable& table,
                                         std::span<const peers::Heartbeat> others) const {
  const std::scoped_lock lock(mutex_);
  for (const peers::Heartbeat& other : others) {
    if (other.listed_publishers == listed_digest_) continue;
    return fmt::format(
        "the feed's first publishers come from the servers' settings, and those of {} differ from the "
        "broadcaster's. Give all the same [[publishers]] and forgotten_publishers, and send SIGHUP",
        other.name);
  }
  if (table.is_open() && listed_.sections.empty()) return {};
  if (others.size() < config_.current_servers().size() / 2)
    return "too few servers are in touch to agree on the feed's first publishers";
  table = with_first_publishers(std::move(table), listed_, feed_);
  return {};
}

std::string PublisherAccess::fault() const {
  const std::scoped_lock lock(mutex_);
  if (!table_ || table_->revision == 0) return {};
  const std::optional<std::string> name = first_difference(*table_, listed_, feed_);
  if (!name) return {};
  return fmt::format(
      "has settings that differ from the log about publisher {}, and they have no effect. Change publishers "
      "with `kestrel publisher`, delete [[publishers]] and forgotten_publishers from the file, and send "
      "SIGHUP",
      in_quotes(*name));
}

void PublisherAccess::count_writes(const Batch& batch) {
  const std::scoped_lock lock(mutex_);
  writes_[batch.publisher] += batch.commands.writes();
}

std::map<std::string, std::uint64_t> PublisherAccess::writes() const {
  const std::scoped_lock lock(mutex_);
  return writes_;
}

}  // namespace kestrel::engine
