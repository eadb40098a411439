// Guesses what a holdings file means, and says what it guessed. Its layout is only ever a preview until the
// file's owner confirms it: see valuation/settlement.h.
#pragma once

#include "terminal/valuation/settlement.h"

namespace kestrel::proposer {

/// A valuation::Proposer.
valuation::Proposal propose(const valuation::Sheet& sheet, const valuation::Layout& base,
                            const valuation::Aliases& aliases, const valuation::Choices& choices,
                            valuation::Market& market);

}  // namespace kestrel::proposer
