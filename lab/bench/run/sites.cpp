#include "lab/bench/run/sites.h"

#include <fmt/format.h>

namespace kestrel::lab::bench {

Sites::Sites(const std::vector<std::size_t>& sizes, const std::vector<double>& round_trips_ms)
    : delays_(sizes.size(), std::vector<Duration>(sizes.size())) {
  for (std::size_t site = 0; site < count(); ++site) site_of_.insert(site_of_.end(), sizes[site], site);
  if (round_trips_ms.empty()) return;
  if (const std::size_t pairs = count() * (count() - 1) / 2; round_trips_ms.size() != pairs) {
    throw InputError(fmt::format("{} sites need {} round trips, and --round-trips gives {}", count(), pairs,
                                 round_trips_ms.size()));
  }
  auto round_trip = round_trips_ms.begin();
  for (std::size_t one = 0; one < count(); ++one) {
    for (std::size_t other = one + 1; other < count(); ++other)
      delays_[one][other] = delays_[other][one] = from_seconds(*round_trip++ / 1000) / 2;
  }
}

std::vector<std::size_t> Sites::servers_in(std::size_t site) const {
  std::vector<std::size_t> members;
  for (std::size_t server = 0; server < servers(); ++server) {
    if (site_of_[server] == site) members.push_back(server);
  }
  return members;
}

std::vector<std::size_t> Sites::interleaved() const {
  std::vector<std::size_t> order;
  for (std::size_t round = 0; order.size() < servers(); ++round) {
    for (std::size_t site = 0; site < count(); ++site) {
      if (const auto members = servers_in(site); round < members.size()) order.push_back(members[round]);
    }
  }
  return order;
}

}  // namespace kestrel::lab::bench
