// What a Multiplex adds to its channels' packets on a feed with seats.
#include "base/record/keys_channel.h"
#include "server/broadcast/model_shelf.h"
#include "server/broadcast/multiplex.h"

namespace kestrel::broadcast {

void Multiplex::follow_seats(const seats::SeatState& state) {
  const bool is_first = !cipher_;
  shelf_->stop_lending();
  (cipher_ ? *cipher_ : cipher_.emplace(feed_, key_, settings_.max_packet_bytes)).follow(state);
  if (is_first) change_settings(settings_);
}

void Multiplex::note_finished_splits() {
  if (!cipher_) return;
  const auto splits = static_cast<std::size_t>(
      std::ranges::count_if(stores().schema().channels.routes,
                            [](const KeyRoute& route) { return route.since > 0 && !route.filling(); }));
  for (const ChannelIndex channel : channels()) {
    if (stores().spare_copies(channel) == 0) shelf_->note_splits(stores()[channel], splits);
  }
}

void Multiplex::poll(Instant now, std::vector<Bytes>& datagrams, Duration lead) {
  const std::size_t given = datagrams.size();
  add_keys(now, datagrams);
  add_files(now, datagrams);
  const std::size_t first = datagrams.size();
  for (std::size_t at = given; lone() && at < first; ++at)
    (*this)[kRestChannel].lend_air(wire::air_bytes(datagrams[at]));
  poll_channels(now, datagrams, lead);
  if (cipher_) cipher_->encipher(std::span(datagrams).subspan(first));
}

void Multiplex::add_keys(Instant now, std::vector<Bytes>& datagrams) {
  if (!cipher_ || !epoch_ || now > lease_end()) return;
  const wire::BlockLabel sender{.epoch = *epoch_,
                                .lineage = descent_.rank.lineage,
                                .name = descent_.name,
                                .origin = descent_.rank.origin};
  const auto add = [&, &cipher = *cipher_](seats::Carrier carrier) {
    const std::size_t first = datagrams.size();
    cipher.add_keys(sender, carrier, now, datagrams);
    std::size_t bytes = 0;
    for (const Bytes& datagram : std::span(datagrams).subspan(first)) bytes += wire::air_bytes(datagram);
    pacer_.spend(bytes);
    return bytes;
  };
  for (const ChannelIndex channel : capped()) {
    Pacer& own = members_[channel].cap.value();
    own.refill(now);
    if (own.allows_packet()) own.spend(add({channel, cap(channel)}));
  }
  const ChannelSet sharing = channels() - capped();
  if (!sharing.empty()) add({sharing.size() == 1 ? *sharing.begin() : kKeysChannel, cap(*sharing.begin())});
}

}  // namespace kestrel::broadcast
