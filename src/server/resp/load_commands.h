// The commands with which a loader marks its batches and keeps the key ledger.
#pragma once

#include "server/loads/load_state.h"
#include "server/resp/resp_settings.h"
#include "server/resp/work.h"

namespace kestrel::resp {

inline constexpr std::size_t kMaxLoadNameBytes = 64;
inline constexpr std::size_t kMaxLoadCommands = 128;   ///< In one batch.
inline constexpr std::size_t kMaxLedgerKeys = 65'536;  ///< In one batch.

/// Adds what a KESTREL.LOAD says to the work's batch. Throws InputError.
void add_load_command(Work& work, Words words, const PublisherAccount& account);
/// Does for those commands what apply_rights does for the others, once the rights have changed.
void apply_rights_to_loads(Work& work, const PublisherAccount& account);

/// Gives the reply to KESTREL.LOADS or KESTREL.LEDGER from the committed state.
using LoadSurvey = std::function<std::string(const loads::LoadState&)>;
/// Throws InputError.
LoadSurvey load_survey(Verb verb, Words words, const PublisherAccount& account);

}  // namespace kestrel::resp
