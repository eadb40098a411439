// A feed of any size and speed, for stories about memory and time.
#pragma once

#include "lab/simulate/exchange.h"
#include "lab/simulate/simulated_terminal.h"

namespace kestrel::lab::simulate {

inline constexpr std::size_t kLeastCacheBytes = 256'000;

struct FeedSizes {
  std::size_t records = 0;
  std::size_t record_bytes = 0;
  std::size_t updates_per_batch = 0;
  std::uint64_t bits_per_second = 0;
  std::size_t cache_bytes = kLeastCacheBytes;
  std::size_t planned_cache_bytes = cache_bytes;
  Duration monitor_delay{};
  bool may_probe = true;
  std::size_t channels = 1;  ///< Each has as many records.
  engine::Overlap overlap = engine::Overlap::kNever;
  std::size_t servers = 3;
};

/// Records that cannot be compressed, and an audited terminal.
class NoisyFeed {
 public:
  explicit NoisyFeed(const FeedSizes& chosen) : sizes(chosen) {}

  static std::string key_of(std::size_t number) { return fmt::format("K{:05}", number); }

  void step() {
    for (const Bytes& datagram : exchange.step(now += 5ms)) {
      if (!loses()) desk.receive(datagram, now);
    }
    desk.advance(now);
  }
  void run(Duration span) {
    for (const Time end = now + span; now < end;) step();
  }
  /// Gives false if the read aborts.
  bool await(const core::Query& query) {
    const core::ReadId read = desk.open(query);
    for (;; run(50ms)) {
      require(now < 1h, "a read never ends");
      const core::Outcome outcome = desk.ask(read, now);
      const auto* pending = std::get_if<core::Pending>(&outcome);
      if (pending != nullptr && pending->condition != core::Condition::kAborted) continue;
      desk.close(read);
      return pending == nullptr;
    }
  }
  std::string noise() {
    std::string bytes(sizes.record_bytes, ' ');
    for (char& byte : bytes) byte = static_cast<char>(dice.below(256));
    return bytes;
  }

  FeedSizes sizes;
  std::size_t once = 0;  ///< The next batch rewrites so many of the first records.
  std::function<bool()> loses = [] { return false; };  ///< Asked for each packet.
  Dice dice{1, 0};
  Time now{};
  Exchange exchange{
      dice.fork(),
      {.rate_bits_per_second = sizes.bits_per_second, .terminal_cache_bytes = sizes.planned_cache_bytes},
      {.version = 1,
       .fields = {{.name = "key"}, {.name = "note", .type = FieldType::kBytes}},
       .groups = {{kKeyField}, {1}},
       .channels = channels()},
      rows(),
      [this](const Chronicle&) { return next_batch(); },
      {.servers = sizes.servers,
       .monitor_delay = sizes.monitor_delay,
       .may_probe = sizes.may_probe,
       .overlap = sizes.overlap}};
  SimulatedTerminal desk{dice.fork(), exchange.truth(), desk_settings(sizes.cache_bytes, {}), {}, {}};

 private:
  [[nodiscard]] ChannelTable channels() const {
    if (sizes.channels == 1) return {};
    std::vector<std::string> names{"rest"};
    std::vector<KeyRoute> cuts;
    for (std::size_t channel = 1; channel < sizes.channels; ++channel) {
      names.push_back(fmt::format("channel{}", channel));
      cuts.push_back({key_of(channel * sizes.records / sizes.channels), static_cast<ChannelIndex>(channel)});
    }
    return {names, cuts};
  }
  std::vector<Row> rows() {
    std::vector<Row> all;
    for (std::size_t number = 0; number < sizes.records; ++number) all.push_back({key_of(number), noise()});
    return all;
  }
  Batch next_batch() {
    Batch batch;
    for (; once > 0; --once) batch.commands.push_back({.key = key_of(once), .fields = {{1, noise()}}});
    while (batch.commands.size() < sizes.updates_per_batch)
      batch.commands.push_back({.key = key_of(dice.below(sizes.records)), .fields = {{1, noise()}}});
    return batch;
  }
};

}  // namespace kestrel::lab::simulate
