#include "lab/bench/check/terminal_promises.h"

#include <deque>

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;

/// Any silence this long is a gap, whatever deadline the terminal keeps.
constexpr Duration kLongestSilence = 2s;
/// A report this far behind a later one cannot have been taken in with it.
constexpr Duration kOneDrain = 250ms;
/// Blocks are spread over time, and may be completed this long after the tap could read them.
constexpr Duration kLongestBlock = 4s;
/// A terminal joins the other channels' groups once one has given it the schema.
constexpr Duration kTimeToJoin = 1s;

/// A run's lineages continue one history, so neither number may ever fall.
struct Moment {
  std::uint64_t lineage = 0;
  std::uint64_t version = 0;

  bool operator==(const Moment&) const = default;
};

Moment highest(Moment one, Moment other) {
  return {std::max(one.lineage, other.lineage), std::max(one.version, other.version)};
}

/// Gaps are judged on one channel at a time.
class Judge {
 public:
  Judge(const TerminalRecord& terminal, ChannelIndex channel, const Evidence& evidence, Findings& findings)
      : terminal_(terminal),
        channel_(channel),
        air_(evidence.air[channel]),
        delay_(evidence.link.delay_of(ChannelSet::only(channel))),
        evidence_(evidence),
        findings_(findings),
        losses_(air_.losses(terminal.dropped)) {}

  void order() {
    std::vector<std::pair<recording::Time, Moment>> floors;  // Every answer raises it, a pinned one too.
    std::vector<const recording::Answered*> answers;
    for (const Life& life : terminal_.lives) {
      for (const recording::Answered& answer : life.answers) answers.push_back(&answer);
    }
    std::ranges::sort(answers, {}, [](const recording::Answered* answer) {
      return std::tuple(made_at(*answer), answer->version, answer->lineage);
    });
    std::map<std::pair<recording::Purpose, std::uint32_t>, Moment> pins;
    for (const recording::Answered* answer : answers) {
      const Moment moment{answer->lineage, answer->version};
      if (answer->step == recording::Step::kSecond) {
        if (pins[{answer->ask.purpose, answer->ask.id}] != moment)
          broke(Promise::kOneVersion, *answer, "its pin moved");
        continue;
      }
      const recording::Time from = answer->step == recording::Step::kWhole ? made_at(*answer) : answer->began;
      const auto later =
          std::ranges::upper_bound(floors, from, {}, &std::pair<recording::Time, Moment>::first);
      const Moment floor = later == floors.begin() ? Moment() : std::prev(later)->second;
      if (highest(moment, floor) != moment) {
        broke(Promise::kNeverBackwards, *answer,
              fmt::format("it had already answered from {} of lineage {}", floor.version, floor.lineage));
      }
      floors.emplace_back(made_at(*answer), floors.empty() ? moment : highest(moment, floors.back().second));
      if (answer->step == recording::Step::kFirst) pins[{answer->ask.purpose, answer->ask.id}] = moment;
    }
  }

  /// An answer is judged on the first channel that it touches.
  void age(const recording::Answered& answer) {
    if (*terminal_.portfolios.at(answer.ask.portfolio).channels.begin() != channel_) return;
    const recording::Time committed = evidence_.publishing.committed_by(answer.version);
    if (!air_.is_of_lineage(answer.version, answer.lineage, answer.at) || committed > answer.at + 1s) {
      broke(Promise::kOneVersion, answer, "no such version had aired");
      return;
    }
    const Duration age = made_at(answer) - committed;
    // A read that is pinned or follows links may touch any channel.
    const PlannedPortfolio& portfolio = terminal_.portfolios.at(answer.ask.portfolio);
    const bool is_plain = answer.step == recording::Step::kWhole && !portfolio.shape.follows;
    Duration allowed{};
    for (const ChannelIndex channel : is_plain ? portfolio.channels : terminal_.heard)
      allowed = std::max(allowed, evidence_.air[channel].meter().oldest_allowed(committed, made_at(answer)));
    if (age > allowed) {
      broke(Promise::kFresh, answer,
            fmt::format("it was {:.1f} s old, and {:.1f} s is allowed", seconds(age), seconds(allowed)));
    }
  }

