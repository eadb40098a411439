#include "format/wire/gfni.h"

#if defined(__x86_64__)

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <array>

namespace kestrel::wire {
namespace {

/// Multiplying by a factor is a linear map of a byte's bits, whatever the field's polynomial. This is each
/// factor's matrix, whose byte 7 - b has the bits that make up bit b of the product.
std::array<std::uint64_t, 256> bit_matrices() {
  std::array<std::uint64_t, 256> matrices{};
  for (unsigned factor = 0; factor < matrices.size(); ++factor) {
    for (unsigned from = 0; from < 8; ++from) {
      const std::uint64_t product =
          gf_mul(static_cast<std::uint8_t>(factor), static_cast<std::uint8_t>(1U << from));
      for (unsigned to = 0; to < 8; ++to) matrices[factor] |= ((product >> to) & 1U) << (8 * (7 - to) + from);
    }
  }
  return matrices;
}

template <std::size_t kRows>
[[gnu::target("gfni,avx512bw")]] void add_rows(const std::uint8_t* factors, const std::uint8_t* const* rows,
                                               std::span<std::uint8_t> sum,
                                               std::span<const std::uint8_t* const> coming = {}) {
  static const std::array<std::uint64_t, 256> kMatrices = bit_matrices();
  struct Term {
    __m512i matrix;
    const std::uint8_t* row;
  };
  std::array<Term, kRows> terms{};
  for (std::size_t row = 0; row < kRows; ++row)
    terms[row] = {_mm512_set1_epi64(static_cast<std::int64_t>(kMatrices[factors[row]])), rows[row]};
  // Some processors are several times slower with a mask, so only the last vector has one.
  std::size_t at = 0;
  for (; at + sizeof(__m512i) <= sum.size(); at += sizeof(__m512i)) {
    // A row is too short for the processor to notice that it is being read in order.
    for (const std::uint8_t* row : coming) __builtin_prefetch(row + at, 0, 2);
    __m512i total = _mm512_loadu_si512(&sum[at]);
#pragma GCC unroll 8
    for (const Term& term : terms)
      total ^= _mm512_gf2p8affine_epi64_epi8(_mm512_loadu_si512(term.row + at), term.matrix, 0);
    _mm512_storeu_si512(&sum[at], total);
  }
  if (at == sum.size()) return;
  const __mmask64 within = (__mmask64{1} << (sum.size() - at)) - 1;
  __m512i total = _mm512_maskz_loadu_epi8(within, &sum[at]);
  for (const Term& term : terms)
    total ^= _mm512_gf2p8affine_epi64_epi8(_mm512_maskz_loadu_epi8(within, term.row + at), term.matrix, 0);
  _mm512_mask_storeu_epi8(&sum[at], within, total);
}

void add_with_gfni(ByteView factors, std::span<const std::uint8_t* const> rows, std::span<std::uint8_t> sum) {
  constexpr std::size_t kAtOnce = 8;
  std::size_t row = 0;
  for (; row + kAtOnce <= rows.size(); row += kAtOnce) {
    const std::span later = rows.subspan(row + kAtOnce);
    add_rows<kAtOnce>(&factors[row], &rows[row], sum, later.first(std::min(later.size(), kAtOnce)));
  }
  const std::size_t left = rows.size() - row;
  if (left >= 4) add_rows<4>(&factors[row], &rows[row], sum);
  row += left & 4U;
  if (left % 4 == 3) add_rows<3>(&factors[row], &rows[row], sum);
  if (left % 4 == 2) add_rows<2>(&factors[row], &rows[row], sum);
  if (left % 4 == 1) add_rows<1>(&factors[row], &rows[row], sum);
}

}  // namespace

std::optional<AddMultiples> gfni_sums() {
  if (!__builtin_cpu_supports("gfni") || !__builtin_cpu_supports("avx512bw")) return std::nullopt;
  return add_with_gfni;
}

}  // namespace kestrel::wire

#else

std::optional<kestrel::wire::AddMultiples> kestrel::wire::gfni_sums() { return std::nullopt; }

#endif
