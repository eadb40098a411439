#include "tools/loader/own_marks.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/drop_mark.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

std::optional<loads::Membership> unproven_drop(std::string_view key, const FeedView& feed) {
  const std::optional<loads::Membership> drop = loads::Membership::drop_in(feed.listers_of(key));
  return drop && !drop->is_loaded && !drop->is_spared ? drop : std::nullopt;
}

}  // namespace

void check_is_mark(std::string_view key, const Value& value, const FeedView& feed) {
  if (!has_value(value) ||
      (loads::Membership::drop_in(feed.listers_of(key)) && day_of_mark(std::get<std::int64_t>(value))))
    return;
  throw LoadRefused(
      Objection::kForeignMark,
      fmt::format("{} has {} in '{}', which is not the feed's mark of a dropped key and would be "
                  "lost. Rebuild the feed with another name for that field. If such values may "
                  "go, clear them with HDEL",
                  in_quotes(key), std::get<std::int64_t>(value), kDropMarkName));
}

void check_proven_mark(std::string_view key, const FeedView& feed, const Checks& overruled) {
  if (!unproven_drop(key, feed)) return;
  object_unless(
      overruled, Check::kOldMarks, Objection::kForeignMark,
      fmt::format(
          "{} has a date in '{}' from release 0.5.0, which may be a roll's mark or your own value, and "
          "would be lost. If such dates are your own, rebuild the feed with another name for that field. "
          "If they are all marks, load a file of any source and, just once",
          in_quotes(key), kDropMarkName));
}

void plan_acceptance_of_marks(std::span<const std::string_view> relisted, const FeedView& feed,
                              LoadPlan& plan) {
  for (const std::string& key : feed.records.keys()) {
    const std::optional<loads::Membership> drop = unproven_drop(key, feed);
    if (drop && feed.may_roll(key) && !std::ranges::binary_search(relisted, std::string_view(key)))
      plan.claims.push_back({SourceClaim::Kind::kDrop, feed.state.sources[drop->source].name, key});
  }
}

}  // namespace kestrel::loader
