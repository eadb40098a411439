#include "terminal/core/answer_gate.h"

#include <fmt/format.h>

namespace kestrel::core {
namespace {

constexpr const char* kSetBack = "the servers have set their clock back";

/// Channels are tuned by number, and a rebuild or a restore can give a number to another.
std::optional<Pending> naming_trouble(const CoreSettings& settings, const Schema* schema) {
  if (settings.hears_all || schema == nullptr) return std::nullopt;
  const std::vector<std::string>& names = settings.channel_names;
  for (const ChannelIndex index :
       settings.channels & schema->channels.all() & ChannelSet::first(names.size())) {
    if (schema->channels.name(index) == names[index]) continue;
    return Pending{
        Condition::kOtherFeed,
        fmt::format(
            "the terminal file's feed_channels has {} where the feed has {}: ask its operator for a new file",
            names[index], schema->channels.name(index))};
  }
  return std::nullopt;
}

}  // namespace

Duration AnswerGate::oldest_allowed(ChannelSet channels) const {
  return oldest_snapshot(channels_.longest_cycle(channels)) - clock_.doubt();
}

std::optional<Pending> AnswerGate::clock_trouble(FeedTime time, Duration oldest, Instant now) const {
  const double age = seconds(clock_.age(time, now));
  const double skew = seconds(clock_.skew());
  if (oldest <= Duration::zero()) {
    return Pending{
        Condition::kClockSkew,
        fmt::format("clock_bound_ms lets this machine's clock be {:.1f} s slow, and no answer may be older "
                    "than {:.1f} s: set the clock and lower the bound",
                    seconds(clock_.doubt()), seconds(oldest + clock_.doubt()))};
  }
  if (clock_.agreed() && age <= seconds(oldest)) return std::nullopt;
  const char* cure = clock_.synchronised()
                         ? "This clock is synchronised, so check the servers' clocks"
                         : "If this clock is wrong, set it. If it has been set, restart with --trust-clock";
  if (!clock_.agreed() && skew < 0) {
    return Pending{Condition::kClockSkew,
                   fmt::format("this machine's clock is {:.1f} s behind the feed. {}", -skew, cure)};
  }
  if (!clock_.agreed() && !clock_.synchronised()) {
    return Pending{
        Condition::kClockSkew,
        fmt::format("this machine's clock is {:.1f} s ahead of the feed, or the link is that late. {}", skew,
                    cure)};
  }
  return Pending{
      Condition::kTooOld,
      fmt::format(
          "the newest version heard is {:.0f} s old by this machine's clock, so the link may be late. {}",
          age, cure)};
}

std::optional<Pending> AnswerGate::reception_trouble(const Touched& touched, Instant now) const {
  const Version version = channels_.lead().tuner().version();
  for (const ChannelIndex index : touched.channels()) {
    const HeardChannel& channel = *channels_.find(index);
    const bool all_groups = touched.sections[kOtherSection].has(index);
    if (clock_.heard() && channel.is_at(version, all_groups, now)) continue;
    Pending trouble =
        channels_.seat().trouble(index, now).value_or(channel.reception_trouble(all_groups, now));
    if (channels_.excused().has(index) && channel.is_at(channel.tuner().version(), all_groups, now))
      trouble = {.reason = "catching up with its reports, which queue at the sender"};
    const std::shared_ptr<const Schema>& schema = channels_.feed().schema();
    if (schema && index < schema->channels.names.size())
      trouble.reason = fmt::format("channel {}: {}", schema->channels.name(index), trouble.reason);
    return trouble;
  }
  return std::nullopt;
}

std::optional<Pending> AnswerGate::hindrance(const Touched& touched, Instant now) const {
  const FollowedFeed& feed = channels_.feed();
  if (std::optional<Pending> trouble = naming_trouble(feed.settings(), feed.schema().get())) return trouble;
  if (std::optional<Pending> trouble = reception_trouble(touched, now)) return trouble;
  const Commit& head = *channels_.head();
  if (clock_.is_void(head.set_back)) return Pending{Condition::kTuningIn, kSetBack};
  if (std::optional<Pending> trouble = clock_trouble(head.reading(), oldest_allowed(touched), now))
    return trouble;
  return floor_.hindrance(head);
}

void AnswerGate::abort_outdated(Pins& pins, Instant now) const {
  if (pins.empty()) return;
  const Duration oldest = oldest_allowed(channels_.heard());
  pins.abort_if([&](const Commit& commit) { return clock_.age(commit.reading(), now) > oldest; },
                AbortCause::kTooOld, "the snapshot is older than two cycles");
  pins.abort_if([&](const Commit& commit) { return clock_.is_void(commit.set_back); }, AbortCause::kTooOld,
                kSetBack);
  pins.abort_if([&](const Commit& commit) { return !floor_.past_start(commit); }, AbortCause::kTimeMissed,
                "the snapshot names a time before this terminal's start");
  pins.abort_passed_in(channels_.heard());
  pins.abort_outdated_refusals(channels_.feed().lineage().number());
}

}  // namespace kestrel::core
