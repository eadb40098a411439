// How a Multiplex lets files into the air.
#include "server/broadcast/file_queue.h"
#include "server/broadcast/multiplex.h"

namespace kestrel::broadcast {
namespace {

/// Files wait while any report has waited this long.
constexpr Duration kLongestWaitBesideFiles = std::chrono::milliseconds(500);

}  // namespace

std::shared_ptr<FileQueue> Multiplex::file_queue() {
  if (!files_) files_ = std::make_shared<FileQueue>();
  describe_link_to_files();
  return files_;
}

void Multiplex::describe_link_to_files() {
  FileQueue::Link link{.rate = pacer_.rate()};
  for (const ChannelIndex channel : channels()) {
    const std::optional<Pacer>& own = members_[channel].cap;
    AirSettings fitted{.rate_bits_per_second = cap(channel), .max_packet_bytes = settings_.max_packet_bytes};
    if (own) fitted.fit_packets_to_rate();
    link.rates[channel] = own.value_or(pacer_).rate();
    link.packet_bytes[channel] = fitted.max_packet_bytes;
  }
  files_->set_link(link);
}

void Multiplex::add_files(Instant now, std::vector<Bytes>& datagrams) {
  if (!files_ || !epoch_ || now > lease_end()) return;
  describe_link_to_files();
  for (const ChannelIndex channel : channels()) {
    if ((*this)[channel].backlog().since < now - kLongestWaitBesideFiles) return;
  }
  const auto admit = [&](ChannelIndex channel, std::size_t bytes) {
    if (lone()) return true;  // Its Broadcaster learns of the bytes from left_at().
    if (std::optional<Pacer>& cap = members_[channel].cap) {
      cap->refill(now);
      if (!cap->allows_packet()) return false;
      cap->spend(bytes);
    }
    pacer_.spend(bytes);
    files_air_.add(bytes);  // The disks must plan without it.
    return true;
  };
  files_->take(now, wire::BlockLabel{.epoch = *epoch_, .name = descent_.name}.sender(), admit, datagrams);
}

}  // namespace kestrel::broadcast
