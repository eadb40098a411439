// How a terminal and each of its channels are doing.
#pragma once

#include "terminal/core/answer_gate.h"

namespace kestrel::core {

CoreStatus status_of(const HeardChannels& channels, const AnswerGate& gate, Instant now);
/// One for each of the feed's channels, heard or not. Empty until the schema is known.
std::vector<CoreChannelStatus> channel_statuses(const HeardChannels& channels, const AnswerGate& gate,
                                                Instant now);

}  // namespace kestrel::core
