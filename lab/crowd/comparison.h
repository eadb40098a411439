// The crowd's model beside real terminal processes, on the air that they heard.
#pragma once

#include "lab/bench/recording/event_log.h"
#include "lab/crowd/crowd.h"

namespace kestrel::lab::crowd {

/// `link` is the run's own. Each terminal counts once it has been on for `warm_up`. Throws InputError.
Outcome compare_with_run(const std::filesystem::path& recording, const recording::RunFolder& run,
                         const workload::LinkProfile& link, Duration warm_up, std::size_t threads);

/// Its figures, as a table with a column for the processes and two for the model.
std::string side_by_side(const Figures& figures);

}  // namespace kestrel::lab::crowd
