#include "terminal/cache/remains.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace kestrel::core {
namespace {

TEST(Remains, StayAsTheyWereWrittenWhileOthersComeAndGo) {
  std::mt19937 chance(1);  // NOLINT(cert-*): tests must repeat
  constexpr std::size_t kChunk = sizeof(Remains::Chunk);
  constexpr std::array<std::size_t, 7> kSizes{0, 100, 5000, kChunk - 5000, kChunk, kChunk + 1, 3 * kChunk};
  RemainsWriter writer;
  std::array<std::pair<Bytes, std::shared_ptr<const Remains>>, 3> kept;
  Bytes scratch;
  for (int round = 0; round < 300; ++round) {
    auto& [bytes, remains] =
        kept.at(chance() % kept.size()) = {Bytes(kSizes.at(chance() % kSizes.size())), nullptr};
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(chance()); });
    remains = writer.write(bytes, round % 10 == 9);
    for (const auto& [written, each] : kept)
      ASSERT_TRUE(each == nullptr || std::ranges::equal(each->read(scratch), written)) << round;
  }
}

}  // namespace
}  // namespace kestrel::core
