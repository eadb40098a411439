// Learns a column of text or bytes: which spellings pay, and their contexts.
#pragma once

#include "codec/text_model.h"
#include "codec/training.h"

namespace kestrel::codec {

TextModel train_text(const Training& training);

}  // namespace kestrel::codec
