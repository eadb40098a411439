#include "server/store/planner.h"

#include <algorithm>

#include "server/store/part_plan.h"

namespace kestrel::store {
namespace {

/// Several for each thread, since the market is busier in some places than in others.
constexpr std::size_t kParts = 16;

/// What the batches do to one store.
struct StorePlan {
  explicit StorePlan(const Store& records) : store(records) {}

  [[nodiscard]] std::size_t part_of(PageNumber page) const { return page * kParts / store.page_count(); }

  /// Adds what the placement takes to `effort`.
  Changes place(std::size_t largest_report, Effort& effort) const {
    Placement placement(store, largest_report, effort, [this](RecordId id) {
      const std::optional<PartPlan>& plan = plans[part_of(page_of(id))];
      return plan ? plan->latest_row(id) : store.row(id);
    });
    for (const std::optional<PartPlan>& plan : plans) {
      if (plan) plan->list_and_delist(placement);
    }
    Changes changes = placement.finish();
    effort.spend(placement.effort().spent() - effort.spent());
    return changes;
  }

  const Store& store;
  std::array<std::optional<PartPlan>, kParts> plans;
  std::vector<LocatedCommand> commands;  ///< Those of the coming run.
  std::size_t commands_run = 0;
  std::size_t placing_effort = 0;  ///< Of its last placement.
};

/// The commands of one run that fall to one part of one store.
struct PartShare {
  StorePlan* owner = nullptr;
  std::size_t part = 0;
  std::vector<const LocatedCommand*> commands;
  std::optional<PartPlan::Failure> failure;
};

}  // namespace

struct Planner::Parts {
  Parts(ForEach sharing, std::size_t most_effort) : for_each(std::move(sharing)), effort(most_effort) {}

  void route(const Command& command, CommandResult& result, std::uint32_t place) {
    const ChannelIndex home = routes != nullptr ? routes->router().channel_of(command.key) : kRestChannel;
    stores[home].commands.push_back({.command = &command, .result = &result, .place = place});
    if (routes == nullptr || command.kind == Command::Kind::kRead) return;
    if (const std::optional<ChannelIndex> mirror = routes->mirror_of(command.key))
      stores[*mirror].commands.push_back({.command = &command, .result = &unread.emplace_back(), .place = place});
  }

  void locate(const Store& store, std::span<LocatedCommand> commands) const {
    const std::size_t shares = commands.size() < kLeastSharedRecords ? 1 : kParts;
    share_out(for_each, commands.size(), shares, [&](std::size_t share) {
      const std::size_t first = commands.size() * share / shares;
      locate_commands(store, commands.subspan(first, commands.size() * (share + 1) / shares - first));
    });
  }

  /// Runs the commands that the stores have been given, and undoes them all if one fails.
  void run() {
    std::vector<std::vector<LocatedCommand>> running;
    std::vector<PartShare> shares;
    std::size_t count = 0;
    for (StorePlan& owner : stores) {
      if (owner.commands.empty()) continue;
      std::vector<LocatedCommand>& commands = running.emplace_back(std::exchange(owner.commands, {}));
      locate(owner.store, commands);
      std::array<std::vector<const LocatedCommand*>, kParts> by_part;
      for (const LocatedCommand& command : commands) by_part[owner.part_of(command.page)].push_back(&command);
      for (std::size_t part = 0; part < kParts; ++part) {
        if (!by_part[part].empty()) shares.push_back({&owner, part, std::move(by_part[part])});
      }
      owner.commands_run += commands.size();
      count += commands.size();
    }
    share_out(for_each, count, shares.size(), [&](std::size_t index) {
      PartShare& share = shares[index];
      std::optional<PartPlan>& plan = share.owner->plans[share.part];
      if (!plan) plan.emplace(share.owner->store, effort);
      share.failure = plan->run(share.commands);
    });
    unread.clear();
    undo_if_failed(shares);
  }

  static void undo_if_failed(std::span<const PartShare> shares) {
    std::optional<PartPlan::Failure> first;
    for (const PartShare& share : shares) {
      if (share.failure && (!first || share.failure->first->place < first->first->place)) first = share.failure;
    }
    if (!first) return;
    for (const PartShare& share : shares) share.owner->plans[share.part].value().undo();
    throw InputError(first->second);
  }

