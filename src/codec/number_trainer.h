// Learns a column of numbers: its grids, frequent values, predictors and contexts.
#pragma once

#include "codec/number_model.h"
#include "codec/training.h"

namespace kestrel::codec {

/// `trained` holds the models of the earlier columns of numbers.
NumberModel train_numbers(const Training& training, const std::vector<NumberModel>& trained);

}  // namespace kestrel::codec
