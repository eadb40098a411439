// Compiles the encoder for any processor.
#include "format/page_codec/lockstep_encoder.h"

namespace kestrel::page_codec {

template std::size_t encode_jobs_on<PortableEngine<kFewerLanes>>(const PageModel&,
                                                                 std::span<const EncodingJob>);
template std::size_t encode_jobs_on<PortableEngine<kMostLanes>>(const PageModel&,
                                                                std::span<const EncodingJob>);

}  // namespace kestrel::page_codec
