#include "server/uplink/moved_address.h"

#include <thread>

namespace kestrel::uplink {
namespace {

constexpr Duration kBetweenLookups = std::chrono::seconds(2);

}  // namespace

std::optional<os::UdpAddress> MovedAddress::look_up(const std::string& named, os::UdpAddress in_use,
                                                    Instant now) try {
  if (found_.valid()) {
    if (found_.wait_for(Duration::zero()) != std::future_status::ready) return std::nullopt;
    const os::UdpAddress found = found_.get();
    const bool has_moved = found != in_use && found.is_multicast() == in_use.is_multicast();
    return has_moved ? std::optional(found) : std::nullopt;
  }
  if (now < due_ || named == in_use.text()) return std::nullopt;
  due_ = now + kBetweenLookups;
  std::packaged_task<os::UdpAddress()> lookup([named] { return os::UdpAddress::parse(named); });
  found_ = lookup.get_future();
  // A silent name server must not hold up the program's end.
  std::thread(std::move(lookup)).detach();
  return std::nullopt;
} catch (const std::exception&) {
  // The name is unknown for now, or no thread could be had. The next lookup may fare better.
  return std::nullopt;
}

}  // namespace kestrel::uplink
