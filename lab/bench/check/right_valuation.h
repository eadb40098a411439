// What a portfolio is worth in the model, worked out without the product's arithmetic.
#pragma once

#include "lab/bench/check/model.h"
#include "lab/bench/recording/events.h"
#include "lab/workload/valuation.h"

namespace kestrel::lab::check {

/// Only its digest, its hints and `partial` are set. The model must keep the numbers of the rules.
/// A terminal may doubt a line, so the totals leave out the `unvalued`. Only the model makes them partial.
recording::Answered right_valuation(const Model& model, const workload::ValuationRules& rules,
                                    std::span<const workload::Digest> keys,
                                    std::span<const std::uint32_t> unvalued);

}  // namespace kestrel::lab::check
