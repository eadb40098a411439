// Learns a column of numbers: its grids, frequent values, predictors and contexts.
#pragma once

#include "format/page_codec/number_model.h"
#include "format/page_training/training.h"

namespace kestrel::page_training {

/// About what the column would take on the other pages, found quickly. It leaves its cells in their sheets.
double size_up_numbers(const Training& training);

/// `trained` holds the models of the earlier columns of numbers.
page_codec::NumberModel train_numbers(const Training& training,
                                      const std::vector<page_codec::NumberModel>& trained);

}  // namespace kestrel::page_training
