// Finds the few predictors that, between them, best foretell a column of numbers.
#pragma once

#include "format/page_codec/number_model.h"
#include "format/page_training/training.h"

namespace kestrel::page_training {

/// Sets the model's predictors and hints. The column must already lie in the sheets of the few pages.
void choose_predictors(const Training& training, page_codec::NumberModel& model);

}  // namespace kestrel::page_training
