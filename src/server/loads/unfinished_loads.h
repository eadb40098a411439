// The loads that have committed their first batch and not their last.
#pragma once

#include "base/record/batch.h"

namespace kestrel::loads {

struct UnfinishedLoad {
  std::string name;
  std::string publisher;
  std::string source;
  LoadScope scope;
  std::uint64_t batches = 0;
  /// The feed clock at its last batch. It is zero from the planning of that batch until the version's stamp.
  FeedTime last_batch;

  bool operator==(const UnfinishedLoad&) const = default;
};

/// Oldest first.
using UnfinishedLoads = std::vector<UnfinishedLoad>;

inline constexpr std::size_t kMostUnfinishedLoads = 64;

/// The loads as a batch would leave them. Throws InputError if the batch must not commit.
UnfinishedLoads after_batch(UnfinishedLoads loads, const Batch& batch);
/// All that they may change. None if there is no load.
std::optional<LoadScope> scope_of(const UnfinishedLoads& loads);

void write_loads(Writer& out, const UnfinishedLoads& loads);
void write_load_steps(Writer& out, const std::vector<LoadStep>& steps);
/// These throw FormatError.
UnfinishedLoads read_loads(Reader& in);
std::vector<LoadStep> read_load_steps(Reader& in);

}  // namespace kestrel::loads
