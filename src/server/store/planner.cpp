#include "server/store/planner.h"

#include <algorithm>

#include "server/store/part_plan.h"

namespace kestrel::store {
namespace {

/// Several for each thread, since the market is busier in some places than in others.
constexpr std::size_t kParts = 16;

}  // namespace

struct Planner::Parts {
  Parts(const Store& records, ForEach sharing, std::size_t most_effort)
      : store(records), for_each(std::move(sharing)), effort(most_effort) {}

  [[nodiscard]] std::size_t part_of(PageNumber page) const { return page * kParts / store.page_count(); }

  void locate(std::span<LocatedCommand> commands) const {
    share_out(for_each, commands.size(), kParts, [&](std::size_t share) {
      const std::size_t first = commands.size() * share / kParts;
      locate_commands(store, commands.subspan(first, commands.size() * (share + 1) / kParts - first));
    });
  }

  void run(std::span<const LocatedCommand> commands) {
    std::array<std::vector<const LocatedCommand*>, kParts> shares;
    for (const LocatedCommand& command : commands) shares[part_of(command.page)].push_back(&command);
    std::array<std::optional<PartPlan::Failure>, kParts> failures;
    commands_run += commands.size();
    share_out(for_each, commands.size(), kParts, [&](std::size_t part) {
      if (shares[part].empty()) return;
      if (!plans[part]) plans[part].emplace(store, effort);
      failures[part] = plans[part]->run(shares[part]);
    });
    std::optional<PartPlan::Failure> first;
    for (const auto& failure : failures) {
      if (failure && (!first || failure->first < first->first)) first = failure;
    }
    if (!first) return;
    for (std::size_t part = 0; part < kParts; ++part) {
      if (!shares[part].empty()) plans[part]->undo();
    }
    throw InputError(first->second);
  }

  void for_each_plan(const std::function<void(std::size_t part)>& task) {
    share_out(for_each, commands_run, kParts, [&](std::size_t part) {
      if (plans[part]) task(part);
    });
  }

  Changes place(std::size_t largest_report) {
    Placement placement(store, largest_report, effort, [this](RecordId id) {
      const std::optional<PartPlan>& plan = plans[part_of(page_of(id))];
      return plan ? plan->latest_row(id) : store.row(id);
    });
    for (const std::optional<PartPlan>& plan : plans) {
      if (plan) plan->list_and_delist(placement);
    }
    return placement.finish();
  }

  const Store& store;
  ForEach for_each;
  Effort effort;  ///< Of the commands. Each placement goes on from a copy.
  std::array<std::optional<PartPlan>, kParts> plans;
  std::size_t commands_run = 0;
};

Planner::Planner(const Store& store, ForEach for_each, std::size_t most_effort)
    : parts_(std::make_unique<Parts>(store, std::move(for_each), most_effort)) {}

Planner::~Planner() {
  parts_->for_each_plan([this](std::size_t part) { parts_->plans[part].reset(); });
}

std::vector<CommandResult> Planner::add(const Batch& batch) {
  return std::move(add_together(std::array{&batch}).front());
}

std::vector<std::vector<CommandResult>> Planner::add_together(std::span<const Batch* const> batches) {
  std::vector<std::vector<CommandResult>> results;
  results.reserve(batches.size());
  std::vector<LocatedCommand> commands;
  for (const Batch* batch : batches) {
    CommandResult* result = results.emplace_back(batch->commands.size()).data();
    for (const Command& command : batch->commands) commands.push_back({&command, result++});
  }
  parts_->locate(commands);
  parts_->run(commands);
  return results;
}

Plan Planner::plan(std::size_t largest_report) const {
  Parts& parts = *parts_;
  parts.for_each_plan([&](std::size_t part) { parts.plans[part]->sort(); });
  Plan plan{parts.place(largest_report)};
  std::array<std::size_t, kParts + 1> starts{};
  for (std::size_t part = 0; part < kParts; ++part) {
    if (parts.plans[part]) parts.plans[part]->leave_out(plan.changes.removals);
    starts[part + 1] = starts[part] + (parts.plans[part] ? parts.plans[part]->edit_count() : 0);
  }
  plan.changes.edits.resize(starts.back());
  plan.previous.resize(starts.back());
  parts.for_each_plan([&](std::size_t part) {
    parts.plans[part]->write_edits(plan.changes.edits.data() + starts[part],
                                   plan.previous.data() + starts[part]);
  });
  return plan;
}

std::optional<Changes> room_for(const Store& store, const std::string& key) {
  Placement placement(store, 0, Effort(SIZE_MAX), [&](RecordId id) { return store.row(id); });
  placement.list({key});
  Changes changes = placement.finish();
  if (changes.removals.empty()) return std::nullopt;
  std::erase_if(changes.listings,
                [&](const Listing& listing) { return listing.row[kKeyField] == Value(key); });
  return changes;
}

}  // namespace kestrel::store
