// A broadcaster and a terminal joined by a link that tests control, with every version kept as a model.
#pragma once

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "format/report_codec/section_codec.h"
#include "server/broadcast/broadcaster.h"
#include "server/store/test_support.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::terminal_testing {

using namespace std::chrono_literals;
using namespace store_testing;

using SavedCache = std::vector<Bytes>;

/// Text that no codec can shrink.
inline std::string noise(std::mt19937_64& random, std::size_t bytes) {
  std::string text(bytes, ' ');
  for (char& character : text) character = static_cast<char>(random());
  return text;
}

/// Records with `bytes` of noise each.
inline store::Store noisy_store(std::size_t records, std::size_t bytes) {
  store::StoreBuilder builder(quote_schema());
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  for (std::size_t number = 0; number < records; ++number) {
    builder.add({numbered_key(number), std::int64_t{1}, Value(), noise(random, bytes)});
  }
  return builder.finish();
}

inline Command set_name(std::string key, std::string name) {
  return {Command::Kind::kSet, std::move(key), {{kName, std::move(name)}}};
}

/// Makes a batch the store's next version, and gives that to its broadcaster.
inline void commit_to(store::Store& store, broadcast::Broadcaster& broadcaster, const Batch& batch,
                      Instant now, FeedTime wall, const std::function<void(Commit&)>& amend = nullptr) {
  store::Planner planner(store);
  planner.add(batch);
  const store::Plan plan = planner.plan();
  Commit commit{.version = store.version() + 1,
                .time = wall,
                .schema_version = store.schema().version,
                .changes = report_codec::encode_report(store.schema(), plan.changes, plan.previous, nullptr,
                                                       broadcaster.report_forms())};
  if (amend) amend(commit);
  Changes changes;
  report_codec::decode_report(store.schema(), commit.changes, changes);
  broadcaster.committed(commit, changes, store.apply(changes), now);
}

/// Runs a rig a step at a time. Gives nothing if the time runs out, or if the read can never be answered.
std::optional<core::CoreAnswer> run_until_answered(auto& rig, core::ReadId read, Duration most,
                                                   Duration step) {
  for (const Instant end = rig.now + most;; rig.run(step)) {
    core::Outcome outcome = rig.terminal->answer(read, rig.now);
    if (auto* answer = std::get_if<core::CoreAnswer>(&outcome)) return std::move(*answer);
    rig.pending = std::get<core::Pending>(outcome);
    if (rig.now >= end || rig.pending.condition >= core::Condition::kAborted) return std::nullopt;
  }
}

class Rig {
 public:
  static constexpr FeedId kFeed = 7;
  static constexpr LineageName kLineageName = 1;

