#include "format/page_codec/symbol_reader.h"

#include <gtest/gtest.h>

namespace kestrel::page_codec {
namespace {

TEST(SymbolReader, ALaneThatSitsOutStepsReadsWhatItWouldAloneOrIsRefused) {
  const ContextTree tree;
  const auto first_lanes = LaneSet<kFewerLanes>::first(kFewerLanes - 1);
  constexpr std::size_t kIdle = kFewerLanes - 1;
  std::size_t refused = 0;
  for (std::size_t size = 0; size < 24; ++size) {
    for (std::size_t zeros = 0; zeros <= size; ++zeros) {
      Bytes bytes(size - zeros, 0xA7);
      bytes.resize(size);
      SymbolReader<PortableEngine<1>> alone;
      SymbolReader<PortableEngine<kFewerLanes>> together;
      try {
        alone.open(0, bytes);
      } catch (const FormatError&) {
        ++refused;
        continue;
      }
      for (std::size_t lane = 0; lane < kFewerLanes; ++lane) together.open(lane, bytes);
      for (int step = 0; step < 8; ++step) {
        together.read(tree, nullptr, first_lanes);
        ASSERT_EQ(together.bits(23, kIdle), alone.bits(23, 0)) << size << " bytes, " << zeros << " zeros";
      }
    }
  }
  EXPECT_GT(refused, 0U);
}

}  // namespace
}  // namespace kestrel::page_codec
