// Learns a column of text or bytes: which spellings pay, and their contexts.
#pragma once

#include "format/page_codec/page_model.h"
#include "format/page_training/training.h"

namespace kestrel::page_training {

page_codec::TextModel train_text(const Training& training, std::span<const page_codec::ColumnModel> trained);

}  // namespace kestrel::page_training
