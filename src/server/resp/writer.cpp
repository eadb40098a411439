#include "server/resp/writer.h"

#include <algorithm>

namespace kestrel::resp {

std::string writer_of(const Batch& batch) {
  const auto reads = [](const Command& command) { return command.kind == Command::Kind::kRead; };
  const bool changes =
      !std::ranges::all_of(batch.commands, reads) || !batch.load_steps.empty() || !batch.claims.empty();
  // A spoilt batch keeps only its number.
  return changes || batch.spoilt ? batch.publisher : std::string();
}

bool is_repeat(const Receipt& receipt, Version before) {
  return receipt.version != 0 && receipt.version <= before;
}

}  // namespace kestrel::resp
