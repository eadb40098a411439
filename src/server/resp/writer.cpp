#include "server/resp/writer.h"

#include <algorithm>

namespace kestrel::resp {

std::string writer_of(const Batch& batch) {
  const auto reads = [](const Command& command) { return command.kind == Command::Kind::kRead; };
  const bool changes =
      !std::ranges::all_of(batch.commands, reads) || !batch.load_steps.empty() || !batch.claims.empty();
  const bool takes_number = batch.sequence && !batch.sequence->first.starts_with("loader-");
  return changes || takes_number ? batch.publisher : std::string();
}

}  // namespace kestrel::resp
