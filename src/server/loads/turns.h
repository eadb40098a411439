// Keeps two loads of the same records from both acting on a comparison that the other has outdated.
#pragma once

#include <map>

#include "base/record/batch.h"

namespace kestrel::loads {

/// How often each turn has been taken, if ever. Loads that may disturb each other choose the same turn.
using Turns = std::map<std::uint8_t, std::uint64_t>;

std::uint64_t times_taken(const Turns& turns, std::uint8_t turn);
/// The new counts of the turns that a batch takes. Throws InputError if the batch must not commit.
Turns turns_taken(const Turns& turns, const Batch& batch);
void update(Turns& turns, const Turns& taken);

void write_turns(Writer& out, const Turns& turns);
/// Throws FormatError.
Turns read_turns(Reader& in);

}  // namespace kestrel::loads
