#include "server/peers/air_rank.h"

#include <fmt/core.h>

#include <algorithm>

namespace kestrel::peers {

void write_air_rank(Writer& out, const AirRank& rank) {
  out.varint(rank.key_serial);
  out.varint(rank.lineage);
  out.varint(rank.latest.origin);
  out.varint(rank.latest.lineage);
  out.varint(rank.guessed ? 1 : 0);
}

AirRank read_air_rank(Reader& in) {
  AirRank rank{.key_serial = in.bounded<std::uint32_t>(), .lineage = in.varint()};
  // The files of releases up to 0.3.0 end here.
  if (in.done()) return {rank.key_serial, rank.lineage, {rank.lineage, rank.lineage}, true};
  rank.latest = {in.varint(), in.varint()};
  rank.guessed = in.bounded(1) == 1;
  return rank;
}

AirRank highest_of(const AirRank& one, const AirRank& other) {
  if (one.key_serial != other.key_serial) return one.key_serial > other.key_serial ? one : other;
  const auto is_within = [](const AirRank& guess, const AirRank& named) {
    return guess.guessed && !named.guessed && guess.latest.lineage <= named.latest.lineage;
  };
  const bool other_is_later = is_within(one, other) || (!is_within(other, one) && one.latest < other.latest);
  AirRank highest = other_is_later ? other : one;
  highest.lineage = std::max(one.lineage, other.lineage);
  return highest;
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
  return fmt::format(
      "signing key {0} is retired: install key {1} and send SIGHUP. If that is lost, make one with `kestrel "
      "rotate-key --above-serial {1}`",
      key_serial, current);
}

}  // namespace kestrel::peers
