#include "format/report_codec/id_list.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::report_codec {
namespace {

TEST(IdList, KeepsAnyRunsThroughCopyAfterCopy) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 chance(seed);
    // They are consecutive, scattered or in clusters.
    std::vector<RecordId> ids(1 + chance() % 600);
    for (RecordId last = 0; RecordId & id : ids) {
      const auto step = chance();
      id = last += 1 + step % (chance() % 4 < seed % 4 ? 1 : 1U << seed % 17);
    }
    bits::BitWriter list;
    write_ids(list, ids);
    for (int copies = 0; copies < 4; ++copies) {
      std::vector<IdRun> runs;
      std::vector<RecordId> kept;
      for (std::size_t first = chance() % (ids.size() / 2 + 1); first < ids.size();
           first = runs.back().end + 1 + chance() % 200) {
        runs.push_back({first, std::min(first + 1 + chance() % 150, ids.size())});
        kept.insert(kept.end(), ids.data() + first, ids.data() + runs.back().end);
      }
      bits::BitWriter copy;
      copy_ids(copy, bits::BitReader(list.bytes()), ids, runs);
      bits::BitReader in(copy.bytes());
      Allowance allowance(Allowance::bytes_for(kept.size()));
      std::pmr::monotonic_buffer_resource memory;
      ASSERT_TRUE(std::ranges::equal(read_ids(in, {}, allowance, memory).ids, kept)) << seed;
      ASSERT_EQ(in.position(), copy.bit_count());
      std::tie(list, ids) = std::pair(copy, kept);
    }
  }
}

}  // namespace
}  // namespace kestrel::report_codec
