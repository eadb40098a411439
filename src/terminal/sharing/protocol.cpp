#include "terminal/sharing/protocol.h"

#include <random>

namespace kestrel::sharing {
namespace {

/// Raise it when a meaning changes and no struct does, as for a new enumerator or other shared memory.
constexpr std::uint32_t kMeanings = 3;

template <class... Call>
constexpr std::uint32_t digest_of_calls() {
  std::uint32_t digest = kMeanings + shape_of<Welcome>() + 3 * shape_of<Failure>();
  ((digest = (digest * 31 + shape_of<Call>()) * 31 + shape_of<typename Call::Result>()), ...);
  return digest;
}

}  // namespace

std::uint32_t protocol_digest() {
  return digest_of_calls<ReadCall, PinCall, RetryCall, WatchCall, LookCall, FeedCall, StatusCall, EventsCall,
                         FinishCall>();
}

std::uint64_t random_secret() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace kestrel::sharing
