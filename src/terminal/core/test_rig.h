// A broadcaster and a terminal joined by a link that tests control, with every version kept as a model.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "format/report_codec/change_codec.h"
#include "server/broadcast/broadcaster.h"
#include "server/store/test_support.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::terminal_testing {

using namespace std::chrono_literals;
using namespace store_testing;

class Rig {
 public:
  static constexpr FeedId kFeed = 7;

  explicit Rig(store::Store initial, std::size_t cache_bytes = 4'000'000, std::uint64_t rate = 4'000'000)
      : store(std::move(initial)),
        settings{.feed = kFeed, .root_key = wire::public_key_of(root), .cache_bytes = cache_bytes},
        broadcaster(kFeed, 1, wire::certify(root, kFeed, wire::KeySeed{2}, 1),
                    {.rate_bits_per_second = rate, .terminal_cache_bytes = cache_bytes}, store,
                    [](const auto& job) { job(); }) {
    broadcaster.take_over(1, 0, now);
    power_on();
  }

  void power_on() { terminal = std::make_unique<core::TerminalCore>(settings, remembered, now, wall()); }
  [[nodiscard]] FeedTime wall() const { return FeedTime(now.time_since_epoch() + 500'000h); }

  /// Lets time pass. `traffic` supplies each version's commands.
  void run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 5ms;
      if (now - last_commit_ >= broadcaster.report_interval()) commit();
      std::vector<Bytes> datagrams;
      broadcaster.poll(now, datagrams);
      for (const Bytes& datagram : datagrams) {
        sent.emplace_back(now, datagram.size() + wire::kIpAndUdpHeaderBytes);
        tap(datagram);
        if (!std::bernoulli_distribution(loss)(random)) terminal->receive(datagram, now);
      }
      terminal->advance(now);
      if (const auto due = terminal->to_remember(now, wall())) terminal->saved(remembered = *due);
    }
  }

  void black_out(Duration span) {
    const double usual = std::exchange(loss, 1);
    run(span);
    loss = usual;
  }

  /// Waits for an answer, and checks every value against the model.
  std::optional<core::CoreAnswer> await(core::ReadId read, Duration most) {
    for (const Instant end = now + most;; run(20ms)) {
      core::Outcome outcome = terminal->answer(read, now);
      if (auto* answer = std::get_if<core::CoreAnswer>(&outcome)) {
        check(*answer);
        return std::move(*answer);
      }
      pending = std::get<core::Pending>(outcome);
      if (now >= end || pending.condition >= core::Condition::kAborted) return std::nullopt;
    }
  }

  std::optional<core::CoreAnswer> read(core::Query query, Duration most) {
    const core::ReadId id = terminal->open(std::move(query));
    std::optional<core::CoreAnswer> answer = await(id, most);
    terminal->close(id);
    return answer;
  }

  std::vector<std::string> some_keys(std::size_t count, std::size_t below) {
    std::vector<std::string> keys;
    while (keys.size() < count) keys.push_back(numbered_key(random() % below));
    return keys;
  }

  const wire::KeySeed root{1};
  Instant now{1000s};
  store::Store store;
  core::CoreSettings settings;
  core::Remembered remembered;
  broadcast::Broadcaster broadcaster;
  std::unique_ptr<core::TerminalCore> terminal;
  std::function<std::vector<Command>()> traffic = [] { return std::vector<Command>(); };
  std::function<void(ByteView)> tap = [](ByteView) {};  ///< Sees every datagram sent.
  double loss = 0.01;
  std::mt19937_64 random{1};  // NOLINT(cert-*): tests must repeat
  core::Pending pending;
  std::vector<std::pair<Instant, std::size_t>> sent;

 private:
  void commit() {
    store::Planner planner(store);
    planner.add({.commands = traffic()});
    const store::Plan plan = planner.plan();
    const Commit commit{store.version() + 1,
                        wall(),
                        store.schema().version,
                        broadcaster.wants_mark(wall()),
                        {},
                        report_codec::encode_changes(store.schema(), plan.changes, plan.previous)};
    Changes changes;
    report_codec::decode_changes(store.schema(), commit.changes, changes);
    broadcaster.committed(commit, changes, store.apply(changes), now);
    last_commit_ = now;
    versions_.emplace(commit.version, std::pair(commit.mark, store));
    if (const auto old = versions_.find(commit.version - 20); old != versions_.end() && !old->second.first)
      versions_.erase(old);
  }

  void check(const core::CoreAnswer& answer) const {
    const store::Store& model = versions_.at(answer.version).second;
    for (std::size_t at = 0; at < answer.keys.size(); ++at) {
      const std::optional<RecordId> id = model.find(answer.keys[at]);
      ASSERT_EQ(id.has_value(), answer.records[at].has_value()) << answer.keys[at];
      if (!id) continue;
      Row row = model.row(*id);
      row.resize(answer.schema->fields.size());
      for (std::size_t field = 0; field < answer.fields.size(); ++field) {
        ASSERT_EQ(row[answer.fields[field]], answer.records[at]->at(field)) << answer.keys[at];
      }
    }
  }

  Instant last_commit_;
  /// Whether each is a mark, and the records then. Marks and the latest few are kept.
  std::map<Version, std::pair<bool, store::Store>> versions_;
};

}  // namespace kestrel::terminal_testing
