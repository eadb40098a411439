// Learns a group's model from a sample of its pages, one column after another.
#pragma once

#include "format/page_codec/page_codec.h"
#include "format/page_training/training.h"

namespace kestrel::page_training {

/// Training reads only a part of each page, and learns more from parts of many pages than from a few whole
/// ones.
inline constexpr std::size_t kWantedSamplePages = 1200;

/// Deterministic. `sample` may be empty. The serialized model stays within `max_bytes`, if that allows for
/// the model of an empty sample. `keys` has the key column of each page, if pages will be coded with theirs.
page_codec::PageCodec train_page_codec(const std::vector<Field>& fields,
                                       const std::vector<ColumnRefs>& sample, DecodeBudget budget,
                                       std::size_t max_bytes, const ColumnRefs& keys = {});

DecodeBudget budget_of(GroupIndex group);

/// Whether pages that take so many bytes, as trained, leave a terminal room to spare. Then a byte is worth
/// little, and they should be coded by shortened() models.
bool leaves_room(double page_bytes, std::size_t cache_bytes);
/// The same model with shorter segments. Its rows are read two or three times as quickly, for a few percent
/// more bytes.
page_codec::PageCodec shortened(const page_codec::PageCodec& codec, DecodeBudget budget);

}  // namespace kestrel::page_training
