#include "terminal/cache/plain_keys.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/record/limits.h"

namespace kestrel::core {
namespace {

TEST(PlainKeys, FindsEachKeyInItsSlotAndNoOther) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  for (std::size_t count = 0; count <= kSlotsPerPage; ++count) {
    // So few letters make many keys begin with others.
    const auto any_key = [&] {
      std::string key(count % 3 == 0 ? kMaxKeyBytes - 6 : 0, 'k');
      for (std::size_t left = random() % 7; left > 0; --left)
        key += std::array{'\0', 'a', '\xFF'}[random() % 3];
      return key;
    };
    Column slots(true);
    slots.grow(kSlotsPerPage);
    std::map<std::string, std::optional<std::size_t>> model;
    while (model.size() < count) {
      const std::size_t slot = model.size() * 7 % kSlotsPerPage;
      if (const auto [added, is_new] = model.try_emplace(any_key(), slot); is_new)
        slots.set(slot, added->first);
    }
    for (int absent = 0; absent < 200; ++absent) model.try_emplace(any_key());
    const PlainKeys keys(slots);
    ASSERT_EQ(keys.slots(), slots);
    for (const auto& [key, slot] : model)
      ASSERT_EQ(PlainKeys::finish_search(keys.begin_search(key), key), slot);
  }
}

TEST(PlainKeys, RefusesAKeyThatIsTooLong) {
  Column slots(true);
  slots.set(0, std::string(kMaxKeyBytes + 1, 'k'));
  EXPECT_THROW(PlainKeys{slots}, FormatError);
}

}  // namespace
}  // namespace kestrel::core
