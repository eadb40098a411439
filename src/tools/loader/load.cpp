#include "tools/loader/load.h"

#include <fmt/format.h>

#include "base/os/clock.h"
#include "base/record/drop_mark.h"
#include "base/record/text.h"
#include "tools/loader/batch_sender.h"
#include "tools/loader/old_series.h"

namespace kestrel::loader {
namespace {

/// A load with a pace of its own is tried as one batch only if it takes no longer at that pace.
constexpr Duration kLongestPacedBatch = std::chrono::seconds(1);
/// Another load, or the last batches of a loader that was just stopped, may commit while this one compares.
constexpr unsigned kMostComparisons = 16;
/// Ends the kind of a limited publisher's roll, which no roll finishes that may leave its keys alone.
constexpr const char* kOfSomeKeys = "-limited";

/// A change to a feed. It is planned again whenever another has outdated its plan.
struct Job {
  std::filesystem::path title;
  const importer::FileRecords& file;
  LoadTurns turns;
  /// It finishes the abandoned loads of these kinds, and is of the first itself.
  std::vector<std::string> kinds;
  std::function<LoadPlan(const FeedView&)> plan;
  LoadRules rules;
  LiveFeed::Ledger ledger = LiveFeed::Ledger::kWhole;
};

void send_plan(FeedLink& link, const Shipment& shipment, double pace, const Sending& sending) {
  const bool paced = sending.air_percent &&
                     static_cast<double>(shipment.plan.air_bytes()) > pace * seconds(kLongestPacedBatch);
  if (!paced && send_at_once(link, shipment)) return;
  sending.on_note("This goes in several batches. Until the last, the answers that it may change say so");
  bool sent_any = false;
  try {
    send_in_parts(link, shipment, pace, [&](std::size_t done) {
      sent_any = true;
      sending.on_progress(done, shipment.plan.size());
    });
  } catch (const InputError& error) {
    if (!sent_any && dynamic_cast<const Refusal*>(&error) != nullptr) throw;
    throw InputError(
        fmt::format("{}\nThe load may be partly done. Running it again sends only the rest", error.what()));
  }
}

/// The turns must have been awaited and `unfinished` listed before this, so that no batch of another load
/// slips in after the comparison. A `holder` of the turns is let go just before the first batch.
void attempt(LiveFeed& feed, const Job& job, std::vector<ListedLoad> unfinished,
             std::optional<TurnHolder>& holder, const Sending& sending) {
  BatchNumbers numbers;
  // A feed that is restored from now on forgets this run, and so refuses its batches.
  if (!sending.dry_run) numbers.open(feed.link());
  const FeedView view = feed.view(job.ledger);
  const LoadPlan plan = job.plan(view);
  const double pace = feed.air_bytes_per_second() * sending.air_percent.value_or(kUsualAirPercent) / 100;
  sending.on_plan(plan.summary, from_seconds(static_cast<double>(plan.air_bytes()) / pace));
  guard_drops(plan, job.rules);
  if (sending.dry_run) return;
  std::vector<std::string> kinds = job.kinds;
  if (job.rules.replace && !view.may_roll("")) {
    kinds.insert(kinds.begin(), kinds.front() + kOfSomeKeys);
  } else if (!plan.leaves_foreign_keys) {
    kinds.push_back(kinds.front() + kOfSomeKeys);
  }
  std::erase_if(unfinished,
                [&](const ListedLoad& load) { return std::ranges::count(kinds, load.kind) == 0; });
  LoadMarks marks(job.title, kinds.front(), std::move(unfinished));
  marks.cover(view.schema, job.file, plan);
  holder.reset();
  const Shipment shipment{view.schema, job.file, plan, marks, job.turns, numbers};
  send_plan(feed.link(), shipment, pace, sending);
  try {
    send_shares(feed.link(), shipment);
  } catch (const InputError& error) {
    sending.on_note(
        fmt::format("The load is done, but the ledger will learn of some of its keys only from the next: {}",
                    error.what()));
  }
}

bool outdates_plan(const Refusal& refusal) {
  return dynamic_cast<const NoRun*>(&refusal) != nullptr ||
         dynamic_cast<const TurnTaken*>(&refusal) != nullptr;
}

void run_job(LiveFeed& feed, Job job, const Sending& sending) {
  std::string last_objection;
  for (unsigned comparisons = 1;;) {
    if (!sending.dry_run)
      job.turns.await(feed.link(), [&] { sending.on_note("Waiting for another load of the same records"); });
    std::optional<TurnHolder> holder;
    try {
      // Small loads that come often could otherwise outdate every comparison of a large one.
      if (comparisons > 1 && !sending.dry_run) holder.emplace(feed.access(), job.turns);
    } catch (const TurnTaken&) {
      continue;
    }
    const std::vector<ListedLoad> unfinished = unfinished_loads(feed.link());
    try {
      return attempt(feed, job, unfinished, holder, sending);
    } catch (const LoadRefused& refusal) {
      // The feed may have set a mark since the ledger was read. The next reading then has it.
      if (refusal.objection != Objection::kForeignMark || comparisons++ == kMostComparisons ||
          std::exchange(last_objection, refusal.what()) == refusal.what())
        throw;
    } catch (const Refusal& refusal) {
      const bool is_outdated = outdates_plan(refusal) || unfinished_loads(feed.link()) != unfinished;
      if (comparisons++ == kMostComparisons || !is_outdated) throw;
      sending.on_note("Another load or a restore has changed the feed meanwhile, so it is compared again");
    }
  }
}

void run_for_source(LiveFeed& feed, const std::string& verb, const std::string& name,
                    std::function<LoadPlan(const FeedView&)> plan, const Sending& sending) {
  const importer::FileRecords no_file;
  // A source keeps its number under any name. Release 0.5.0 made the kind from the name.
  std::vector kinds{kind_of_load(verb, no_file, name)};
  if (const auto number = feed.view(LiveFeed::Ledger::kLeftOut).state.sources.find(name))
    kinds.insert(kinds.begin(), fmt::format("{}-{}", verb, *number));
  run_job(feed, {verb + "-" + name, no_file, LoadTurns(no_file, name, true), kinds, std::move(plan)},
          sending);
}

/// The broadcaster adds the field to an upgraded feed just after its first source.
void await_mark(LiveFeed& feed) {
  const Instant deadline = os::local_now() + std::max(feed.access().patience, kReplyTimeout);
  while (!drop_mark_of(feed.view(LiveFeed::Ledger::kLeftOut).schema)) {
    if (os::local_now() > deadline)
      throw InputError("the source is declared, but the feed has not gained the field for marks");
    os::sleep_until(os::local_now() + std::chrono::milliseconds(50));
  }
}

}  // namespace

void load_file(LiveFeed& feed, const std::filesystem::path& file, std::string_view source,
               const importer::ImportOptions& spelling, const LoadRules& rules, const Sending& sending) {
  const importer::InputFile input(file);
  const FeedView first = feed.view(LiveFeed::Ledger::kLeftOut);
  const SourcedFile read = read_by_source(input, source, rules.replace, spelling, first);
  const std::string& name = read.source.name;
  sending.on_note(read.number ? "Read as the source " + in_quotes(name)
                              : "Read as a correction, since it fits no source");
  for (const std::string& note : read.content.notes) sending.on_note(note);
  std::vector<std::string> kinds{kind_of_file(read.content)};
  if (rules.replace) {
    kinds.insert(kinds.begin(), kind_of_load("roll", read.content, std::to_string(read.number.value())));
    for (const ListedLoad& load : unfinished_loads(feed.link())) {
      if (is_same_old_roll(load, first.state.sources.size())) kinds.push_back(load.kind);
    }
  }
  const auto plan = [&](const FeedView& view) {
    const loads::Sources& sources = view.state.sources;
    if (read.number && (sources.find(name) != read.number || view.source(*read.number) != read.source))
      throw InputError(fmt::format("nothing was changed: the source {} has just been altered. Try again",
                                   in_quotes(name)));
    return plan_load(read, rules, view);
  };
  run_job(feed,
          {file, read.content, LoadTurns(read.content, read.lists() ? name : "", rules.replace), kinds, plan,
           rules, read.lists() ? LiveFeed::Ledger::kWhole : LiveFeed::Ledger::kLeftOut},
          sending);
  for (const ListedLoad& load : unfinished_loads(feed.link())) {
    sending.on_note(fmt::format("The load {} is unfinished. Run it again, or give up on it with --clear",
                                in_quotes(load.name)));
  }
}

void apply_source(LiveFeed& feed, const importer::Source& source, const std::vector<std::string>& adopted,
                  const std::filesystem::path& bundle, const Sending& sending) {
  const auto declare = [&](const FeedView& view) {
    return plan_declaration(source, adopted,
                            adopted.empty() ? std::vector<OldSeries>() : old_series(view, bundle), view);
  };
  run_for_source(feed, "apply", source.name, declare, sending);
  await_mark(feed);
  const auto adopt = [&](const FeedView& view) {
    return plan_adoption(source.name, adopted, old_series(view, bundle));
  };
  if (!adopted.empty()) run_for_source(feed, "adopt", source.name, adopt, sending);
}

void rename_source(LiveFeed& feed, const std::string& name, const std::string& new_name,
                   const Sending& sending) {
  importer::check_source_name(new_name);
  const auto plan = [&](const FeedView&) { return LoadPlan{.declaration = {"RENAME", name, new_name}}; };
  run_for_source(feed, "rename", name, plan, sending);
}

void retire_source(LiveFeed& feed, const std::string& name, const Sending& sending) {
  const auto plan = [&](const FeedView& view) {
    return plan_retirement(view.state.sources.number_of(name), view);
  };
  run_for_source(feed, "retire", name, plan, sending);
}

void purge_source(LiveFeed& feed, const std::string& name,
                  const std::optional<std::vector<std::string>>& keys, const Sending& sending) {
  const auto plan = [&](const FeedView& view) {
    return plan_purge(view.state.sources.number_of(name), keys, view);
  };
  run_for_source(feed, "purge", name, plan, sending);
}

}  // namespace kestrel::loader
