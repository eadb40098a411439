#include "server/sequencer/server_state.h"

namespace kestrel::sequencer {
namespace {

constexpr std::uint8_t kServerStateFormat = 3;

}  // namespace

void ServerState::apply(const Entry& entry) {
  starts_lineage = false;
  silent_publishers = entry.commit.silent_publishers;
  if (entry.controls) controls = *entry.controls;
  for (const Outcome& outcome : entry.outcomes) {
    if (outcome.remember) retries.remember(*outcome.remember, outcome.receipt);
  }
}

Bytes encode_server_state(const ServerState& state) {
  Bytes bytes;
  Writer out(bytes);
  out.fixed(kServerStateFormat);
  state.retries.write(out);
  out.varint(state.silent_publishers.size());
  for (const std::string& name : state.silent_publishers) out.text(name);
  out.varint(state.starts_lineage ? 1 : 0);
  write_controls(out, state.controls);
  loads::write_load_state(out, state.loads);
  return bytes;
}

ServerState decode_server_state(ByteView bytes) {
  if (bytes.empty()) return {};
  Reader in(bytes);
  const auto format = in.fixed<std::uint8_t>();
  if (format == 0 || format > kServerStateFormat) throw FormatError("a later release wrote it");
  ServerState state{.retries = RetryTable::read(in), .starts_lineage = false};
  for (auto left = in.bounded(in.remaining()); left > 0; --left)
    state.silent_publishers.emplace_back(in.text());
  if (format == 1) return state;
  state.starts_lineage = in.bounded(1) == 1;
  state.controls = read_controls(in);
  if (format >= 3) state.loads = loads::read_load_state(in);
  return state;
}

}  // namespace kestrel::sequencer
