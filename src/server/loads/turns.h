// Keeps two loads of the same records from both acting on a comparison that the other has outdated.
#pragma once

#include "base/record/batch.h"

namespace kestrel::loads {

/// The second word of the error for a batch one of whose turns has another count.
inline constexpr std::string_view kOutdatedCode = "OUTDATED";

/// A turn's count starts at zero and only grows. It is odd while the last load to take it has more to send.
constexpr bool is_held(std::uint64_t count) { return count % 2 == 1; }
constexpr std::uint64_t count_after(std::uint64_t count, bool holds) {
  return (count | 1U) + (holds ? 2 : 1);
}

std::uint64_t count_of(const Turns& turns, std::uint8_t turn);
/// The new counts of the turns that a batch takes. Throws InputError if the batch must not commit.
Turns turns_taken(const Turns& turns, const Batch& batch);
void update(Turns& turns, const Turns& taken);

void write_turns(Writer& out, const Turns& turns);
/// Throws FormatError.
Turns read_turns(Reader& in);

}  // namespace kestrel::loads
