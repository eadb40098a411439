#include "server/resp/resend_risk.h"

#include <algorithm>
#include <charconv>

#include "server/resp/request_parser.h"

namespace kestrel::resp {
namespace {

/// A library sends its resends together, but the network may hold some back for a moment.
constexpr unsigned kTicksForResends = 3;
constexpr unsigned kFirstResendingRedisPy = 6;

}  // namespace

void ResendRisk::describe_library(std::string_view attribute, std::string_view value) {
  if (is_named(attribute, "lib-ver")) std::from_chars(value.begin(), value.end(), major_version_);
  if (!is_named(attribute, "lib-name")) return;
  if (value.starts_with("go-redis")) library_ = Library::kGoRedis;
  if (value.starts_with("ioredis") || value.starts_with("Lettuce")) library_ = Library::kReconnects;
  if (value.starts_with("redis-py")) library_ = Library::kRedisPy;
}

void ResendRisk::tick() {
  if (wrote_) ticks_since_write_ = std::min(ticks_since_write_ + 1, kTicksForResends);
}

void ResendRisk::came_to_rest() { past_resends_ = ticks_since_write_ == kTicksForResends; }

bool ResendRisk::present() const {
  if (library_ == Library::kOther) return false;
  if (library_ == Library::kRedisPy && major_version_ > 0 && major_version_ < kFirstResendingRedisPy)
    return false;
  return library_ == Library::kGoRedis || !past_resends_;
}

}  // namespace kestrel::resp
