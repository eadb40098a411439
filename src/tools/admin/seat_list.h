// The operator's CSV file of seats. docs/seats.md describes it.
#pragma once

#include "base/csv/text_source.h"
#include "base/record/channel_table.h"
#include "server/seats/seat_state.h"

namespace kestrel::admin {

/// In the order of their seats. Throws InputError, which names the line.
std::vector<seats::Grant> read_seat_list(csv::TextSource text, const ChannelTable& channels);
/// The same form, with each seat's state in one more column.
std::string seat_list_text(const seats::SeatState& state, const ChannelTable& channels);

}  // namespace kestrel::admin
