#include "format/wire/seal_checker.h"

namespace kestrel::wire {

bool SealChecker::has_key_of(const Seal& seal) const {
  return key_ && seal.key_serial == key_serial_ && (!seal.label.with_certificate || seal.key == *key_);
}

void SealChecker::retire_keys_below(std::uint32_t serial) {
  if (serial <= key_serial_) return;
  key_serial_ = serial;
  key_.reset();
  // The retired key may have named seals that claim the new one.
  previewed_.clear();
  next_manifest_.reset();
}

void SealChecker::pass_time(Instant now) {
  const Instant before = now_.value_or(now);
  now_ = std::max(now, before);
  spent_ -= std::min(spent_, *now_ - before);
}

bool SealChecker::holds(const std::function<bool()>& check) {
  constexpr Duration kSecond = std::chrono::seconds(1);
  if (spent_ >= kSecond) return false;
  if (check()) return true;
  if (now_) spent_ += kSecond / kMostFailedChecks;
  return false;
}

bool SealChecker::is_signed(const PublicKey& key, const Seal& seal) {
  return holds([&] {
    ++signatures_checked_;
    return is_signed_by(key, seal.digest, seal.signature);
  });
}

void SealChecker::preview(const Seal& seal) {
  const ShortDigest digest = shorten(seal.digest);
  if (!has_key_of(seal) || (!previewed_.contains(digest) && !is_signed(key_.value(), seal))) return;
  previewed_.insert(digest);
  if (seal.label.chained) previewed_.insert(seal.link);
}

SealChecker::Verdict SealChecker::check(const Seal& seal) {
  if (seal.key_serial < key_serial_) return Verdict::kFalse;
  if (has_key_of(seal)) {
    const ShortDigest digest = shorten(seal.digest);
    const bool is_named = digest == next_manifest_ || previewed_.contains(digest);
    if (!is_named && !is_signed(key_.value(), seal)) return Verdict::kFalse;
  } else {
    if (!seal.label.with_certificate) return Verdict::kBeforeKey;
    if (!holds([&] { return is_certified_by(root_, feed_, seal.key, seal.key_serial, seal.certificate); }) ||
        !is_signed(seal.key, seal))
      return Verdict::kFalse;
    retire_keys_below(seal.key_serial);
    key_ = seal.key;
  }
  if (seal.label.traffic == Traffic::kBulk && seal.label.chained) next_manifest_ = seal.link;
  return Verdict::kTrue;
}

}  // namespace kestrel::wire
