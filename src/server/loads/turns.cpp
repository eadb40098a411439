#include "server/loads/turns.h"

namespace kestrel::loads {

std::uint64_t count_of(const Turns& turns, std::uint8_t turn) {
  const auto found = turns.find(turn);
  return found == turns.end() ? 0 : found->second;
}

Turns turns_taken(const Turns& turns, const Batch& batch) {
  Turns taken;
  for (const LoadStep& step : batch.load_steps) {
    for (const auto& [turn, count] : step.turns) {
      if (count != count_of(turns, turn))
        throw InputError(std::string(kOutdatedCode) +
                         " another load has changed the feed since this one looked");
      taken[turn] = count_after(count, step.kind == LoadStep::Kind::kHold);
    }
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
