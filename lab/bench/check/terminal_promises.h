// Holds one terminal's answers against the promises that do not need their values: P3, P4 and P5.
#pragma once

#include "lab/bench/check/publishing_record.h"
#include "lab/bench/check/terminal_record.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::check {

/// What every part of the checker may consult.
struct Evidence {
  const workload::LinkProfile& link;
  const ChannelAirs& air;
  const PublishingRecord& publishing;
  Spell run;
  std::vector<recording::FaultMade> faults;
};

void judge_terminal(const TerminalRecord& terminal, const Evidence& evidence, Findings& findings);

/// The library's word on when an answer was made, as far as the calls around it bear that out.
inline recording::Time made_at(const recording::Answered& answer) {
  return std::clamp(answer.given, answer.began, answer.at);
}

}  // namespace kestrel::lab::check
