#include "format/page_codec/segment_jobs.h"

#include "format/page_codec/engine.h"

namespace kestrel::page_codec {
namespace {

template <std::size_t Width>
std::size_t run_side_by_side(const PageModel& model, std::span<const SegmentJob> jobs, FlatValues& values,
                             [[maybe_unused]] Vectors vectors) {
#ifdef __x86_64__
  if (vectors == Vectors::kAvx512) return run_jobs_on<Avx512Engine<Width>>(model, jobs, values);
  if (vectors == Vectors::kAvx2) return run_jobs_on<Avx2Engine<Width>>(model, jobs, values);
#endif
  return run_jobs_on<PortableEngine<Width>>(model, jobs, values);
}

}  // namespace

Vectors best_vectors() {
#ifdef __x86_64__
  // Every processor with BMI2 also has BMI, LZCNT and POPCNT.
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return Vectors::kPortable;
  const bool wide = __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
                    __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512cd");
  return wide ? Vectors::kAvx512 : Vectors::kAvx2;
#else
  return Vectors::kPortable;
#endif
}

void run_jobs(const PageModel& model, std::span<SegmentJob> jobs, FlatValues& values, Vectors vectors) {
  // Segments that are decoded together should end together.
  std::ranges::sort(jobs, std::greater(), &SegmentJob::rows);
  if (vectors != Vectors::kNone && jobs.size() > kFewerLanes * 3 / 2)
    jobs = jobs.subspan(run_side_by_side<kMostLanes>(model, jobs, values, vectors));
  if (vectors != Vectors::kNone && jobs.size() > kFewerLanes / 2)
    jobs = jobs.subspan(run_side_by_side<kFewerLanes>(model, jobs, values, vectors));
  if (!jobs.empty()) run_jobs_on<PortableEngine<1>>(model, jobs, values);
}

}  // namespace kestrel::page_codec
