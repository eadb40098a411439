// Which site each server stands in, and how far apart the sites are.
#pragma once

#include <vector>

#include "base/record/basics.h"

namespace kestrel::lab::bench {

class Sites {
 public:
  /// `sizes` has the number of servers in each site. The round trips are from the first site to each later
  /// one, then from the second, and so on. None means no distance. Throws InputError.
  Sites(const std::vector<std::size_t>& sizes, const std::vector<double>& round_trips_ms);

  [[nodiscard]] std::size_t count() const { return delays_.size(); }
  [[nodiscard]] std::size_t servers() const { return site_of_.size(); }
  [[nodiscard]] std::size_t site_of(std::size_t server) const { return site_of_.at(server); }
  [[nodiscard]] std::vector<std::size_t> servers_in(std::size_t site) const;
  /// One way, between two servers.
  [[nodiscard]] Duration delay(std::size_t from, std::size_t to) const {
    return delays_[site_of(from)][site_of(to)];
  }
  /// Every server, with the sites taking turns.
  [[nodiscard]] std::vector<std::size_t> interleaved() const;

 private:
  std::vector<std::size_t> site_of_;
  std::vector<std::vector<Duration>> delays_;
};

}  // namespace kestrel::lab::bench
