#include "server/engine/saving_rule.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::engine {
namespace {

struct Shortage {
  bool lacks_majority = false;
  std::vector<std::string_view> awaited;  ///< Empty if the version is saved.
};

Shortage shortage_at(const SavingRule& rule, const HeldVersions& held, Version version) {
  const auto holds = [&](const config::ServerAddress& server) {
    const auto found = held.find(server.name);
    return found != held.end() && found->second >= version;
  };
  const auto counts = [&](const config::ServerAddress& server) {
    return holds(server) || std::ranges::count(rule.unstarted, server.name) == 0;
  };
  Shortage shortage{2 * std::ranges::count_if(rule.servers, holds) <=
                    std::ranges::count_if(rule.servers, counts)};
  const auto first = std::ranges::find_if(rule.servers, holds);
  for (const config::ServerAddress& server : rule.servers) {
    if (shortage.lacks_majority) {
      if (!holds(server)) shortage.awaited.emplace_back(server.name);
    } else if (server.site != first->site) {
      if (holds(server)) return {};
      if (std::ranges::count(rule.off, server.name) == 0) shortage.awaited.emplace_back(server.name);
    }
  }
  return shortage;
}

}  // namespace

Version SavingRule::saved(const HeldVersions& held) const {
  Version last = 0;
  for (const auto& [name, version] : held) {
    if (version > last && shortage_at(*this, held, version).awaited.empty()) last = version;
  }
  return last;
}

std::string SavingRule::explain(const HeldVersions& held, Version unsaved) const {
  const Shortage shortage = shortage_at(*this, held, unsaved);
  if (shortage.lacks_majority)
    return fmt::format("too few servers hold the latest updates: waiting for {}",
                       fmt::join(shortage.awaited, ", "));
  return fmt::format(
      "no second site holds the latest updates: waiting for {}. To go on with one site, switch {} off and "
      "run "
      "`kestrel replace --config server.toml {} --confirm-off`",
      fmt::join(shortage.awaited, " or "), shortage.awaited.size() == 1 ? "it" : "them",
      fmt::join(shortage.awaited, " "));
}

bool SavingRule::has_several_sites() const {
  return std::ranges::adjacent_find(servers, std::not_equal_to(), &config::ServerAddress::site) !=
         servers.end();
}

bool SavingRule::has_one_site_left() const {
  SavingRule running{servers};
  std::erase_if(running.servers, [&](const config::ServerAddress& server) {
    return std::ranges::count(off, server.name) > 0;
  });
  return has_several_sites() && !running.has_several_sites();
}

}  // namespace kestrel::engine
