// An engine is a number of lanes and a set of instructions. Its `run` compiles a stage for that set, with all
// that the stage calls. Nothing outside `run` uses the set, so no wider instruction can leak into shared
// code.
#pragma once

#include "format/page_codec/lanes.h"

namespace kestrel::page_codec {

template <std::size_t Width>
struct PortableEngine {
  static constexpr std::size_t kWidth = Width;
  static constexpr bool kMultiplies = false;  ///< Whether one instruction multiplies 64-bit lanes.

  template <typename Stage>
  [[gnu::flatten, gnu::noinline]] static void run(const Stage& stage) {
    stage();
  }
};

#ifdef __x86_64__

template <std::size_t Width>
struct Avx2Engine {
  static constexpr std::size_t kWidth = Width;
  static constexpr bool kMultiplies = false;

  template <typename Stage>
  [[gnu::target("avx2,bmi,bmi2,lzcnt,popcnt"), gnu::flatten, gnu::noinline]] static void run(
      const Stage& stage) {
    stage();
  }
};

template <std::size_t Width>
struct Avx512Engine {
  static constexpr std::size_t kWidth = Width;
  static constexpr bool kMultiplies = true;

  template <typename Stage>
  [[gnu::target("avx512f,avx512vl,avx512dq,avx512bw,avx512cd,bmi,bmi2,lzcnt,popcnt"), gnu::flatten,
    gnu::noinline]] static void
  run(const Stage& stage) {
    stage();
  }
};

#endif

}  // namespace kestrel::page_codec
