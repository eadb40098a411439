// Presents a survey to programs and to people.
#pragma once

#include "tools/inspect/air_survey.h"

namespace kestrel::inspect {

std::string survey_as_json(const AirSurvey& survey);
std::string survey_as_text(const AirSurvey& survey);

/// Why no block was heard, as a sentence.
std::string explain_silence(const Reception& counters);

}  // namespace kestrel::inspect
