#include "terminal/reception/seat_watch.h"

#include <fmt/core.h>

namespace kestrel::core {

SeatWatch::SeatWatch(const CoreSettings& settings, std::uint32_t least_key_serial)
    : keyring_(settings.feed, settings.root_key, settings.seat, least_key_serial),
      on_learnt_(settings.on_learnt) {
  if (!settings.learnt.empty()) keyring_.recall(settings.learnt);
}

std::optional<ByteView> SeatWatch::open(ByteView datagram, Instant arrival) {
  keyring_.pass_time(arrival);
  const std::optional<ByteView> plain = keyring_.open(datagram);
  if (wire::is_enciphered(datagram)) {
    heard_cipher_ = true;
    const ChannelIndex channel = datagram[wire::kChannelOffset];
    if (channel < kMaxChannels) locked_out_[channel] = plain ? std::nullopt : std::optional(arrival);
  } else if (!plain && on_learnt_) {
    if (std::optional<Bytes> news = keyring_.take_news()) on_learnt_(std::move(*news));
  }
  return plain;
}

ChannelSet SeatWatch::unpaid() const {
  // Any stray packet may claim to be enciphered, but a key comes only under the feed's signature.
  return heard_cipher_ && keyring_.has_had_key() ? ChannelSet::every() - keyring_.package() : ChannelSet();
}

std::optional<Pending> SeatWatch::trouble(ChannelIndex channel, Instant now) const {
  const std::optional<Instant> locked_out = locked_out_[channel];
  if (!unpaid().has(channel) && (!locked_out || now - *locked_out > std::chrono::seconds(3)))
    return std::nullopt;
  if (keyring_.hears_other_feed())
    return Pending{Condition::kOtherFeed, "only another feed, which is encrypted, is on this line"};
  const std::optional<cipher::Seat> seat = keyring_.seat();
  if (!seat) {
    return Pending{
        Condition::kNotEntitled,
        "the air is encrypted: put a seat.key from the feed's operator beside the terminal's file"};
  }
  if (unpaid().has(channel) || package().empty())
    return Pending{Condition::kNotEntitled,
                   fmt::format("seat {} is not entitled: ask the feed's operator", *seat)};
  return Pending{
      Condition::kAwaitingKey,
      "waiting for the seat's key. After a restore, or over a week off, that can take some minutes"};
}

}  // namespace kestrel::core
