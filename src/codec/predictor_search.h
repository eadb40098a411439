// Finds the few predictors that, between them, best foretell a column of numbers.
#pragma once

#include "codec/number_model.h"
#include "codec/training.h"

namespace kestrel::codec {

/// Sets the model's predictors and hints. The column must already lie in the sheets of the few pages.
void choose_predictors(const Training& training, NumberModel& model);

}  // namespace kestrel::codec
