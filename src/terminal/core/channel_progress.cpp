// Puts into words why a channel, or a read of it, has no answer yet.
#include <fmt/format.h>

#include "terminal/core/expected_wait.h"
#include "terminal/core/heard_channel.h"

namespace kestrel::core {
namespace {

/// How long a terminal that has just started calls silence "tuning in".
constexpr Duration kPatienceAtStart = std::chrono::seconds(2);
constexpr const char* kNewerCoding =
    "the air is in a later coding than this release can read: upgrade the terminal";

}  // namespace

Pending HeardChannel::reception_trouble(bool all_groups, Instant now) const {
  const bool is_losing =
      repairs_[kFirstSection].is_losing() || (all_groups && repairs_[kOtherSection].is_losing());
  // The same loss keeps its name through the seconds in which no report comes whole.
  const std::optional<Pending> trouble =
      signal_.trouble(now, is_losing ? std::optional(describe_losing()) : std::nullopt);
  if (trouble && (trouble->condition != Condition::kNoSignal || now - feed_.started() > kPatienceAtStart))
    return *trouble;
  if (is_losing) return describe_losing();
  if (feed_.clock().heard() && tuner_.silent(now))
    return {Condition::kNoSignal, "no new version has come for too long"};
  if (tuner_.outdated(now)) return {Condition::kUnknownFormat, kNewerCoding};
  // What aired before a terminal began to listen was not missed.
  if (!feed_.clock().heard() || last_stamp_ <= feed_.clock().earliest_answer())
    return {Condition::kTuningIn, "tuning in"};
  if (is_at(tuner_.version(), all_groups, now))
    return {Condition::kGap, "it is behind the terminal's other channels"};
  return describe_gap(tuner_.repair_time(all_groups), tuner_.beacon(), losses_.loss());
}

std::string HeardChannel::cache_advice() const {
  const std::uint64_t planned = tuner_.beacon().cache_bytes;
  if (feed_.settings().cache_bytes >= planned) return {};
  return fmt::format(". The feed plans for a cache of {} bytes, so raise cache_bytes", planned);
}

Pending HeardChannel::progress(const Read& read, const std::optional<Pending>& hindered, bool in_hand,
                               Instant now) const {
  const bool all_groups = read.choice() && read.choice()->needs_other_section();
  std::optional<Duration> between_skips = repairs_[kFirstSection].time_between_skips(now);
  if (!between_skips && all_groups) between_skips = repairs_[kOtherSection].time_between_skips(now);
  Pending pending = heard_cache() != nullptr
                        ? describe_wait(read, *heard_cache(), tuner_.beacon(), losses_.loss(), between_skips)
                        : Pending{.records_wanted = read.query().keys.size()};
  if (in_hand) pending.expected_wait = {};
  const bool reloads =
      hindered ? hindered->condition == Condition::kGap || hindered->condition == Condition::kWeakSignal
               : !in_hand;
  if (const std::optional<std::size_t> passed = tuner_.passed_report_bytes(now); passed && reloads) {
    pending.condition = Condition::kGap;
    pending.reason = fmt::format("the cache had no room for a report of {} bytes, and is reloading{}",
                                 *passed, cache_advice());
    return pending;
  }
  const auto has_skipped = [&](Section section) {
    return repairs_[section].has_skipped(tuner_.beacon().cycle, now);
  };
  const bool skipped = has_skipped(kFirstSection) || (all_groups && has_skipped(kOtherSection));
  const std::string advice = skipped ? cache_advice() : "";
  const std::string setback = skipped ? ", after a fade or packet loss that outlasted repair" + advice : "";
  pending.reason += pending.condition == Condition::kCollecting ? setback : advice;
  // A gap, or a short silence, is then only a symptom.
  const bool symptom = !hindered || hindered->condition == Condition::kGap ||
                       (hindered->condition == Condition::kNoSignal && !signal_.trouble(now));
  if (pending.condition == Condition::kWeakSignal && !in_hand && symptom) return pending;
  if (hindered) {
    std::tie(pending.condition, pending.reason) = std::tie(hindered->condition, hindered->reason);
    if (reloads && !in_hand) pending.reason += setback;
    pending.expected_wait = hindered->condition == Condition::kWeakSignal
                                ? Duration()
                                : std::max(pending.expected_wait, hindered->expected_wait);
  } else if (in_hand) {
    pending.condition = Condition::kAwaitingTime;
    pending.reason = "waiting for the time that the snapshot names";
  } else if (tuner_.outdated(now)) {
    pending.condition = Condition::kUnknownFormat;
    pending.reason = kNewerCoding;
  } else if (signal_.is_weak()) {
    pending.reason += ", through packet loss that spoils nearly every report";
  }
  return pending;
}

}  // namespace kestrel::core