  /// A pinned snapshot is exempt: no later version, missed or not, bears on its own.
  void gaps(const Life& life, const recording::Answered& answer) {
    if (answer.step != recording::Step::kWhole || !touches(answer)) return;
    const recording::Time at = made_at(answer);
    const auto gap = std::ranges::upper_bound(life.gaps, at, {}, &Gap::told);
    const auto silence = std::ranges::upper_bound(life.silences, at - kLongestSilence, {}, &Spell::from);
    if (gap != life.gaps.begin() && at < std::prev(gap)->open_until && !spared(*std::prev(gap), answer)) {
      broke(Promise::kNothingAfterGap, answer, "a gap was open");
    } else if (silence != life.silences.begin() && at < std::prev(silence)->to) {
      broke(Promise::kNothingAfterGap, answer, "it had been given no packet for 2 s");
    } else if (gap != life.gaps.begin() && !revalidated(*std::prev(gap), answer)) {
      broke(Promise::kNothingAfterGap, answer, "nothing had come to revalidate its cache after a gap");
    }
  }

  /// Looks for versions that the bench kept from the terminal, and that it passed over without a word.
  void unnoticed_gaps(const Life& life) {
    // A terminal may join the other section later than the first, but has by its first answer from it.
    const auto first_whole = std::ranges::find_if(life.answers, [this](const recording::Answered& answer) {
      return answer.step == recording::Step::kWhole && !is_of_prices(answer) && touches(answer);
    });
    // Among several, a channel takes no part in the terminal's version before it is tuned in, or in a gap.
    const std::uint64_t tuned_in = tuned_in_at(life);
    for (std::size_t index = 1; index < life.steps.size(); ++index) {
      const auto& [step, after_gap, prices_only, lacks_prices] = life.steps[index];
      if (after_gap) continue;
      const std::uint64_t before = life.steps[index - 1].readable.version;
      if (terminal_.heard.size() > 1 && (lacks_prices || tuned_in > before)) continue;
      std::optional<std::uint64_t> missed = missed_in(0, before, step);
      if (!missed && !prices_only && first_whole != life.answers.end() && first_whole->version <= before)
        missed = missed_in(1, before, step);
      if (!missed) continue;
      findings_.broke(
          Promise::kNothingAfterGap, step.at,
          fmt::format("terminal {} missed version {} and opened no gap", terminal_.number, *missed));
    }
  }

 private:
  /// A version by which the channel had been tuned in: it gave an answer, or it had had all that this takes.
  [[nodiscard]] std::uint64_t tuned_in_at(const Life& life) const {
    if (life.steps.empty()) return UINT64_MAX;
    const auto first = std::ranges::find_if(life.answers, [this](const recording::Answered& answer) {
      return answer.step == recording::Step::kWhole && touches(answer);
    });
    const std::uint64_t answered = first == life.answers.end() ? UINT64_MAX : first->version;
    // The bench does not know which packets the kernel dropped.
    if (life.usage.kernel_drops > 0) return answered;
    return std::min(answered, air_.tuned_in_at(life.steps.front().readable.at + kTimeToJoin, losses_));
  }

  struct Hole {
    std::uint64_t version = 0;
    std::uint64_t bytes = 0;
  };

  /// When the first of `holes` could be filled. A sum must also make up for the others that aired before it.
  [[nodiscard]] recording::Time repairable(const std::deque<Hole>& holes, std::uint32_t section) const {
    recording::Time filled = recording::Time::max();
    for (std::uint64_t bytes = 0; const Hole& hole : holes) {
      if (filled < air_.first_seen(hole.version)) break;
      bytes += hole.bytes;
      filled = air_.repairable(holes.front().version, section, std::max<std::uint64_t>(bytes, 1), losses_);
    }
    return filled;
  }

