// Compiles the encoder for AVX-512.
#include "format/page_codec/lockstep_encoder.h"

namespace kestrel::page_codec {

#ifdef __x86_64__
template std::size_t encode_jobs_on<Avx512Engine<kFewerLanes>>(const PageModel&,
                                                               std::span<const EncodingJob>);
template std::size_t encode_jobs_on<Avx512Engine<kMostLanes>>(const PageModel&, std::span<const EncodingJob>);
#endif

}  // namespace kestrel::page_codec