  void for_each_plan(const StorePlan& owner, const std::function<void(std::size_t part)>& task) const {
    share_out(for_each, owner.commands_run, kParts, [&](std::size_t part) {
      if (owner.plans[part]) task(part);
    });
  }

  const ChannelStores* routes = nullptr;  ///< Without it, there is one store.
  ForEach for_each;
  Effort effort;                     ///< Of the commands. Each placement goes on from a copy.
  std::deque<StorePlan> stores;      ///< By channel.
  std::deque<CommandResult> unread;  ///< The results of commands on spare copies.
};

Planner::Planner(const Store& store, ForEach for_each, std::size_t most_effort)
    : parts_(std::make_unique<Parts>(std::move(for_each), most_effort)) {
  parts_->stores.emplace_back(store);
}

Planner::Planner(const ChannelStores& stores, ForEach for_each, std::size_t most_effort)
    : parts_(std::make_unique<Parts>(std::move(for_each), most_effort)) {
  if (stores.channels().size() > 1) parts_->routes = &stores;
  for (const ChannelIndex channel : stores.channels()) parts_->stores.emplace_back(stores[channel]);
}

Planner::~Planner() {
  for (StorePlan& owner : parts_->stores)
    parts_->for_each_plan(owner, [&](std::size_t part) { owner.plans[part].reset(); });
}

std::vector<CommandResult> Planner::add(const Batch& batch) {
  return std::move(add_together(std::array{&batch}).front());
}

std::vector<std::vector<CommandResult>> Planner::add_together(std::span<const Batch* const> batches) {
  std::vector<std::vector<CommandResult>> results;
  results.reserve(batches.size());
  std::uint32_t place = 0;
  for (const Batch* batch : batches) {
    CommandResult* result = results.emplace_back(batch->commands.size()).data();
    for (const Command& command : batch->commands) parts_->route(command, *result++, place++);
  }
  parts_->run();
  return results;
}

void Planner::add_copy_work(const CopyWork& work) {
  Batch batch;
  for (const std::string& key : work.keys)
    batch.commands.push_back({work.removes ? Command::Kind::kDelete : Command::Kind::kRead, key});
  if (!work.removes) {
    std::vector<CommandResult> records = add(batch);
    batch.commands.clear();
    for (CommandResult& record : records) {
      if (record.row.empty()) continue;
      Command& copy = batch.commands.emplace_back(Command{.key = std::get<std::string>(record.row[kKeyField])});
      for (std::size_t field = kKeyField + 1; field < record.row.size(); ++field)
        copy.fields.emplace_back(field, std::move(record.row[field]));
    }
  }
  for (const Command& command : batch.commands)
    parts_->stores[work.channel].commands.push_back({&command, &parts_->unread.emplace_back()});
  parts_->run();
}

ChannelSet Planner::touched() const {
  ChannelSet channels;
  for (const ChannelIndex channel : ChannelSet::first(parts_->stores.size())) {
    if (parts_->stores[channel].commands_run > 0) channels.add(channel);
  }
  return channels;
}

Plan Planner::plan(std::size_t largest_report, ChannelIndex channel) const {
  StorePlan& owner = parts_->stores[channel];
  parts_->for_each_plan(owner, [&](std::size_t part) { owner.plans[part]->sort(); });
  owner.placing_effort = 0;
  Effort effort = parts_->effort;
  for (const StorePlan& other : parts_->stores) effort.spend(other.placing_effort);
  const std::size_t before = effort.spent();
  Plan plan{owner.place(largest_report, effort)};
  owner.placing_effort = effort.spent() - before;

  std::array<std::size_t, kParts + 1> starts{};
  for (std::size_t part = 0; part < kParts; ++part) {
    if (owner.plans[part]) owner.plans[part]->leave_out(plan.changes.removals);
    starts[part + 1] = starts[part] + (owner.plans[part] ? owner.plans[part]->edit_count() : 0);
  }
  plan.changes.edits.resize(starts.back());
  plan.previous.resize(starts.back());
  parts_->for_each_plan(owner, [&](std::size_t part) {
    owner.plans[part]->write_edits(plan.changes.edits.data() + starts[part],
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
