#include "server/peers/air_rank.h"

#include <fmt/core.h>

#include <algorithm>

namespace kestrel::peers {

void write_air_rank(Writer& out, const AirRank& rank) {
  out.varint(rank.key_serial);
  out.varint(rank.lineage);
  out.varint(rank.latest.origin);
  out.varint(rank.latest.lineage);
}

AirRank read_air_rank(Reader& in) {
  AirRank rank{.key_serial = in.bounded<std::uint32_t>(), .lineage = in.varint()};
  // The files of releases up to 0.3.0 end here, and each of their lineages was a site of its own.
  rank.latest = in.done() ? LineageRank{rank.lineage, rank.lineage} : LineageRank{in.varint(), in.varint()};
  return rank;
}

AirRank highest_of(const AirRank& one, const AirRank& other) {
  if (one.key_serial != other.key_serial) return one.key_serial > other.key_serial ? one : other;
  return {one.key_serial, std::max(one.lineage, other.lineage), std::max(one.latest, other.latest)};
}

bool supersedes(const AirRank& heard, const AirRank& committed) {
  return heard.key_serial >= committed.key_serial &&
         (heard.lineage > committed.lineage || heard.latest > committed.latest);
}

std::string why_ignored(std::uint32_t key_serial, const AirRank& committed, const AirRank& heard) {
  if (supersedes(heard, committed) && heard.latest.origin == committed.latest.origin &&
      heard.latest <= committed.latest) {
    return fmt::format(
        "lineage {} of an earlier site has been heard on the air, and some terminals may follow it: stop "
        "that site, and restart all the servers of this one",
        heard.lineage);
  }
  if (supersedes(heard, committed)) {
    return fmt::format(
        "lineage {} has been heard on the air, and terminals ignore this server's lineage {}: use the other "
        "site, or stop it and restore here",
        heard.latest > committed.latest ? heard.latest.lineage : heard.lineage, committed.lineage);
  }
  const std::uint32_t current = std::max(committed.key_serial, heard.key_serial);
  if (key_serial >= current) return "";
  return fmt::format("signing key {} is retired: install key {} and send SIGHUP", key_serial, current);
}

}  // namespace kestrel::peers
