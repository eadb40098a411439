#include "server/etcd_log/member_reads.h"

namespace kestrel::etcd_log {

namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(3);
constexpr Version kEntriesPerScrub = 32;
constexpr std::size_t kEnoughScrubbedBytes = 2'000'000;

}  // namespace

KeyValues read_pairs(EtcdClient& member, const EtcdTransaction& transaction) {
  auto response = member.transact(transaction.request(), kReadTimeout);
  return response ? take_pairs(*response) : KeyValues();
}

std::optional<Bytes> fetch_entry(EtcdClient& member, Version version, const KeyValues& pairs) {
  const auto found = pairs.find(entry_key(version));
  if (found == pairs.end()) throw FormatError("an entry is missing from the log");
  const EntryLabel label = EntryLabel::read(found->second);
  if (label.pieces == 0) return join_entry(version, found->second, {});
  const KeySpan keys{label.piece_key(version, 0), label.piece_key(version, label.pieces)};
  const KeyValues pieces = read_pairs(member, EtcdTransaction().read(keys).read(state_keys()));
  std::optional<Bytes> entry = join_entry(version, found->second, pieces);
  if (!entry && !pieces.empty() && version > read_state(pieces).trimmed)
    throw FormatError("a piece is missing from the log");
  return entry;
}

std::optional<LogState> read_sound_state(EtcdClient& member) {
  KeyValues pairs = read_pairs(member, EtcdTransaction().read(state_keys()));
  if (pairs.empty()) return std::nullopt;
  const Version head = read_state(pairs).head.version;
  pairs = read_pairs(member,
                     EtcdTransaction().read(state_keys()).read({refusals_key(head), refusals_key(head + 1)}));
  if (pairs.empty()) return std::nullopt;
  LogState state = read_state(pairs);
  check_not_stuck(state, pairs);
  return state;
}

Version scrub_entries(EtcdClient& member, Version next) {
  const Version end = next + kEntriesPerScrub;
  const KeyValues pairs =
      read_pairs(member, EtcdTransaction().read(state_keys()).read({entry_key(next), entry_key(end)}));
  if (pairs.empty()) return next;
  const LogState state = read_state(pairs);
  if (next <= state.trimmed) return state.trimmed + 1;
  for (std::size_t bytes = 0; next <= state.head.version; ++next) {
    if (next == end || bytes >= kEnoughScrubbedBytes) return next;
    bytes += fetch_entry(member, next, pairs).value_or(Bytes()).size();
  }
  return state.trimmed + 1;
}

}  // namespace kestrel::etcd_log
