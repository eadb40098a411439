// Guesses what a holdings file means, and says what it guessed. Its layout is only ever a preview until the
// file's owner confirms it: see valuation/settlement.h.
#pragma once

#include "terminal/valuation/settlement.h"

namespace kestrel::proposer {

/// A valuation::Proposer.
valuation::Proposal propose(valuation::FileReader& reader, const valuation::Layout& base,
                            const valuation::Choices& choices);

}  // namespace kestrel::proposer
