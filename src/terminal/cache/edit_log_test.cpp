#include "terminal/cache/edit_log.h"

#include <gtest/gtest.h>

#include "base/record/text_mask.h"

namespace kestrel::core {
namespace {

TEST(EditLog, AppliesEachMaskAfterTheCopyOnce) {
  const Alphabet bytes(~Alphabet::Letters());
  const std::array<std::string, 5> texts{"One", "Two", "Three", "Seven", "Eight"};
  EditLog log(0, 100);
  for (Version version = 1; version < texts.size(); ++version) {
    const bool masked = texts[version].size() == texts[version - 1].size();
    log.add(version, 0,
            {.relative = masked,
             .value = masked ? bytes.mask(texts[version - 1], texts[version]) : texts[version]});
    for (Version from = 0; from <= version; ++from) {
      ItemCopy copy{.version = from, .values = {texts[from]}};
      ASSERT_TRUE(log.roll_forward(copy, version));
      EXPECT_EQ(copy.values, Row{texts[version]});
    }
  }
}

}  // namespace
}  // namespace kestrel::core
