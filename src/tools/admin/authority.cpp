#include "tools/admin/authority.h"

#include <fmt/format.h>

#include "tools/admin/restored_credentials.h"
#include "tools/admin/restored_seats.h"

namespace kestrel::admin {
namespace {

void require_current_key(const settings::ServerConfig& server, std::uint32_t current) {
  const std::uint32_t held = settings::read_best_signing_key(server).serial;
  if (held >= current) return;
  throw InputError(
      fmt::format("{} holds key {}, which key {} has retired, so terminals would refuse it. Put that key, or "
                  "a new one from `kestrel rotate-key`, in every server's bundle, and run this again",
                  server.signing_key_file.string(), held, current));
}

std::string lines_about(const SettledPublishers& settled) {
  const auto line = [](std::string_view fate, const std::vector<std::string>& those) {
    return those.empty() ? std::string()
                         : fmt::format("These publishers' {}: {}\n", fate, fmt::join(those, ", "));
  };
  return line("credentials stay good", settled.good) +
         line("credentials are revoked, so they need new ones", settled.revoked) +
         line("deadlines are in neither the backup nor the settings, so they have the default",
              settled.with_default_deadline);
}

}  // namespace

SettledState settle_authority(const settings::ServerConfig& server, checkpoint::Checkpoint state, Past past,
                              std::vector<Memory> memories, const OperatorsWord& word) {
  std::ranges::sort(memories, {},
                    [](const Memory& each) { return std::tuple(each.is_live, each.lineage, each.version); });
  Memory restored = memory_of(state);
  std::uint32_t& key_serial = restored.state.controls.key_serial;
  key_serial = std::max(key_serial, word.heard.key_serial);
  for (const Memory& memory : memories) {
    key_serial = std::max(key_serial, memory.state.controls.key_serial);
    keep_revocations(memory, restored);
  }
  require_current_key(server, key_serial);
  const bool rehearses_encrypted =
      past == Past::kOfAnotherFeed && std::exchange(restored.state.seats, {}).is_encrypting();
  std::string lines = settle_seats(server, state.store.schema().channels, past, memories, word, restored);
  if (rehearses_encrypted && !restored.state.seats.is_encrypting() && !word.clear_air) {
    throw InputError(
        "the backup is of an encrypted feed. Rehearse in one that was created with --encrypted, or add "
        "--clear-air");
  }
  if (past == Past::kMayBeLost && restored.state.controls.publishers.is_open() &&
      server.publishers.sections.empty() && word.has_credential_files && !word.publishers &&
      std::ranges::none_of(memories, &Memory::is_live)) {
    throw InputError(
        "anybody may publish in that state, but there are credentials beside the bundle. Give --publishers "
        "'' "
        "and add the publishers again afterwards, or move those files away if the feed never had any");
  }
  if (past != Past::kOfAnotherFeed)
    lines += lines_about(settle_credentials(server, restored.state.controls.publishers, word.publishers));
  // Receipts from the old history must not answer retries in the new one.
  restored.state.retries = {};
  restored.state.silence.doubt_all(restored.state.controls.publishers);
  restored.state.starts_lineage = true;
  state.server_state = sequencer::encode_server_state(restored.state);
  const bool is_unmarked = word.root && !word.root->has_seats && restored.state.seats.exists();
  return {std::move(state), {key_serial, word.heard.lineage}, lines, is_unmarked ? word.root_file : ""};
}

}  // namespace kestrel::admin
