// An operator changes the publishers while they write and the servers fail. Every entry is held to a model.
#include <gtest/gtest.h>

#include "lab/simulate/server_faults.h"
#include "server/publishers/access.h"

namespace kestrel::lab::simulate {
namespace {

using publishers::PublisherTable;

constexpr Duration kPublishersStep = 5ms;

/// Judges the log by what the operator has asked for, and by its own note of each publisher's last write.
class PublishersModel {
 public:
  void offered(const PublisherTable& later) { offers_.push_back(later); }
  void forwarded(const sequencer::ForwardRequest& request) {
    for (const sequencer::Submission& each : request.submissions)
      batches_[{each.origin, each.ticket}] = each.batch;
  }

  void committed(const sequencer::Entry& entry) {
    const FeedTime now = entry.commit.reading();
    if (entry.controls && entry.controls->publishers != table) follow(entry.controls->publishers, now);
    for (const sequencer::Outcome& outcome : entry.outcomes) {
      const publishers::Receipt receipt = sequencer::decode_receipt(outcome.receipt);
      if (receipt.code == "NOPERM") ++tally["denials"];
      if (receipt.status == publishers::Receipt::Status::kAcknowledged)
        take(*batches_.at({outcome.origin, outcome.ticket}), now);
    }
    const std::vector<std::string> silent = silent_at(now);
    require(entry.commit.silent_publishers == silent, "version {} names [{}] as silent, and not [{}]",
            entry.commit.version, fmt::join(entry.commit.silent_publishers, " "), fmt::join(silent, " "));
  }

  PublisherTable table;
  Tally tally;

 private:
  void follow(const PublisherTable& later, FeedTime now) {
    require(later.revision == table.revision + 1 && std::ranges::count(offers_, later) > 0,
            "revision {} of the publishers is not what the operator made of {}", later.revision,
            table.revision);
    require(std::ranges::includes(later.revoked, table.revoked), "a change has undone a revocation");
    table = later;
    for (const auto& [id, publisher] : table.rows) heard_.try_emplace(id, now);
    ++tally["changes"];
  }

  void take(const Batch& batch, FeedTime now) {
    const auto row = table.rows.find(batch.publisher_id);
    require(row != table.rows.end() && !table.revoked.contains(batch.credential),
            "a revoked write has committed");
    const WriteScope rights{row->second.rights.key_prefixes};
    require(rights.has_key(batch.commands.front().key), "a write has committed beyond its rights");
    heard_[row->first] = now;
    if (rights.has_key("A")) could_write_record_.insert(row->first);
    if (batch.reopens) reopens_[row->first] = *batch.reopens;
    ++tally["writes"];
  }

  std::vector<std::string> silent_at(FeedTime now) {
    std::set<std::string> names;
    for (const auto& [id, publisher] : table.rows) {
      const bool overdue =
          now - std::max(heard_.at(id), reopens_[id]) > publisher.silence_deadline.value_or(30s);
      if (overdue && !publisher.occasional) ++tally["overdue"];
      const bool has_left_it = !publisher.rights.key_prefixes.empty() && could_write_record_.contains(id);
      if (publisher.removed() || ((overdue || has_left_it) && !publisher.occasional))
        names.insert(publisher.name);
    }
    return {names.begin(), names.end()};
  }

  std::vector<PublisherTable> offers_;
  std::map<std::pair<sequencer::OriginId, sequencer::Ticket>, std::shared_ptr<const Batch>> batches_;
  std::map<PublisherId, FeedTime> heard_;
  std::set<PublisherId> could_write_record_;  ///< The feed's only one.
  std::map<PublisherId, FeedTime> reopens_;
};

class PublisherChanges : public testing::TestWithParam<int> {
 protected:
  PublisherChanges() {
    cluster.on_forward = [this, before = cluster.on_forward](const sequencer::ForwardRequest& request) {
      before(request);
      model.forwarded(request);
    };
    exchange.on_entry = std::bind_front(&PublishersModel::committed, &model);
  }

  SimulatedServer* running(std::size_t index) {
    return cluster.machines[index].runs(now) ? cluster.servers[index].get() : nullptr;
  }

