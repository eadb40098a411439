// Learns a column of numbers: its grids, frequent values, predictors and contexts.
#pragma once

#include "codec/number_model.h"
#include "codec/training.h"

namespace kestrel::codec {

/// About what the column would take on the other pages, found quickly. It leaves its cells in their sheets.
double size_up_numbers(const Training& training);

/// `trained` holds the models of the earlier columns of numbers.
NumberModel train_numbers(const Training& training, const std::vector<NumberModel>& trained);

}  // namespace kestrel::codec
