// Which of the air's destinations a server can send to, as far as it knows.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/record/bytes.h"
#include "base/record/channel_set.h"
#include "format/wire/relay_answer.h"

namespace kestrel::failover {

/// What the witnesses behind one destination are telling a server. A silent one adds nothing.
struct WitnessReport {
  std::string behind;  ///< Empty for the feed as a whole, whose air is either read or ignored.
  ChannelSet read;
  ChannelSet unread;
  /// The last version on each channel where one has a signal and a gap.
  std::map<ChannelIndex, Version> gaps;
  /// The newest that one has read whole, on each channel to which one listens. Zero on a channel that is
  /// `read` means that the air comes, but not all of what was published is known to have come with it.
  std::map<ChannelIndex, Version> versions;
  Lineage lineage = 0;  ///< Of those versions.

  bool operator==(const WitnessReport&) const = default;
};

/// Destinations are named by address, since each server may have a list of its own.
struct Reach {
  std::vector<std::string> failing;
  std::vector<std::string> working;    ///< All the others.
  std::vector<std::string> needed;     ///< Those of the failing ones that are not optional.
  std::vector<std::string> proven;     ///< A standby has just probed these, and they work.
  std::vector<std::string> repeating;  ///< These are relays that are repeating its air.
  bool stranded = false;               ///< No destination that serves terminals gets its packets.
  std::vector<std::string> lossy;      ///< These have lately lost most of its air, though they answer.
  std::vector<std::string> resting;    ///< A router's refusal has just made it pause these.
  std::vector<std::string> witnessed;  ///< Their witnesses have left it in no doubt.
  std::vector<WitnessReport> reports;  ///< At first hand, since hearsay that was passed on would never end.
  ChannelSet unserved;                 ///< No destination that serves terminals carries these.
  ChannelSet partly_served;            ///< Some destination that must carry these does not.
  std::string objection;               ///< Why the witnesses let nothing be published, if they do.
  std::multimap<std::string, wire::FurtherRelays> further;  ///< The most that each relay is known to feed.

  /// Whether another server's destination might make up for one at which this server fails.
  [[nodiscard]] bool lacks(const std::string& address) const {
    return !failing.empty() && std::ranges::count(working, address) == 0;
  }
  /// Whether more terminals would hear this server than `other`. Each handover by this rule lets publishing
  /// resume, or raises the number of working destinations without stopping it.
  [[nodiscard]] bool exceeds(const Reach& other) const {
    const auto is_credible = [&](const std::string& address) {
      return !other.lacks(address) || std::ranges::count(proven, address) > 0;
    };
    if (!needed.empty() && other.needed.empty()) return false;
    const bool lists_as_many = working.size() + failing.size() >= other.working.size() + other.failing.size();
    if (needed.empty() && !other.needed.empty() && !working.empty() && lists_as_many)
      return std::ranges::all_of(working, is_credible);
    return !other.failing.empty() && std::ranges::count_if(working, is_credible) > std::ssize(other.working);
  }
  bool operator==(const Reach&) const = default;
};

inline constexpr std::array kAddressListsOfReach{&Reach::failing,   &Reach::working, &Reach::proven,
                                                 &Reach::repeating, &Reach::lossy,   &Reach::resting,
                                                 &Reach::witnessed, &Reach::needed};

/// What the relays have said of themselves, which servers keep for the time when one does not answer.
inline void write_relays(Writer& out, const Reach& reach) {
  out.varint(reach.further.size());
  for (const auto& [address, relays] : reach.further) {
    out.text(address);
    relays.write(out);
  }
}

inline void read_relays(Reader& in, Reach& reach) {
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const std::string address(in.text());
    reach.further.emplace(address, wire::FurtherRelays::read(in));
  }
}

inline void write_reach(Writer& out, const Reach& reach) {
  for (const auto list : kAddressListsOfReach) {
    out.varint((reach.*list).size());
    for (const std::string& address : reach.*list) out.text(address);
  }
  out.varint(reach.stranded ? 1 : 0);
  out.varint(reach.reports.size());
  for (const WitnessReport& report : reach.reports) {
    out.text(report.behind);
    out.varint(report.read.bits());
    out.varint(report.unread.bits());
    for (const auto* versions : {&report.gaps, &report.versions}) {
      out.varint(versions->size());
      for (const auto& [channel, version] : *versions) {
        out.varint(channel);
        out.varint(version);
      }
    }
    out.varint(report.lineage);
  }
  out.varint(reach.unserved.bits());
  out.varint(reach.partly_served.bits());
  out.text(reach.objection);
  write_relays(out, reach);
}

inline Reach read_reach(Reader& in) {
  const auto channels = [&] { return ChannelSet::from_bits(in.bounded<std::uint16_t>()); };
  const auto versions = [&] {
    std::map<ChannelIndex, Version> all;
    for (auto left = in.bounded(kMaxChannels); left > 0; --left) {
      const auto channel = in.bounded<ChannelIndex>(kMaxChannels - 1);
      all[channel] = in.varint();
    }
    return all;
  };
  Reach reach;
  for (const auto list : kAddressListsOfReach) {
    for (auto left = in.bounded(in.remaining()); left > 0; --left) (reach.*list).emplace_back(in.text());
  }
  reach.stranded = in.bounded(1) == 1;
  for (auto left = in.bounded(in.remaining()); left > 0; --left)
    reach.reports.push_back(
        {std::string(in.text()), channels(), channels(), versions(), versions(), in.varint()});
  reach.unserved = channels();
  reach.partly_served = channels();
  reach.objection = in.text();
  read_relays(in, reach);
  return reach;
}

}  // namespace kestrel::failover
