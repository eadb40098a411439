#include "format/wire/vector_registers.h"

#if defined(__x86_64__)

#include <immintrin.h>

namespace kestrel::wire {
namespace {

[[gnu::target("avx")]] void clear_with_avx() { _mm256_zeroupper(); }

}  // namespace

void clear_upper_vectors() {
  if (__builtin_cpu_supports("avx")) clear_with_avx();
}

}  // namespace kestrel::wire

#else

void kestrel::wire::clear_upper_vectors() {}

#endif
