#include "server/loads/turns.h"

namespace kestrel::loads {

std::uint64_t times_taken(const Turns& turns, std::uint8_t turn) {
  const auto found = turns.find(turn);
  return found == turns.end() ? 0 : found->second;
}

Turns turns_taken(const Turns& turns, const Batch& batch) {
  Turns taken;
  for (const LoadStep& step : batch.load_steps) {
    if (step.kind != LoadStep::Kind::kTurn) continue;
    const std::uint64_t times = times_taken(turns, step.turn);
    if (step.batches != times) throw InputError("another load has changed the feed since this one looked");
    taken[step.turn] = times + 1;
  }
  return taken;
}

void update(Turns& turns, const Turns& taken) {
  for (const auto& [turn, times] : taken) turns[turn] = times;
}

void write_turns(Writer& out, const Turns& turns) {
  out.varint(turns.size());
  for (const auto& [turn, times] : turns) {
    out.fixed(turn);
    out.varint(times);
  }
}

Turns read_turns(Reader& in) {
  Turns turns;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto turn = in.fixed<std::uint8_t>();
    turns[turn] = in.varint();
  }
  return turns;
}

}  // namespace kestrel::loads
