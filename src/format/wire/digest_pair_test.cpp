#include "format/wire/digest_pair.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::wire {
namespace {

TEST(DigestPair, IsEachMessagesOwnDigestWhateverTheirLengths) {
  std::mt19937 random(1);  // NOLINT(*-msc32-c,*-msc51-cpp)
  Bytes bytes(3000);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random());
  for (std::size_t size = 0; size <= 1500; ++size) {
    for (const std::size_t other : {std::size_t{0}, size, std::size_t{random() % 1500}}) {
      const Bytes first(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size));
      const ByteView second = ByteView(bytes).last(other);
      ASSERT_EQ(short_digests_of(first, second), (std::array{short_digest_of(first), short_digest_of(second)}))
          << size << " and " << other;
    }
  }
}

}  // namespace
}  // namespace kestrel::wire
