// What tells one publisher's run of numbered batches from every other.
#pragma once

#include <string>

#include "base/record/bytes.h"
#include "base/record/publisher_id.h"
#include "server/sequencer/submission.h"

namespace kestrel::sequencer {

struct RunName {
  PublisherId publisher = kAnonymous;
  std::string id;  ///< The reply to KESTREL.OPEN, or a name that was chosen in a release up to 0.4.0.

  auto operator<=>(const RunName&) const = default;
};

/// For the run that this submission opens. A submission commits at most once and its origin is drawn at
/// random, so no id is issued twice, not even by servers that start again from copies of their disks.
RunName new_run_name(const Submission& opening);

void write_run_name(Writer& out, const RunName& name);
/// These throw FormatError.
RunName read_run_name(Reader& in);
/// As releases up to 0.4.0 stored it, under its publisher's name.
RunName read_self_chosen_name(Reader& in);

}  // namespace kestrel::sequencer
