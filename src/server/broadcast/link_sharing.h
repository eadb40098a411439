// Shares one link among a feed's channels, by need. Rates are in bytes of air a second.
#pragma once

#include "base/record/channel_table.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

/// What one channel has to air.
struct AirNeed {
  double changes = 0;          ///< The rate of its reports' own bytes.
  double reports = 0;          ///< The same with their signatures, parity and repair.
  double market_bytes = 0;     ///< Every record once.
  double lasting_changes = 0;  ///< The first again, but for passing bursts.
  double upkeep = 0;           ///< The rate of its models and old values, which does not go with its size.
};

/// What one channel of several plans with. Its reports may still take the whole link for a moment.
struct LinkShare {
  double for_repair = 1;      ///< The part of its rate by which its repair is sized.
  double for_signatures = 1;  ///< The same for its signatures and beacons.
  double for_pages = 1;       ///< The same for its models, hot records and old values.
  /// A small channel plans its models and its old values as if it had so many times its air.
  double models_scale = 1;
  double history_scale = 1;
  double page_rate = 0;  ///< What it gets for all but reports and repair.
  double pace = 1;       ///< That as a share of what a sender with time to spare would give it.
  double turn_bytes =
      0;  ///< The market that would turn as the feed's does, on the link that sizes its repair.
  std::size_t cache_bytes = 0;  ///< Its part of the cache, in the kind of terminal that has least for it.
  std::size_t whole_cache_bytes = 0;  ///< The smallest cache that hears it.
};

/// In bits a second: the channel's cap, or the link's rate.
std::uint64_t capped_rate(const AirSettings& link, const ChannelTable& table, ChannelIndex channel);
/// The settings of one channel's Broadcaster. Its rate is its cap, if it has one.
AirSettings channel_settings(AirSettings link, const ChannelTable& table, ChannelIndex channel);

/// The declared kinds, and one with the usual cache that hears whatever channels they leave out.
std::vector<TerminalKind> terminal_kinds(const AirSettings& link, const ChannelTable& table);
ChannelSet channels_of(const TerminalKind& kind, const ChannelTable& table);

/// The disks share what the reports leave of `rate`. As far as caps allow, the channels of one kind of
/// terminal have one cycle, which is shorter for a kind that can keep less of them.
std::vector<LinkShare> share_link(const AirSettings& link, const ChannelTable& table, double rate,
                                  std::span<const AirNeed> needs);

}  // namespace kestrel::broadcast
