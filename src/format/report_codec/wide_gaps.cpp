#include "format/report_codec/wide_gaps.h"

#include "base/record/assert.h"
#include "format/report_codec/id_list.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <numeric>

// GCC's own intrinsics pass undefined vectors.
#pragma GCC diagnostic push
#if !defined(__clang__)
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#pragma GCC diagnostic ignored "-Wuninitialized"

#define KESTREL_WIDE_GAPS \
  gnu::target("avx512f,avx512vl,avx512bw,avx512vbmi,avx512vbmi2,bmi,bmi2,lzcnt,popcnt")

namespace kestrel::report_codec {
namespace {

using Sixteen = std::uint32_t __attribute__((vector_size(64)));
using SixtyFour = std::uint8_t __attribute__((vector_size(64)));

constexpr auto kCountingBytes = [] {
  std::array<std::uint8_t, sizeof(SixtyFour)> counts{};
  std::iota(counts.begin(), counts.end(), 0);
  return counts;
}();

[[noreturn, gnu::noinline]] void refuse_gaps(const char* why) { throw FormatError(why); }

[[KESTREL_WIDE_GAPS]] inline Sixteen running_sums(Sixteen terms) {
  const __m512i none = _mm512_setzero_si512();
  terms += Sixteen(_mm512_alignr_epi32(__m512i(terms), none, 15));
  terms += Sixteen(_mm512_alignr_epi32(__m512i(terms), none, 14));
  terms += Sixteen(_mm512_alignr_epi32(__m512i(terms), none, 12));
  return terms + Sixteen(_mm512_alignr_epi32(__m512i(terms), none, 8));
}

/// A bit for each of the bytes from this one on that a vector holds, and that exist.
[[KESTREL_WIDE_GAPS]] inline std::uint64_t bytes_from(ByteView bytes, std::size_t first) {
  return _bzhi_u64(UINT64_MAX, std::min(bytes.size() - first, sizeof(SixtyFour)));
}

/// Each rank is the distance between two set bits, less one.
[[KESTREL_WIDE_GAPS]] void unpack_ranks(const WideGaps& gaps, std::size_t count, std::uint8_t* ranks) {
  const auto counting = SixtyFour(_mm512_loadu_si512(kCountingBytes.data()));
  std::size_t done = 0;
  for (std::size_t at = gaps.ranks_start; at < gaps.places_start;) {
    const auto word = static_cast<std::uint64_t>(
        _mm_cvtsi128_si64(_mm_maskz_loadu_epi8(bytes_from(gaps.bytes, at / 8), &gaps.bytes[at / 8])));
    const std::uint64_t marks =
        _bzhi_u64(word >> at % 8, std::min<std::size_t>(gaps.places_start - at, bits::kBitsAtOnce));
    if (marks == 0) refuse_gaps("an id is out of range");
    const __m512i places = _mm512_maskz_compress_epi8(marks, __m512i(counting));
    const __m512i before =
        _mm512_mask_permutexvar_epi8(_mm512_set1_epi8(-1), ~std::uint64_t{1}, __m512i(counting - 1), places);
    _mm512_storeu_si512(ranks + done, __m512i(SixtyFour(places) - SixtyFour(before) - 1));
    done += std::popcount(marks);
    at += std::bit_width(marks);
    if (done > count) break;
  }
  if (done != count) refuse_gaps("a list of ids has the wrong length");
}

[[KESTREL_WIDE_GAPS]] std::size_t read_wide_gaps(const WideGaps& gaps, std::span<RecordId> ids,
                                                 const IdFilter* filter, std::uint32_t*& all_picked,
                                                 std::uint8_t* ranks) {
  constexpr std::size_t kLanes = sizeof(Sixteen) / sizeof(std::uint32_t);
  unpack_ranks(gaps, ids.size() - 1, ranks);
  const __m512i low_steps = _mm512_loadu_si512(gaps.steps.data());
  const __m512i high_steps = _mm512_loadu_si512(&gaps.steps[kLanes]);
  const __m512i low_widths = _mm512_loadu_si512(gaps.widths.data());
  const __m512i high_widths = _mm512_loadu_si512(&gaps.widths[kLanes]);
  const __m512i bins = _mm512_set1_epi32(static_cast<int>(gaps.bins));
  const __m512i each_first_byte = _mm512_set4_epi32(0x0C0C0C0C, 0x08080808, 0x04040404, 0);
  const Sixteen lanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  const Sixteen ones = Sixteen{} + 1;
  const RecordId highest = filter != nullptr ? filter->highest() : UINT32_MAX;
  const std::span<const std::uint64_t> words = filter != nullptr ? filter->words() : decltype(words)();
  const auto last_half_word = static_cast<std::uint32_t>(2 * words.size() - 1);
  const ByteView bytes = gaps.bytes;

  std::uint32_t* picked = all_picked;
  std::size_t at = gaps.places_start;
  std::size_t done = 1;
  __mmask16 damaged = 0;
  for (RecordId last = ids[0]; done < ids.size() && last < highest; done += kLanes) {
    const auto live = static_cast<__mmask16>(_bzhi_u32(UINT16_MAX, std::min(ids.size() - done, kLanes)));
    const __m512i rank = _mm512_cvtepu8_epi32(_mm_maskz_loadu_epi8(live, ranks + done - 1));
    const auto widths = Sixteen(_mm512_maskz_permutex2var_epi32(live, low_widths, rank, high_widths));
    const auto steps = Sixteen(_mm512_maskz_permutex2var_epi32(live, low_steps, rank, high_steps));
    const Sixteen ends = running_sums(widths);
    const Sixteen starts = ends - widths + static_cast<std::uint32_t>(at % 8);
    const auto sources = Sixteen(_mm512_shuffle_epi8(__m512i(starts >> 3U), each_first_byte)) + 0x03020100;
    const __m512i stretch = _mm512_maskz_loadu_epi8(bytes_from(bytes, at / 8), bytes.data() + at / 8);
    const Sixteen places =
        Sixteen(_mm512_permutexvar_epi8(__m512i(sources), stretch)) >> (starts & 7U) & ((ones << widths) - 1);
    const Sixteen sums = running_sums(steps + places);
    const Sixteen found = sums + last;
    _mm512_storeu_si512(&ids[done], __m512i(found));
    last += sums[kLanes - 1];
    at += ends[kLanes - 1];
    if (at > gaps.places_end) refuse_gaps("an id is out of range");
    // A sum cannot wrap before an earlier one has passed the limit.
    damaged |= _mm512_cmpge_epu32_mask(rank, bins) |
               _mm512_cmpge_epu32_mask(__m512i(found), _mm512_set1_epi32(kIdLimit));
    __mmask16 passes = live;
    if (filter != nullptr) {
      const auto held = Sixteen(_mm512_mask_i32gather_epi32(
          _mm512_setzero_si512(), live, __m512i(found >> 5U & last_half_word), words.data(), 4));
      passes = _mm512_test_epi32_mask(__m512i(held >> (found & 31U)), __m512i(ones));
    }
    _mm512_storeu_si512(
        picked, _mm512_maskz_compress_epi32(passes, __m512i(lanes + static_cast<std::uint32_t>(done))));
    picked += std::popcount(passes);
  }
  if (damaged != 0) refuse_gaps("an id is out of range");
  all_picked = picked;
  return std::min(done, ids.size());
}

}  // namespace

bool WideGaps::are_supported() {
  return __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vbmi") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw");
}

std::size_t WideGaps::read(std::span<RecordId> ids, const IdFilter* filter, std::uint32_t*& picked,
                           std::uint8_t* ranks) const {
  return read_wide_gaps(*this, ids, filter, picked, ranks);
}

}  // namespace kestrel::report_codec

#pragma GCC diagnostic pop

#else

namespace kestrel::report_codec {

bool WideGaps::are_supported() { return false; }

std::size_t WideGaps::read(std::span<RecordId>, const IdFilter*, std::uint32_t*&, std::uint8_t*) const {
  KESTREL_ASSERT(are_supported());
  return 0;
}

}  // namespace kestrel::report_codec

#endif
