// What a read must give, according to the model.
#pragma once

#include "lab/bench/check/model.h"
#include "lab/bench/check/terminal_record.h"

namespace kestrel::lab::check {

/// Only its digest and hints are filled in.
recording::Answered right_answer(const Model& model, const PlannedPortfolio& portfolio, recording::Step step);

}  // namespace kestrel::lab::check
