// Compiles the decoder for AVX2.
#include "format/page_codec/lockstep.h"

namespace kestrel::page_codec {

#ifdef __x86_64__
template std::size_t run_jobs_on<Avx2Engine<kFewerLanes>>(const PageModel&, std::span<const SegmentJob>,
                                                          FlatValues&);
template std::size_t run_jobs_on<Avx2Engine<kMostLanes>>(const PageModel&, std::span<const SegmentJob>,
                                                         FlatValues&);
#endif

}  // namespace kestrel::page_codec
