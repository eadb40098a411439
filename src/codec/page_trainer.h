// Learns a group's model from a sample of its pages, one column after another.
#pragma once

#include "codec/page_codec.h"
#include "codec/page_model.h"

namespace kestrel::codec {

PageModel train_page_model(const std::vector<Field>& fields, const std::vector<ColumnRefs>& sample,
                           DecodeBudget budget, std::size_t max_bytes);

}  // namespace kestrel::codec
