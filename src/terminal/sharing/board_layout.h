// A board holds the last answer of one watch in shared memory. Each write is an edition, and the board says
// in which edition each of its parts last changed, so that a reader copies only those that its own copy
// lacks.
#pragma once

#include "terminal/sharing/shared_memory.h"

namespace kestrel::sharing {

/// The size of a board for this answer, with room for it to grow.
std::size_t board_bytes_for(const Answer& answer);

/// Empties the board if the answer does not fit, and says whether it did fit. For one thread at a time.
bool write_board(const Mapping& board, const Warranted& given);
void empty_board(const Mapping& board);

/// Brings a copy up to date, and gives its new edition. `held` is what the last call for that copy gave, or
/// zero. Gives zero if the board is empty or being written, or if a later version has left the terminal, a
/// gap has come, or kBoardLife has passed since its answer was given. The copy is then of no use.
std::uint64_t read_board(const Mapping& board, const Bulletin& bulletin, std::uint64_t held, Warrant& warrant,
                         Answer& copy);

}  // namespace kestrel::sharing