  explicit Rig(store::Store initial, std::size_t cache_bytes = 4'000'000, std::uint64_t rate = 4'000'000)
      : store(std::move(initial)),
        settings{.feed = kFeed, .root_key = wire::public_key_of(root), .cache_bytes = cache_bytes},
        broadcaster(kFeed, 1, wire::certify(root, kFeed, wire::KeySeed{2}, 1),
                    {.rate_bits_per_second = rate, .terminal_cache_bytes = cache_bytes}, store,
                    [](const auto& job) { job(); }) {
    broadcaster.continue_as({.rank = {1, 1}, .name = kLineageName});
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
        if (!std::bernoulli_distribution(loss)(random) && !drops(datagram)) terminal->receive(datagram, now);
      }
      terminal->advance(now);
      if (now == last_commit_) terminal->check_invariants();
      if (const auto due = terminal->to_remember(now, wall())) terminal->saved(remembered = *due);
    }
  }

  void run_until(const std::function<bool()>& done, Duration step = 5ms) {
    for (const Instant end = now + 10min; !done(); run(step)) {
      if (now >= end) throw std::runtime_error("the condition did not come true in ten minutes");
    }
  }

  void black_out(Duration span) {
    const double usual = std::exchange(loss, 1);
    run(span);
    loss = usual;
  }

  /// Waits for an answer, and checks every value against the model.
  std::optional<core::CoreAnswer> await(core::ReadId read, Duration most) {
    std::optional<core::CoreAnswer> answer = run_until_answered(*this, read, most, 20ms);
    if (answer) check(*answer);
    return answer;
  }

  std::optional<core::CoreAnswer> read(const core::Query& query, Duration most) {
    const core::ReadId id = terminal->open(query);
    std::optional<core::CoreAnswer> answer = await(id, most);
    if (answer && query.prefix) check_scan(query, *answer);
    terminal->close(id);
    return answer;
  }

  core::PinId pin(core::PinStart start = {}) { return terminal->pin(start, now); }
  [[nodiscard]] core::CoreStatus status() const { return terminal->status(now); }

  /// Commits one version with these commands, in place of the traffic.
  void commit_now(std::vector<Command> commands) {
    const auto usual = std::exchange(traffic, [&] { return std::exchange(commands, {}); });
    run_until([&] { return commands.empty(); });
    traffic = usual;
  }

  /// Adds a field of numbers, in a group of its own, with the next version.
  FieldIndex add_field(std::string name) {
    const auto field = static_cast<FieldIndex>(store.schema().fields.size());
    Schema later = store.schema();
    ++later.version;
    later.fields.push_back({std::move(name), FieldType::kInt});
    later.groups.push_back({field});
    store.extend_schema(std::move(later));
    commit();
    return field;
  }

  [[nodiscard]] SavedCache save_cache() const {
    SavedCache pieces;
    terminal->save_cache([&](ByteView piece) { pieces.emplace_back(piece.begin(), piece.end()); });
    return pieces;
  }

  void restart_with(const SavedCache& cache) {
    power_on();
    for (const Bytes& piece : cache) terminal->restore_cache(piece);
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
  std::function<void(Commit&)> amend = [](Commit&) {};
  std::function<void(ByteView)> tap = [](ByteView) {};  ///< Sees every datagram sent.
  std::function<bool(ByteView)> drops = [](ByteView) { return false; };
  double loss = 0.01;
  std::mt19937_64 random{1};  // NOLINT(cert-*): tests must repeat
  core::Pending pending;
  std::vector<std::pair<Instant, std::size_t>> sent;

 private:
  void commit() {
    const Batch batch{.commands = traffic()};
    for (const Command command : batch.commands)
      replaced_[command.key].try_emplace(store.version() + 1, row_at(command.key, store.version()));
    commit_to(store, broadcaster, batch, now, wall(), amend);
    last_commit_ = now;
  }

  /// Empty if the key was absent.
  [[nodiscard]] Row row_at(const std::string& key, Version version) const {
    if (const auto rows = replaced_.find(key); rows != replaced_.end()) {
      if (const auto next = rows->second.upper_bound(version); next != rows->second.end())
        return next->second;
    }
    const std::optional<RecordId> id = store.find(key);
    return id ? store.row(*id) : Row();
  }

  void check_scan(const core::Query& query, const core::CoreAnswer& answer) const {
    std::set<std::string> ever;
    for (const auto& [key, rows] : replaced_) ever.insert(key);
    for (RecordId id = 0; id < record_id(store.page_count(), 0); ++id) {
      if (const Row row = store.row(id); !row.empty()) ever.insert(std::get<std::string>(row[kKeyField]));
    }
    std::vector<std::string> keys;
    std::ranges::copy_if(ever, std::back_inserter(keys), [&](const std::string& key) {
      return key.starts_with(query.prefix.value()) && key > query.after &&
             !row_at(key, answer.version).empty();
    });
    EXPECT_EQ(answer.more, keys.size() > query.limit);
    keys.resize(std::min(keys.size(), query.limit));
    EXPECT_EQ(core::keys_of(answer.table), keys);
  }

  void check(const core::CoreAnswer& answer) const {
    ASSERT_EQ(status().contradictions, 0U);
    ASSERT_LE(answer.version, store.version());
    for (std::size_t at = 0; at < answer.table.rows(); ++at) {
      Row row = row_at(std::string(answer.table.key(at)), answer.version);
      ASSERT_EQ(!row.empty(), answer.table.present(at)) << answer.table.key(at);
      if (row.empty()) continue;
      row.resize(answer.schema->fields.size());
      for (std::size_t field = 0; field < answer.fields.size(); ++field) {
        ASSERT_EQ(row[answer.fields[field]], core::value_of(answer.table, at, field)) << answer.table.key(at);
      }
    }
  }

  Instant last_commit_;
  /// For each key, the row that it had before each version that named it.
  std::map<std::string, std::map<Version, Row>> replaced_;
};

}  // namespace kestrel::terminal_testing
