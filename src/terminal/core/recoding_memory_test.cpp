// Pages of much the same text are small in the cache, and large while they are recoded.
#include <atomic>
#include <thread>

#include "heap_in_use.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

/// How far the heap is seen to grow while a job runs. It may miss the peak, but never overstates it.
std::size_t growth_during(const std::function<void()>& job) {
  const std::size_t before = heap_in_use();
  std::atomic<bool> done = false;
  const std::jthread worker([&] {
    job();
    done = true;
  });
  std::size_t most = before;
  for (; !done; std::this_thread::sleep_for(200us)) most = std::max(most, heap_in_use());
  return most - before;
}

TEST(RecodingMemory, IsBoundedHoweverWellThePagesAreCompressed) {
  constexpr std::size_t kBonds = 10'000;
  std::mt19937_64 random(3);  // NOLINT(cert-*): tests must repeat
  std::string terms;
  while (terms.size() < 4000) terms += fmt::format("clause {} ", random() % 300);
  const auto name_of = [&](std::size_t number) { return fmt::format("Bond {} {}", number, terms); };
  store::StoreBuilder builder(quote_schema());
  for (std::size_t number = 0; number < kBonds; ++number)
    builder.add({numbered_key(number), std::int64_t{1}, Value(), name_of(number)});

  Rig rig(builder.finish(), 16'000'000);
  std::size_t jobs = 0;
  std::size_t most = 0;
  rig.settings.background = [&](const std::function<void()>& job) {
    ++jobs;
    most = std::max(most, growth_during(job));
  };
  rig.loss = 0;
  rig.power_on();
  rig.run(12s);
  ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air);
  rig.drops = [](ByteView datagram) { return !wire::is_report_packet(datagram); };
  rig.traffic = [&] {
    const std::string name = name_of(random());
    return std::vector{set_name(numbered_key(random() % kBonds), name)};
  };
  rig.run(20s);
  EXPECT_GT(jobs, 0U);
  EXPECT_LT(most, 24'000'000U);
  EXPECT_EQ(rig.status().pages_held, rig.status().pages_on_air);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(2000, kBonds)}, 100ms)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
