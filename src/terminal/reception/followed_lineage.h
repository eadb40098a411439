// Which lineage a terminal follows, and whether a cache of an earlier one is part of its history.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "format/wire/seal.h"

namespace kestrel::core {

class FollowedLineage {
 public:
  enum class Standing : std::uint8_t { kIgnored, kPresent, kLater };

  FollowedLineage(LineageRank rank, LineageName name)
      : origin_(rank.origin), heard_{.lineage = rank.lineage, .name = name} {}

  [[nodiscard]] Lineage number() const { return heard_.lineage; }
  [[nodiscard]] Lineage origin() const { return origin_; }
  [[nodiscard]] LineageName name() const { return heard_.name; }

  [[nodiscard]] Standing standing_of(LineageRank rank, LineageName name) const {
    if (rank.lineage < number() || rank.origin < origin_) return Standing::kIgnored;
    if (rank.lineage > number()) return Standing::kLater;
    if (name == heard_.name) return Standing::kPresent;
    // Two histories under one number have no order, so the first stays. An earlier release saved no name.
    return heard_.name == 0 ? Standing::kLater : Standing::kIgnored;
  }

  /// Moves to a later lineage. A cache is then in doubt, if that lineage may have inherited it.
  void move_to(LineageRank rank, LineageName name, bool has_cache) {
    if (!in_doubt_) in_doubt_ = heard_;
    if (!has_cache || rank.origin != origin_ || in_doubt_->name == 0) in_doubt_.reset();
    if (std::exchange(origin_, rank.origin) != rank.origin) versions_lost_ = 0;
    heard_ = {.lineage = rank.lineage, .name = name};
  }

  /// Call before taking anything of the present lineage.
  void note(Version reach, Epoch epoch) {
    heard_.last = std::max(heard_.last, reach);
    heard_.epoch = std::max(heard_.epoch, epoch);
  }

  /// While it is, nothing may be added to the cache or served from it.
  [[nodiscard]] bool cache_in_doubt() const { return in_doubt_.has_value(); }
  /// The lineage that the cache was filled from, as far as the terminal has heard it.
  [[nodiscard]] Ancestor source_of_cache() const { return in_doubt_.value_or(heard_); }

  /// Ends the doubt, and says whether the present lineage has inherited all that the terminal had heard.
  bool inherits(const std::vector<Ancestor>& ancestors) {
    const Ancestor held = source_of_cache();
    in_doubt_.reset();
    versions_lost_ += held.last - std::min(held.last, most_inherited(held, ancestors));
    return std::ranges::any_of(ancestors, [&](const Ancestor& each) {
      return each.lineage == held.lineage && each.name == held.name && held.last <= each.last &&
             held.epoch <= each.epoch;
    });
  }

  /// How many versions that the terminal heard are known to be gone from the servers, with no restore since.
  [[nodiscard]] Version versions_lost() const { return versions_lost_; }

 private:
  /// The air names only the latest ancestors and one earlier one, so the absence of `held` may show nothing.
  [[nodiscard]] Version most_inherited(const Ancestor& held, const std::vector<Ancestor>& ancestors) const {
    if (ancestors.empty()) return heard_.last;
    const auto later = std::ranges::upper_bound(ancestors, held.lineage, {}, &Ancestor::lineage);
    if (later == ancestors.begin()) return later->last;
    const auto source = std::prev(later);
    const bool may_be_unnamed =
        source->lineage != held.lineage && source == ancestors.begin() && later != ancestors.end();
    return may_be_unnamed ? later->last : source->last;
  }

  Lineage origin_;
  Ancestor heard_;
  std::optional<Ancestor> in_doubt_;
  Version versions_lost_ = 0;
};

}  // namespace kestrel::core
