// Decides which seals are the feed's own, by their signatures or by the chain from one that is.
#pragma once

#include <functional>
#include <set>

#include "format/wire/seal.h"

namespace kestrel::wire {

class SealChecker {
 public:
  enum class Verdict : std::uint8_t { kTrue, kFalse, kBeforeKey };

  /// Refuses signing keys below `least_key_serial`.
  SealChecker(FeedId feed, const PublicKey& root, std::uint32_t least_key_serial)
      : feed_(feed), root_(root), key_serial_(least_key_serial) {}

  /// False seals get so many checks at once, and so many again in each second. That is about a quarter of a
  /// core.
  static constexpr int kMostFailedChecks = 5000;
  /// Once this has been called, any seal that would need a check beyond those counts as false.
  void pass_time(Instant now);

  /// A true seal under a later key retires the present one.
  Verdict check(const Seal& seal);
  /// Call with a drain's seals, newest first, and then check() with each. The first signature that holds does
  /// for all the seals that are chained to it.
  void preview(const Seal& seal);
  void forget_previews() { previewed_.clear(); }

  [[nodiscard]] bool has_key_of(const Seal& seal) const;
  void retire_keys_below(std::uint32_t serial);
  [[nodiscard]] std::uint32_t key_serial() const { return key_serial_; }
  [[nodiscard]] std::uint64_t signatures_checked() const { return signatures_checked_; }

 private:
  bool is_signed(const PublicKey& key, const Seal& seal);
  bool holds(const std::function<bool()>& check);

  FeedId feed_;
  PublicKey root_;
  std::uint32_t key_serial_;
  std::optional<PublicKey> key_;
  std::set<ShortDigest> previewed_;           ///< Those that proved true, and those that they name.
  std::optional<ShortDigest> next_manifest_;  ///< As the last true one named it.
  std::uint64_t signatures_checked_ = 0;
  std::optional<Instant> now_;
  Duration spent_{};  ///< Of a second, by the checks that failed.
};

}  // namespace kestrel::wire
