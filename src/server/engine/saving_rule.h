// Which servers must hold something before it counts as saved. etcd's quorum is not enough, since its voters
// shrink for the sake of availability, and may all be at one site.
#pragma once

#include <map>

#include "base/config/server_list.h"
#include "base/record/basics.h"

namespace kestrel::engine {

/// How far each server holds the versions, by its name.
using HeldVersions = std::map<std::string, Version, std::less<>>;

/// It takes a majority of the listed servers, and two sites unless every server of the others is off.
struct SavingRule {
  std::vector<config::ServerAddress> servers;
  std::vector<std::string> off;        ///< By their own word or the operator's. Silence never shows that.
  std::vector<std::string> unstarted;  ///< Added servers make a majority larger only once they have voted.

  /// The last version that enough servers hold, or zero.
  [[nodiscard]] Version saved(const HeldVersions& held) const;
  /// For the operator: whom that version waits for.
  [[nodiscard]] std::string explain(const HeldVersions& held, Version unsaved) const;
  [[nodiscard]] bool has_several_sites() const;
  /// Whether it has several sites, and all but one are off.
  [[nodiscard]] bool has_one_site_left() const;
};

}  // namespace kestrel::engine