  /// A version after `before` of which a section came too late for this step, or too long after a later one.
  [[nodiscard]] std::optional<std::uint64_t> missed_in(std::uint32_t section, std::uint64_t before,
                                                       const recording::Readable& step) const {
    const Duration slack = evidence_.link.jitter + evidence_.link.reorder_delay + kOneDrain;
    recording::Time later_heard = recording::Time::max();
    // The reports of one block arrive as one, with the rows that follow it, so none of them shows that
    // another was missed.
    recording::Time heard_in_block = recording::Time::max();
    std::optional<std::uint32_t> block;
    std::deque<Hole> holes;
    for (auto version = step.version; version > before; --version) {
      const AirRecord::Reception direct = air_.reception(version, section, losses_);
      holes.push_front({version, direct.lost_bytes});
      if (!direct.vouchers || direct.vouchers->second != block)
        later_heard = std::min(later_heard, heard_in_block);
      const auto in_time = [&](recording::Time heard) {
        return heard <= step.at - delay_ && heard - slack <= later_heard;
      };
      if (!in_time(direct.whole) && !in_time(repairable(holes, section))) return version;
      if (direct.lost_bytes == 0) holes.pop_front();
      // One that began in an earlier block ended in a later one than the reports before it.
      const bool in_one_block = direct.vouchers && direct.vouchers->first == direct.vouchers->second;
      heard_in_block = std::min(heard_in_block, direct.whole);
      block = in_one_block ? std::optional(direct.vouchers->first) : std::nullopt;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool touches(const recording::Answered& answer) const {
    return terminal_.portfolios.at(answer.ask.portfolio).channels.has(channel_);
  }

  [[nodiscard]] bool is_of_prices(const recording::Answered& answer) const {
    return terminal_.portfolios.at(answer.ask.portfolio).shape.prices;
  }

  /// Prices have their own section, so a gap in the other does not bear on them.
  [[nodiscard]] bool spared(const Gap& gap, const recording::Answered& answer) const {
    const recording::Time at = made_at(answer);
    return is_of_prices(answer) && std::ranges::any_of(gap.prices_whole, [at](const Spell& spell) {
             return spell.from <= at && at < spell.to;
           });
  }

  bool revalidated(const Gap& gap, const recording::Answered& answer) {
    if (gap.repaired || gap.open.to == recording::Time::max() || answer.hints.empty() || cleared_ == &gap)
      return true;
    const recording::Time from = gap.open.from - delay_ - kLongestBlock;
    if (air_.could_revalidate(from, made_at(answer), losses_)) cleared_ = &gap;
    return cleared_ == &gap;
  }

  void broke(Promise promise, const recording::Answered& answer, std::string_view why) {
    findings_.broke(
        promise, answer.at,
        fmt::format("terminal {} answered{} from version {}, but {}", terminal_.number,
                    answer.step == recording::Step::kWhole ? "" : " a pinned read", answer.version, why));
  }

  const TerminalRecord& terminal_;
  ChannelIndex channel_;
  const AirRecord& air_;
  Duration delay_;
  const Evidence& evidence_;
  Findings& findings_;
  Losses losses_;
  const Gap* cleared_ = nullptr;
};

}  // namespace

void judge_terminal(const TerminalRecord& terminal, const Evidence& evidence, Findings& findings) {
  for (const ChannelIndex channel : terminal.heard) {
    Judge judge(terminal, channel, evidence, findings);
    if (channel == *terminal.heard.begin()) judge.order();
    const std::vector<Life> own =
        terminal.heard.size() > 1 ? terminal.lives_on(channel) : std::vector<Life>();
    for (const Life& life : terminal.heard.size() > 1 ? own : terminal.lives) {
      judge.unnoticed_gaps(life);
      for (const recording::Answered& answer : life.answers) {
        judge.age(answer);
        judge.gaps(life, answer);
      }
    }
  }
}

}  // namespace kestrel::lab::check
