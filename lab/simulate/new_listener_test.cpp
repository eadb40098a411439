// A cut that every listener shares, and that the monitors mend by sums over rows from before a terminal
// began.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

/// A busy feed whose pages take over 20 s to turn, and a terminal that loses nothing of what airs.
class BusyFeed {
 public:
  explicit BusyFeed(Duration repair_window) : repair_window_(repair_window) { run(40s); }

  void restart_terminal(Duration listens) {
    desk_.save_cache();
    desk_.restart(Disk::kCurrent, now_);
    run(listens);
  }
  /// From the acknowledgement of a write to a record that the terminal holds, whose report is cut short.
  double seconds_to_answer_after_cut(Duration cut) {
    const std::string key = held_key();
    const core::ReadId read = desk_.open({.keys = {key}});
    const std::string note = noise();
    exchange_.publishing().publish({.commands = {{.key = key, .fields = {{kNote, note}}}}}, now_);
    while (exchange_.chronicle().row(key, exchange_.chronicle().head())[kNote] != Value(note)) run(kStep);
    const Version written = exchange_.chronicle().head();
    for (Troubles& machine : exchange_.cluster().machines) machine.cut_from_air_until = now_ + cut;
    while (exchange_.publishing().acknowledged() < written) run(kStep);
    const Time acknowledged = now_;
    for (; now_ < acknowledged + 60s; run(10 * kStep)) {
      const core::Outcome outcome = desk_.ask(read, now_);
      const auto* answer = std::get_if<core::CoreAnswer>(&outcome);
      if (answer != nullptr && answer->version >= written) break;
    }
    return seconds(now_ - acknowledged);
  }

 private:
  static constexpr std::size_t kRecords = 30'000;
  static constexpr std::size_t kNotesInBatch = 30;
  static constexpr std::size_t kCacheBytes = 32'000'000;
  static constexpr FieldIndex kNote = 2;
  static constexpr Duration kStep = 5ms;

  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end;) {
      for (const Bytes& datagram : exchange_.step(now_ += kStep)) desk_.receive(datagram, now_);
      desk_.advance(now_);
    }
  }
  std::string held_key() {
    for (std::size_t number = 0; number < kRecords; number += 100) {
      const core::ReadId read = desk_.open({.keys = {key_of(number)}});
      const core::Outcome outcome = desk_.ask(read, now_);
      desk_.close(read);
      const auto* pending = std::get_if<core::Pending>(&outcome);
      if (pending == nullptr || pending->records_held == 1) return key_of(number);
    }
    throw std::runtime_error("the terminal holds no record");
  }
  static std::string key_of(std::size_t number) { return fmt::format("K{:05}", number); }
  std::string noise() {
    std::string bytes(200, ' ');
    for (char& byte : bytes) byte = static_cast<char>(dice_.below(256));
    return bytes;
  }
  Batch notes() {
    Batch batch;
    while (batch.commands.size() < kNotesInBatch)
      batch.commands.push_back({.key = key_of(dice_.below(kRecords)), .fields = {{kNote, noise()}}});
    return batch;
  }
  std::vector<Row> rows() {
    std::vector<Row> all;
    for (std::size_t number = 0; number < kRecords; ++number)
      all.push_back({key_of(number), std::int64_t{0}, noise()});
    return all;
  }

  Duration repair_window_;
  Dice dice_{1, 0};
  Time now_{};
  Exchange exchange_{dice_.fork(),
                     {.rate_bits_per_second = 4'000'000,
                      .terminal_cache_bytes = kCacheBytes,
                      .repair_window = repair_window_},
                     {.version = 1,
                      .fields = {{.name = "key"},
                                 {.name = "bid", .type = FieldType::kInt},
                                 {.name = "note", .type = FieldType::kBytes}},
                      .groups = {{kKeyField}, {1}, {kNote}}},
                     rows(),
                     [this](const Chronicle&) { return notes(); }};
  SimulatedTerminal desk_{dice_.fork(), exchange_.truth(), desk_settings(kCacheBytes, {}), {}, {}};
};

/// The worst of several cuts. A short one may need no long sum, and a long one brings a replay.
double longest_wait(Duration listened, Duration repair_window = broadcast::AirSettings().repair_window) {
  double longest = 0;
  for (const Duration cut : {40ms, 60ms, 80ms}) {
    BusyFeed feed(repair_window);
    feed.restart_terminal(listened);
    longest = std::max(longest, feed.seconds_to_answer_after_cut(cut));
  }
  return longest;
}

TEST(NewListener, HasAWriteInTimeThoughItsReportWasCutShort) {
  const double wait = longest_wait(1500ms);
  EXPECT_LT(wait, seconds(broadcast::AirSettings().repair_window));
  expect_failure("late", [&] { EXPECT_LE(wait, seconds(kOnAirDeadline)) << "late"; });
}

TEST(NewListener, HasItInTimeIfTheWindowOfRepairIsShorterThanTheDeadline) {
  EXPECT_LE(longest_wait(1500ms, 9s), seconds(kOnAirDeadline));
}

}  // namespace
}  // namespace kestrel::lab::simulate
