// Signed accounts: long digests and signatures as text, of which a few come, go or outgrow the rest.
#pragma once

#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> vault_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
