#include "server/peers/air_rank.h"

#include <fmt/core.h>

#include <algorithm>

namespace kestrel::peers {

void write_air_rank(Writer& out, const AirRank& rank) {
  out.varint(rank.key_serial);
  out.varint(rank.lineage);
}

AirRank read_air_rank(Reader& in) {
  return {.key_serial = in.bounded<std::uint32_t>(), .lineage = in.varint()};
}

bool supersedes(const AirRank& heard, const AirRank& committed) {
  return heard.key_serial >= committed.key_serial && heard.lineage > committed.lineage;
}

std::string why_ignored(std::uint32_t key_serial, const AirRank& committed, const AirRank& heard) {
  if (supersedes(heard, committed)) {
    return fmt::format(
        "lineage {} has been heard on the air, and terminals ignore this server's lineage {}: use the other "
        "site, or stop it and restore here",
        heard.lineage, committed.lineage);
  }
  const std::uint32_t current = std::max(committed.key_serial, heard.key_serial);
  if (key_serial >= current) return "";
  return fmt::format("signing key {} is retired: install key {} and send SIGHUP", key_serial, current);
}

}  // namespace kestrel::peers
