#include "format/wire/digest_pair.h"

#if defined(__x86_64__)

#include <cpuid.h>
#include <immintrin.h>

#include <algorithm>

#define KESTREL_SHA gnu::target("sha,sse4.1")

// Each of SHA-256's rounds waits for the one before, which leaves the processor's unit for them idle for half
// of the time. A second message fills those slots.
namespace kestrel::wire {
namespace {

constexpr std::size_t kShaBlockBytes = 64;
using FourWords = std::uint32_t __attribute__((vector_size(16)));

/// The first 32 bits of the fraction of a root of each of the first primes, as FIPS 180-4 defines its
/// constants.
template <std::size_t kCount>
constexpr std::array<std::uint32_t, kCount> root_fractions(unsigned degree) {
  std::array<std::uint32_t, kCount> fractions{};
  for (std::uint32_t number = 2, found = 0; found < kCount; ++number) {
    std::uint32_t divisor = 2;
    while (number % divisor != 0) ++divisor;
    if (divisor != number) continue;
    std::uint64_t root = 0;
    for (std::uint64_t bit = std::uint64_t{1} << 35U; bit != 0; bit >>= 1U) {
      __uint128_t power = 1;
      for (unsigned factor = 0; factor < degree; ++factor) power *= root | bit;
      if (power <= __uint128_t{number} << (32 * degree)) root |= bit;
    }
    fractions[found++] = static_cast<std::uint32_t>(root);
  }
  return fractions;
}

constexpr auto kFirstState = root_fractions<8>(2);
constexpr auto kRoundConstants = root_fractions<64>(3);

/// One message on its way to a digest.
class ShaLane {
 public:
  explicit ShaLane(ByteView message) : whole_(message.first(message.size() & ~(kShaBlockBytes - 1))) {
    const ByteView rest = message.subspan(whole_.size());
    *std::ranges::copy(rest, tail_.begin()).out = 0x80;
    const std::uint64_t length = __builtin_bswap64(std::uint64_t{message.size()} * 8);
    const std::size_t tail_blocks = (rest.size() + sizeof length) / kShaBlockBytes + 1;
    std::memcpy(&tail_[tail_blocks * kShaBlockBytes - sizeof length], &length, sizeof length);
    blocks_ = whole_.size() / kShaBlockBytes + tail_blocks;
  }

  /// With the padding.
  [[nodiscard]] std::size_t blocks() const { return blocks_; }
  [[nodiscard]] const std::uint8_t* block(std::size_t number) const {
    const std::size_t at = number * kShaBlockBytes;
    return at < whole_.size() ? &whole_[at] : &tail_[at - whole_.size()];
  }

 private:
  ByteView whole_;
  std::array<std::uint8_t, 2 * kShaBlockBytes> tail_{};
  std::size_t blocks_ = 0;
};

/// The eight words, a to h, as the instructions keep them.
struct ShaState {
  FourWords feba{kFirstState[5], kFirstState[4], kFirstState[1], kFirstState[0]};
  FourWords hgdc{kFirstState[7], kFirstState[6], kFirstState[3], kFirstState[2]};

  [[nodiscard]] ShortDigest first_half() const {
    return std::bit_cast<ShortDigest>(std::array{__builtin_bswap32(feba[3]), __builtin_bswap32(feba[2]),
                                                 __builtin_bswap32(hgdc[3]), __builtin_bswap32(hgdc[2])});
  }
};

/// A block's 64 rounds, four at a time.
class ShaRounds {
 public:
  static constexpr std::size_t kSteps = kRoundConstants.size() / 4;

  ShaRounds(const ShaState& state, const std::uint8_t* block) : state_(state), block_(block) {}

  [[KESTREL_SHA, gnu::always_inline]] void step(std::size_t number) {
    FourWords constants;
    std::memcpy(&constants, &kRoundConstants[4 * number], sizeof constants);
    const auto input = __m128i(constants + (words_[number % 4] = words_for(number)));
    const __m128i half = _mm_sha256rnds2_epu32(__m128i(state_.hgdc), __m128i(state_.feba), input);
    state_ = {FourWords(_mm_sha256rnds2_epu32(__m128i(state_.feba), half, _mm_unpackhi_epi64(input, input))),
              FourWords(half)};
    // Otherwise GCC puts all of one message's rounds before the other's.
    asm volatile("" : "+x"(state_.feba));
  }

  void add_to(ShaState& before) const { before = {before.feba + state_.feba, before.hgdc + state_.hgdc}; }

 private:
  [[KESTREL_SHA, gnu::always_inline, nodiscard]] FourWords words_for(std::size_t step) const {
    if (step < words_.size()) {
      __m128i bytes;
      std::memcpy(&bytes, block_ + step * sizeof bytes, sizeof bytes);
      return FourWords(_mm_shuffle_epi8(bytes, _mm_set_epi64x(0x0C0D0E0F08090A0B, 0x0405060700010203)));
    }
    const auto last = __m128i(words_[(step + 3) % 4]);
    const auto oldest = _mm_sha256msg1_epu32(__m128i(words_[step % 4]), __m128i(words_[(step + 1) % 4]));
    const auto seventh_last = _mm_alignr_epi8(last, __m128i(words_[(step + 2) % 4]), 4);
    return FourWords(_mm_sha256msg2_epu32(__m128i(FourWords(oldest) + FourWords(seventh_last)), last));
  }

  ShaState state_;
  const std::uint8_t* block_;
  std::array<FourWords, 4> words_{};  ///< The latest sixteen of the block's schedule.
};

[[KESTREL_SHA]] std::array<ShortDigest, 2> digest_side_by_side(const ShaLane& one, const ShaLane& other) {
  std::array<ShaState, 2> states;
  for (std::size_t block = 0; block < std::max(one.blocks(), other.blocks()); ++block) {
    // The shorter one goes over its last block again, in slots that would be idle.
    ShaRounds first(states[0], one.block(std::min(block, one.blocks() - 1)));
    ShaRounds second(states[1], other.block(std::min(block, other.blocks() - 1)));
#pragma GCC unroll 16
    for (std::size_t step = 0; step < ShaRounds::kSteps; ++step) {
      first.step(step);
      second.step(step);
    }
    if (block < one.blocks()) first.add_to(states[0]);
    if (block < other.blocks()) second.add_to(states[1]);
  }
  return {states[0].first_half(), states[1].first_half()};
}

bool has_sha_instructions() {
  std::array<unsigned, 4> answer{};
  return __get_cpuid_count(7, 0, answer.data(), &answer[1], &answer[2], &answer[3]) != 0 &&
         (answer[1] & bit_SHA) != 0 && __builtin_cpu_supports("sse4.1");
}

}  // namespace
}  // namespace kestrel::wire

#endif

namespace kestrel::wire {

std::array<ShortDigest, 2> short_digests_of(ByteView first, ByteView second) {
#if defined(__x86_64__)
  static const bool kHasSha = has_sha_instructions();
  if (kHasSha) return digest_side_by_side(ShaLane(first), ShaLane(second));
#endif
  return {short_digest_of(first), short_digest_of(second)};
}

}  // namespace kestrel::wire
