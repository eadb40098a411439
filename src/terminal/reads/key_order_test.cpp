#include "terminal/reads/key_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace kestrel::core {
namespace {

TEST(KeyOrder, IsThatOfTheBytesWhateverTheKeysShare) {
  std::minstd_rand random(1);
  for (std::size_t round = 0; round < 300; ++round) {
    std::vector<std::string> keys(round % 60, std::string(round % 13, 'k'));
    for (std::string& key : keys) {
      key.append(random() % 2 * 7, 'm');
      for (std::size_t left = random() % 5; left > 0; --left)
        key += std::array{'\0', 'a', '\xFF'}[random() % 3];
    }
    std::vector<std::string> ordered;
    for (const std::uint32_t place : key_order(keys)) ordered.push_back(keys[place]);
    std::ranges::sort(keys);
    ASSERT_EQ(ordered, keys);
  }
}

}  // namespace
}  // namespace kestrel::core
