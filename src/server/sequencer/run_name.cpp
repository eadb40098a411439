#include "server/sequencer/run_name.h"

#include <fmt/format.h>

namespace kestrel::sequencer {

RunName new_run_name(const Submission& opening) {
  return {opening.batch->publisher_id, fmt::format("{:016x}-{:x}", opening.origin, opening.ticket)};
}

void write_run_name(Writer& out, const RunName& name) {
  out.varint(name.publisher);
  out.text(name.id);
}

RunName read_run_name(Reader& in) { return {in.varint(), std::string(in.text())}; }

RunName read_self_chosen_name(Reader& in) {
  Reader both(in.sized());
  return {first_id_of(both.text()), std::string(as_text(both.rest()))};
}

}  // namespace kestrel::sequencer
