#include "tools/admin/authority.h"

#include <fmt/format.h>

#include "tools/admin/restored_credentials.h"
#include "tools/admin/restored_seats.h"
#include "tools/admin/word_lists.h"

namespace kestrel::admin {
namespace {

std::string lines_about(const SettledPublishers& settled) {
  const auto line = [](std::string_view fate, const std::vector<std::string>& those) {
    return those.empty() ? std::string()
                         : fmt::format("These publishers' {}: {}\n", fate, fmt::join(those, ", "));
  };
  return line("credentials stay good", settled.good) +
         line("credentials are revoked, so they need new ones", settled.revoked);
}

/// Empty unless anybody could publish, though the feed may have had publishers.
std::string doubt_of_login(const settings::ServerConfig& server, Past past, std::span<const Memory> memories,
                           const OperatorsWord& word, const publishers::PublisherTable& table) {
  const bool is_open = table.is_open() && server.publishers.sections.empty();
  if (!is_open && word.no_login)
    throw InputError("the feed has had publishers, so it needs a login: leave out --no-login");
  if (!is_open || word.publishers || word.no_login || past == Past::kWhole || past == Past::kOfAnotherFeed ||
      std::ranges::any_of(memories, &Memory::is_live))
    return {};
  return fmt::format(
      "anybody may publish in that state, and the feed may have had publishers. If so, {}. To vouch that it "
      "has had none, add --no-login",
      past == Past::kRebuilt ? "put what `kestrel publisher list --toml` prints in the settings"
                             : "give --publishers '' and add them again afterwards");
}

/// An unfinished load knows its publisher by name, as does a source of 0.5.0. Another may have that name by
/// now.
void follow_renames(loads::LoadState& loads, const publishers::PublisherTable& then,
                    const publishers::PublisherTable& now) {
  loads.sources.identify_owners([&](std::string_view name) { return then.find(name); });
  for (loads::UnfinishedLoad& load : loads.unfinished) {
    if (const auto id = then.find(load.publisher); id && now.rows.contains(*id))
      load.publisher = now.rows.at(*id).name;
  }
}

}  // namespace

std::uint32_t current_key_serial(const Memory& state, std::span<const Memory> memories,
                                 const OperatorsWord& word) {
  std::uint32_t serial = std::max(state.state.controls.key_serial, word.heard.key_serial);
  for (const Memory& memory : memories) serial = std::max(serial, memory.state.controls.key_serial);
  return serial;
}

SettledState settle_authority(const settings::ServerConfig& server, checkpoint::Checkpoint state, Past past,
                              std::vector<Memory> memories, const OperatorsWord& word) {
  std::ranges::sort(memories, {},
                    [](const Memory& each) { return std::tuple(each.is_live, each.lineage, each.version); });
  Memory restored = memory_of(state);
  const publishers::PublisherTable earlier_publishers = restored.state.controls.publishers;
  const std::uint32_t key_serial = current_key_serial(restored, memories, word);
  // Every rebuild takes a later key, and these servers know nothing of what their successors did.
  const bool may_go_back =
      past == Past::kMayBeLost && key_serial > std::max(restored.state.controls.key_serial, 1U);
  for (Memory& memory : memories) {
    memory.is_last = !may_go_back && memory.began_with(restored);
    if (past != Past::kOfAnotherFeed && !memory.is_last) memory.is_live = false;
    (past == Past::kRebuilt ? keep_refusals : keep_revocations)(memory, restored);
  }
  restored.state.controls.key_serial = key_serial;
  const std::string doubt = doubt_of_login(server, past, memories, word, restored.state.controls.publishers);
  const bool rehearses_encrypted =
      past == Past::kOfAnotherFeed && std::exchange(restored.state.seats, {}).is_encrypting();
  const bool encrypts = word.encrypted || std::ranges::any_of(memories, [](const Memory& each) {
                          return each.state.seats.is_encrypting();
                        });
  if (rehearses_encrypted && !encrypts && !word.clear_air) {
    throw InputError(
        "the backup is of an encrypted feed. Rehearse in one that was created with --encrypted, or add "
        "--clear-air");
  }
  std::string lines;
  try {
    lines = settle_seats(server, state.store.schema().channels, past, memories, word, restored);
  } catch (const InputError& error) {
    throw InputError(error.what() + (doubt.empty() ? "" : ". Also, " + doubt));
  }
  if (!doubt.empty()) throw InputError(doubt);
  if (past == Past::kMayBeLost || past == Past::kWhole)
    lines += lines_about(
        settle_credentials(server, restored.state.controls.publishers, word.publishers, word.deadlines));
  if (past != Past::kWhole && restored.state.seats.exists() && would_leak_words(state.store.schema()))
    state.store.extend_schema(without_word_lists(state.store.schema()));
  follow_renames(state.loads, earlier_publishers, restored.state.controls.publishers);
  // Receipts from the old history must not answer retries in the new one.
  restored.state.retries = {};
  restored.state.silence.doubt_all(restored.state.controls.publishers);
  restored.state.starts_lineage = true;
  // Any other new history needs a later key than the bundles that the rebuild has written.
  if (past != Past::kWhole) restored.state.controls.is_frozen = false;
  state.server_state = sequencer::encode_server_state(restored.state);
  const bool is_unmarked = word.root && !word.root->has_seats && restored.state.seats.exists();
  return {std::move(state), {key_serial, word.heard.lineage}, lines, is_unmarked ? word.root_file : ""};
}

}  // namespace kestrel::admin
