#include "format/page_codec/segment_jobs.h"

#include "format/page_codec/engine.h"

namespace kestrel::page_codec {
namespace {

// So many segments are done sooner one at a time.
constexpr std::size_t kFewToDecode = 8;
constexpr std::size_t kFewToEncode = 3;
/// A lane's text is coded by itself, so beyond this many characters to a number nothing is gained side by
/// side.
constexpr std::size_t kMostCharactersToNumber = 4;

template <std::size_t Width, typename Run>
std::size_t run_on_engine([[maybe_unused]] Vectors vectors, const Run& run) {
#ifdef __x86_64__
  if (vectors == Vectors::kAvx512) return run(Avx512Engine<Width>());
  if (vectors == Vectors::kAvx2) return run(Avx2Engine<Width>());
#endif
  return run(PortableEngine<Width>());
}

/// `run` takes an engine and jobs, and returns how many it did. The rest are returned, as are `few`.
template <typename Job, typename Run>
std::span<Job> run_side_by_side(std::span<Job> jobs, std::size_t few, Vectors vectors, const Run& run) {
  const auto run_jobs = [&](auto engine) { return run(engine, jobs); };
  if (vectors != Vectors::kNone && jobs.size() > kFewerLanes * 3 / 2)
    jobs = jobs.subspan(run_on_engine<kMostLanes>(vectors, run_jobs));
  if (vectors != Vectors::kNone && jobs.size() > few)
    jobs = jobs.subspan(run_on_engine<kFewerLanes>(vectors, run_jobs));
  return jobs;
}

bool is_mostly_numbers(const EncodingJob& job) {
  std::size_t numbers = 0;
  std::size_t characters = 0;
  for (const Column* column : *job.columns) {
    numbers += column->textual ? 0 : column->size();
    characters += column->characters.size();
  }
  return characters < kMostCharactersToNumber * numbers;
}

void encode_each(const PageModel& model, std::span<const EncodingJob> jobs) {
  for (SymbolWriter symbols; const EncodingJob& job : jobs) {
    symbols.clear();
    write_segment(symbols, model, *job.columns, job.slots);
    *job.coded = symbols.finish(model.columns.size());
  }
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
  if (!std::ranges::is_sorted(jobs, std::greater(), &SegmentJob::rows))
    std::ranges::sort(jobs, std::greater(), &SegmentJob::rows);
  jobs = run_side_by_side(jobs, kFewToDecode, vectors,
                          [&]<typename Engine>(Engine, std::span<const SegmentJob> left) {
                            return run_jobs_on<Engine>(model, left, values);
                          });
  if (!jobs.empty()) run_jobs_on<PortableEngine<1>>(model, jobs, values);
}

void encode_jobs(const PageModel& model, std::span<EncodingJob> jobs, Vectors vectors) {
  const std::span<EncodingJob> texts = std::ranges::partition(jobs, is_mostly_numbers);
  encode_each(model, texts);
  jobs = jobs.first(jobs.size() - texts.size());
  std::ranges::sort(jobs, std::greater(), [](const EncodingJob& job) { return job.slots.size(); });
  jobs = run_side_by_side(jobs, kFewToEncode, vectors,
                          [&]<typename Engine>(Engine, std::span<const EncodingJob> left) {
                            return encode_jobs_on<Engine>(model, left);
                          });
  encode_each(model, jobs);
}

}  // namespace kestrel::page_codec
