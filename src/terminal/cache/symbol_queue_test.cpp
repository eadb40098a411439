#include "terminal/cache/symbol_queue.h"

#include <gtest/gtest.h>

#include <random>
#include <ranges>
#include <tuple>

namespace kestrel::core {
namespace {

using QueuedSymbol = std::tuple<Version, std::uint16_t, live_code::SymbolIndex, Bytes>;

QueuedSymbol copy_of_symbol(const live_code::Symbol& symbol) {
  return {symbol.version, symbol.stripe, symbol.index, Bytes(symbol.bytes.begin(), symbol.bytes.end())};
}

TEST(SymbolQueue, GivesWhatAPlainListDoesAmongRepeatsLateVersionsAndDrops) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  SymbolQueue queue;
  std::deque<QueuedSymbol> model;
  Version floor = 0;
  for (Version now = 10; now < 5000; ++now) {
    const Bytes bytes(5, static_cast<std::uint8_t>(random()));
    const live_code::Symbol symbol{7, now - random() % 10, static_cast<std::uint16_t>(random() % 3),
                                   static_cast<live_code::SymbolIndex>(random() % 6), bytes};
    queue.take(symbol);
    model.push_back(copy_of_symbol(symbol));
    if (now % 97 == 0) queue.drop_before(floor = now - random() % 20);
    std::erase_if(model, [&](const QueuedSymbol& held) { return std::get<0>(held) < floor; });
    for (; !model.empty() && random() % 5 < 2; model.pop_front(), queue.pop())
      ASSERT_EQ(copy_of_symbol(queue.front()), model.front());
    ASSERT_EQ(queue.empty(), model.empty());

    std::vector<QueuedSymbol> expected;
    for (const auto& [version, stripe, index, held] : model | std::views::reverse) {
      ASSERT_LE(queue.oldest(), version);
      ASSERT_TRUE(queue.may_have(stripe)[index]);
      if (stripe == symbol.stripe) expected.emplace_back(version, stripe, index, held);
    }
    std::vector<QueuedSymbol> found;
    queue.search(symbol.stripe, [&](const live_code::Symbol& held) {
      found.push_back(copy_of_symbol(held));
      return false;
    });
    ASSERT_EQ(found, expected);
  }
}

TEST(SymbolQueue, RefusesASymbolOfAnotherSize) {
  SymbolQueue queue;
  queue.take({.table = 7, .bytes = Bytes(5)});
  EXPECT_THROW(queue.take({.table = 7, .bytes = Bytes(6)}), FormatError);
}

}  // namespace
}  // namespace kestrel::core
