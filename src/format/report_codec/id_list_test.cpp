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

/// The picked ids, or nothing if the list is refused.
std::optional<std::vector<RecordId>> picked_from(ByteView list, const IdFilter* filter,
                                                 bool with_vectors) try {
  bits::BitReader in(list);
  Allowance allowance(Allowance::bytes_for(1000));
  std::pmr::monotonic_buffer_resource memory;
  const IdList read = read_ids(in, {filter}, allowance, memory, with_vectors);
  std::vector<RecordId> picked;
  for (const std::uint32_t place : read.picked) {
    // Either may read on past the filter's highest.
    if (filter == nullptr || read.ids[place] <= filter->highest()) picked.push_back(read.ids[place]);
  }
  return picked;
} catch (const FormatError&) {
  return {};
}

TEST(IdList, IsReadAlikeWithVectorsAndWithoutThoughItIsDamaged) {
  const bool vectors = WideGaps::are_supported();
  for (unsigned seed = 0; seed < 3000; ++seed) {
    std::mt19937 chance(seed);
    const std::size_t count = 1 + chance() % 600;
    std::vector<RecordId> ids;
    std::vector<RecordId> wanted;
    IdFilter filter(600);
    for (RecordId id = chance() % 100; ids.size() < count && id < kIdLimit;) {
      ids.push_back(id);
      if (chance() % 8 == 0) filter.add(id);
      const auto step = chance();
      id += 1 + step % (chance() % 4 < seed % 4 ? 3 : 1U << seed % 27);
    }
    std::ranges::copy_if(ids, std::back_inserter(wanted),
                         [&](RecordId id) { return filter.may_have(id) && id <= filter.highest(); });
    bits::BitWriter out;
    write_ids(out, ids);
    Bytes list(out.bytes().begin(), out.bytes().end());
    for (const bool with_vectors : {false, vectors}) {
      ASSERT_EQ(picked_from(list, nullptr, with_vectors), ids) << seed;
      ASSERT_EQ(picked_from(list, &filter, with_vectors), wanted) << seed;
    }
    for (int flips = 0; flips < 8; ++flips) {
      Bytes damaged = list;
      damaged[chance() % (flips < 4 ? std::min<std::size_t>(list.size(), 12) : list.size())] ^=
          1U << chance() % 8;
      ASSERT_EQ(picked_from(damaged, nullptr, vectors), picked_from(damaged, nullptr, false)) << seed;
    }
  }
}

}  // namespace
}  // namespace kestrel::report_codec
