#include "terminal/core/memory_shares.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace kestrel::core {
namespace {

/// Keys and prices may have grown since the beacon counted them. A margin on the other pages would count as a
/// lack, and the channels with the shortest turns would bear it.
constexpr BySection<double> kPageMargin{1.0625, 1};
/// Each channel has this much in hand, for what comes before the shares are next worked out.
constexpr double kHeadroomBytes = 32'000;

/// Keys and prices keep so much of the room that they share with reports. With more, prices that can never
/// all fit would leave a small, busy channel no room to mend its reports.
constexpr double kPriceFloor = 1.0 / 2;

/// So much of the limit lets followers keep up with tapes, however crowded the cache is.
constexpr double kTapeAllowance = 1.0 / 32;
/// So much more lets those that have fallen behind catch up, on all channels together.
constexpr double kAheadAllowance = 1.0 / 4;

struct Claim {
  double bytes = 0;
  double turn_seconds = 1;
};

/// Meets the claims from `left`, or else leaves each short by what airs in the same time. Returns the rest.
double grant(std::span<const Claim> claims, double left, std::vector<double>& shares) {
  const auto part = [](const Claim& claim, double wait) {
    return claim.bytes * std::max(0.0, 1 - wait / claim.turn_seconds);
  };
  // Newton's method from below. The sum is convex and has one straight piece for each claim.
  double wait = 0;
  for (std::size_t round = 0; round <= claims.size(); ++round) {
    double excess = -left;
    double slope = 0;
    for (const Claim& claim : claims) {
      excess += part(claim, wait);
      if (wait < claim.turn_seconds) slope += claim.bytes / claim.turn_seconds;
    }
    if (excess <= 0 || slope == 0) break;
    wait += excess / slope;
  }
  for (std::size_t at = 0; at < claims.size(); ++at) {
    shares[at] += part(claims[at], wait);
    left -= part(claims[at], wait);
  }
  return std::max(left, 0.0);
}

/// Meets the claims from `left`, or else cuts the largest to one size. Returns the rest.
double grant_smallest_first(std::span<const Claim> claims, double left, std::vector<double>& shares) {
  std::vector<std::size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t at) { return claims[at].bytes; });
  for (std::size_t waiting = order.size(); const std::size_t at : order) {
    const double part = std::min(claims[at].bytes, left / static_cast<double>(waiting--));
    shares[at] += part;
    left -= part;
  }
  return left;
}

double bytes_of(std::span<const Claim> claims) {
  return std::transform_reduce(claims.begin(), claims.end(), 0.0, std::plus(), std::mem_fn(&Claim::bytes));
}

std::vector<Claim> claims_for_pages(std::span<const MemoryNeed> needs, Section section) {
  // A saved cache is not given up merely because its channel's beacon comes last.
  Duration longest = std::chrono::milliseconds(1);
  for (const MemoryNeed& need : needs) longest = std::max(longest, need.pages[section].turn);
  std::vector<Claim> claims;
  for (const MemoryNeed& need : needs) {
    const auto [bytes, turn] = need.pages[section];
    claims.push_back(
        {kPageMargin[section] * static_cast<double>(bytes), seconds(turn > Duration() ? turn : longest)});
  }
  return claims;
}

/// Meets a part of the claims of `tapes`, from at most `most`. Returns what that takes.
double grant_ahead(std::span<const MemoryNeed> needs, double most, std::vector<Claim>& tapes,
                   std::vector<double>& shares) {
  std::vector<Claim> ahead;
  for (const MemoryNeed& need : needs) ahead.push_back({static_cast<double>(need.ahead_bytes)});
  std::vector<double> granted(needs.size());
  const double left = grant(ahead, most, granted);
  for (std::size_t at = 0; at < needs.size(); ++at) {
    shares[at] += granted[at];
    tapes[at].bytes = std::max(tapes[at].bytes - granted[at], 0.0);
  }
  return most - left;
}

}  // namespace

std::vector<std::size_t> share_memory(std::span<const MemoryNeed> all_needs, std::size_t limit) {
  std::vector<MemoryNeed> needs(all_needs.begin(), all_needs.end());
  std::vector<Claim> tapes(needs.size());
  for (std::size_t at = 0; at < needs.size(); ++at) {
    if (!needs[at].is_tape) continue;
    tapes[at].bytes =
        kPageMargin[kFirstSection] * static_cast<double>(needs[at].bytes() - needs[at].fixed_bytes);
    needs[at] = {needs[at].fixed_bytes};
  }
  std::vector<double> shares(needs.size());
  const double allowance = kTapeAllowance * static_cast<double>(limit);
  const double allowed = allowance - grant(tapes, allowance, shares);
  for (std::size_t at = 0; at < needs.size(); ++at)
    tapes[at].bytes = std::max(tapes[at].bytes - shares[at], 0.0);
  std::vector<Claim> fixed;
  std::vector<Claim> logs;
  for (const MemoryNeed& need : needs) {
    fixed.push_back({static_cast<double>(need.fixed_bytes + need.unapplied_bytes) + kHeadroomBytes});
    logs.push_back({static_cast<double>(need.log_bytes - need.unapplied_bytes)});
  }
  double left = grant(fixed, static_cast<double>(limit) - allowed, shares);
  const std::vector<Claim> prices = claims_for_pages(needs, kFirstSection);
  const double floor = std::min(bytes_of(prices), kPriceFloor * left);
  // A quiet channel that lost its reports to another's burst would lose the prices that need them.
  left = grant(prices, floor + grant_smallest_first(logs, left - floor, shares), shares);
  std::vector<Claim> rest = claims_for_pages(needs, kOtherSection);
  // A valuation waits for its last record, so a part of those pages would be of no use to it.
  std::size_t valued = 0;
  for (const MemoryNeed& need : needs) valued += need.valued_bytes;
  for (const auto own_bytes :
       {&MemoryNeed::valued_bytes, &MemoryNeed::kept_bytes, &MemoryNeed::favoured_bytes}) {
    if (own_bytes == &MemoryNeed::valued_bytes && static_cast<double>(valued) > left) continue;
    std::vector<Claim> own = rest;
    for (std::size_t at = 0; at < needs.size(); ++at) {
      own[at].bytes = static_cast<double>(needs[at].*own_bytes);
      rest[at].bytes -= std::min(rest[at].bytes, own[at].bytes);
    }
    left = grant(own, left, shares);
  }
  // Followers take nothing from a market that would fit.
  if (bytes_of(rest) > left + allowed)
    left -=
        grant_ahead(all_needs, std::min(left, kAheadAllowance * static_cast<double>(limit)), tapes, shares);
  grant(tapes, grant(rest, left, shares), shares);

  const double scale = static_cast<double>(limit) / std::max(std::reduce(shares.begin(), shares.end()), 1.0);
  std::vector<std::size_t> bytes(shares.size());
  std::ranges::transform(shares, bytes.begin(),
                         [&](double share) { return static_cast<std::size_t>(share * scale); });
  return bytes;
}

}  // namespace kestrel::core
