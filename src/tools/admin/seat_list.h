// The operator's CSV file of seats. docs/seats.md describes it.
#pragma once

#include "base/csv/text_source.h"
#include "base/record/channel_table.h"
#include "server/seats/seat_state.h"

namespace kestrel::admin {

struct SeatList {
  std::vector<seats::Grant> grants;   ///< In the order of their seats.
  std::vector<ChannelTable> layouts;  ///< One for each different cell under `prefixes`.
};

/// Throws InputError, which names the line.
SeatList read_seat_list(csv::TextSource text, const ChannelTable& channels);
/// The same form, with each seat's state, and every channel's prefixes in the first row.
std::string seat_list_text(const seats::SeatState& state, const ChannelTable& channels);

}  // namespace kestrel::admin
