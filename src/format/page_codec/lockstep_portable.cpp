// Compiles the decoder for any processor.
#include "format/page_codec/lockstep.h"

namespace kestrel::page_codec {

template std::size_t run_jobs_on<PortableEngine<1>>(const PageModel&, std::span<const SegmentJob>,
                                                    FlatValues&);
template std::size_t run_jobs_on<PortableEngine<kFewerLanes>>(const PageModel&, std::span<const SegmentJob>,
                                                              FlatValues&);
template std::size_t run_jobs_on<PortableEngine<kMostLanes>>(const PageModel&, std::span<const SegmentJob>,
                                                             FlatValues&);

}  // namespace kestrel::page_codec