  void change(PublisherTable& table) {
    const std::string name = dice.pick({"a", "b", "c"});
    const publishers::CredentialHash credential = publishers::hash_of(kFeed, std::to_string(++serial));
    if (!table.find(name)) return table.add(serial, {.name = name, .silence_deadline = 1s}, credential);
    publishers::Publisher& publisher = table.named(name);
    switch (dice.below(7)) {
      case 0:
        return publisher.removed() ? table.forget(name) : table.revoke_credentials(name);
      case 1:
      case 2:
        table.give_credential(name, credential);
        return table.revoke_credentials(name, dice.pick<std::size_t>({1, 2}));
      case 3:
        return table.rename(name, table.find("c") ? name : "c");
      case 4:
        publisher.occasional = dice.chance(0.2);
        publisher.silence_deadline = std::chrono::milliseconds(dice.count(100, 3000));
        if (publisher.occasional) publisher.silence_deadline.reset();
        return;
      default:
        publisher.rights.key_prefixes = {dice.pick({"X", "Y", "Y1"})};
    }
  }

  /// It starts from any server's table, which may be old, and goes to any server.
  void offer_change() {
    SimulatedServer* asked = running(dice.below(cluster.servers.size()));
    if (asked == nullptr) return;
    PublisherTable table = asked->parts().access.table();
    change(table);
    ++table.revision;
    model.offered(table);
    for (std::size_t index = 0; index < cluster.servers.size(); ++index) {
      if (SimulatedServer* server = running(index)) server->parts().leader_inbox.propose(table);
    }
  }

  /// Under any account of late, as a server would that has yet to hear of a change.
  void write() {
    SimulatedServer* server = running(dice.below(cluster.servers.size()));
    if (server == nullptr) return;
    std::ranges::move(publishers::accounts_of(server->parts().access.table()), std::back_inserter(accounts));
    if (accounts.empty()) return;
    const publishers::PublisherAccount& account = accounts[accounts.size() - dice.count(1, accounts.size())];
    const std::string key = account.key_prefixes.empty() ? "Z" : account.key_prefixes.front();
    // The exchange passes over a batch that is marked alive, and this one deletes no record.
    Batch batch{.publisher = account.name,
                .commands = {{Command::Kind::kDelete, key}},
                .alive = true,
                .credential = account.fingerprint,
                .rights = account.rights_digest,
                .publisher_id = account.id};
    if (dice.chance(0.02)) batch.reopens = kBeginning + now + dice.up_to(4s);
    server->parts().submit(
        ++serial, std::move(batch), [](const publishers::Receipt&) {}, server->clock(now));
  }

  Dice dice{static_cast<std::uint64_t>(GetParam()), 0};
  PublishersModel model;
  Exchange exchange{dice.fork(),
                    {.rate_bits_per_second = 2'000'000},
                    {.fields = {{"key"}, {"bid", FieldType::kInt}}, .groups = {{kKeyField}, {1}}},
                    {{"A", std::int64_t{1}}},
                    [](const Chronicle& /*chronicle*/) { return Batch(); },
                    {.servers = dice.pick<std::size_t>({3, 3, 5}), .checkpoint_interval = 3s}};
  ServerCluster& cluster = exchange.cluster();
  ServerFaults faults{dice.fork(), exchange, [](const std::string&, const std::string&) {}};
  std::vector<publishers::PublisherAccount> accounts;
  std::uint64_t serial = 0;
  Time now{};
};

TEST_P(PublisherChanges, BindEveryWriteAndNameTheSameSilentOnesWhoeverBroadcasts) {
  for (; now < 90s; now += kPublishersStep) {
    if (dice.happens(kPublishersStep, 3s)) faults.start_one(now);
    faults.step(now);
    // The model's clock is the feed's, and only runs forwards.
    for (Troubles& machine : cluster.machines) machine.wall_error = {};
    if (dice.happens(kPublishersStep, 400ms)) offer_change();
    if (dice.happens(kPublishersStep, 60ms)) write();
    exchange.step(now);
  }
  cluster.heal();
  for (const Time end = now + 20s; now < end; now += kPublishersStep) exchange.step(now);
  exchange.check_stores();
  for (const auto& server : cluster.servers) EXPECT_EQ(server->parts().access.table(), model.table);
  for (const char* event : {"changes", "writes", "denials", "overdue"})
    EXPECT_GT(model.tally[event], 10) << event;
  EXPECT_GT(exchange.takeovers(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PublisherChanges, testing::Range(0, 8));

}  // namespace
}  // namespace kestrel::lab::simulate
