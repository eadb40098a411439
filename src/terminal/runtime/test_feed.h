// A real broadcaster inside the test's process, heard through the library's packet source.
#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <mutex>

#include "base/os/clock.h"
#include "base/os/scratch_folder.h"
#include "base/record/text.h"
#include "format/report_codec/section_codec.h"
#include "kestrel/terminal.h"
#include "server/broadcast/broadcaster.h"
#include "server/store/test_support.h"

namespace kestrel::client_testing {

using store_testing::numbered_key;

inline constexpr std::size_t kRecords = 2000;
inline constexpr auto kPatience = std::chrono::seconds(120);

/// Every version sets the bid of each hundredth key to the version's number, and the ask of key 0 to the
/// number of one of those keys. So any answer can be checked against its own stamp.
class TestFeed {
 public:
  static constexpr FeedId kFeed = 0x1234;

  TestFeed() {
    const wire::PublicKey root = wire::public_key_of(root_);
    // The socket hears nothing. Its loopback address is this process's own, so that tests can run together.
    const auto process = static_cast<unsigned>(getpid());
    std::ofstream(file()) << fmt::format(
        "format = 1\nfeed_id = \"{:016x}\"\nroot_key = \"{}\"\nclock_bound_ms = 500\nstate_folder = "
        "\"state\"\n"
        "[[lines]]\naddress = \"127.{}.{}.{}:7700\"\n",
        kFeed, to_hex(as_text(root)), 64 + (process >> 16U), (process >> 8U) & 255U, process & 255U);
    begin_lineage();
  }

  [[nodiscard]] std::filesystem::path file() const { return folder_.path() / "terminal.toml"; }
  [[nodiscard]] std::filesystem::path state(std::string_view kind) const {
    return folder_.path() / "state" / fmt::format("{:016x}.{}", kFeed, kind);
  }

  /// For one terminal at a time, which the feed outlives. The feed runs whenever that terminal drains it.
  TerminalOptions options() {
    return {.wrap_source = [this](std::unique_ptr<PacketSource>) { return std::make_unique<Source>(*this); }};
  }

  static std::int64_t followed_key(Version version) {
    return static_cast<std::int64_t>(100 * (version % 19 + 1));
  }

  std::atomic<bool> deaf = false;
  std::atomic<bool> broken = false;
  std::atomic<Lineage> lineage = 1;

 private:
  struct Source final : PacketSource {
    explicit Source(TestFeed& whole) : feed(whole) {}
    void drain(const PacketSink& sink) override { feed.run(sink); }
    TestFeed& feed;
  };

  void begin_lineage() {
    on_air_ = lineage;
    broadcaster_ = std::make_unique<broadcast::Broadcaster>(
        kFeed, on_air_, wire::certify(root_, kFeed, wire::random_seed(), 1),
        broadcast::AirSettings{.rate_bits_per_second = 4'000'000}, store_, [](const auto& job) { job(); });
    commit();
    broadcaster_->take_over(1, 0, os::local_now());
  }

  void run(const PacketSink& sink) {
    if (lineage != on_air_) begin_lineage();
    if (broken) throw std::runtime_error("the dish fell off");
    if (os::local_now() >= committed_ + broadcaster_->report_interval()) commit();
    std::vector<Bytes> datagrams;
    broadcaster_->poll(os::local_now(), datagrams);
    if (deaf) return;
    for (const Bytes& datagram : datagrams) sink({datagram, BootClock::now()});
  }

  void commit() {
    const Version version = store_.version() + 1;
    Batch batch{
        .commands = {{Command::Kind::kSet, numbered_key(0), {{store_testing::kAsk, followed_key(version)}}}}};
    for (std::size_t key = 0; key < kRecords; key += 100)
      batch.commands.push_back(store_testing::set_bid(numbered_key(key), static_cast<std::int64_t>(version)));
    store::Planner planner(store_);
    planner.add(batch);
    const store::Plan plan = planner.plan();
    committed_ = os::local_now();
    const FeedTime time = wall_at_start_ + (committed_ - started_);
    const Commit entry{version, time,
                       1,       false,
                       {},      report_codec::encode_report(store_.schema(), plan.changes, plan.previous)};
    broadcaster_->committed(entry, plan.changes, store_.apply(plan.changes), committed_);
  }

  os::ScratchFolder folder_;
  wire::KeySeed root_ = wire::random_seed();
  Instant started_ = os::local_now();
  FeedTime wall_at_start_ = os::wall_now();
  Instant committed_;
  static store::Store store_of_shares() {
    store::Store shares = store_testing::loaded_store(kRecords);
    Schema schema = shares.schema();
    schema.valuation = R"({"default_multiplier": 1})";
    shares.extend_schema(schema);
    return shares;
  }

  store::Store store_ = store_of_shares();
  Lineage on_air_ = 0;
  std::unique_ptr<broadcast::Broadcaster> broadcaster_;
};

/// Throws if the condition does not come true within the tests' patience.
inline void wait_until(const std::function<bool()>& condition) {
  for (const Instant deadline = os::local_now() + kPatience; !condition();) {
    if (os::local_now() > deadline) throw std::runtime_error("the condition did not come true");
    os::sleep_until(os::local_now() + std::chrono::milliseconds(1));
  }
}

inline void wait_until(const Terminal& terminal, Readiness readiness) {
  wait_until([&] { return terminal.status().progress.readiness == readiness; });
}

inline void wait_for_version(const Terminal& terminal, std::uint64_t version) {
  wait_until([&] { return terminal.status().stamp.version >= version; });
}

inline Request bids(std::vector<std::string> keys) {
  return {std::move(keys), std::vector<std::string>{"bid"}};
}

inline Request moving_bids(std::size_t repeats = 1) {
  std::vector<std::string> keys;
  for (std::size_t key = 0; key < repeats * kRecords; key += 100)
    keys.push_back(numbered_key(key % kRecords));
  return bids(std::move(keys));
}

inline void expect_bids_at(const Answer& answer, std::uint64_t version) {
  ASSERT_FALSE(answer.records.empty());
  for (const Record& record : answer.records)
    ASSERT_EQ(record.cells, std::vector<Cell>{static_cast<std::int64_t>(version)}) << record.key;
}

}  // namespace kestrel::client_testing
