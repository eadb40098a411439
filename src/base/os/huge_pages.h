// Backs long-lived parts of the heap with huge pages.
#pragma once

#include <stop_token>
#include <vector>

namespace kestrel::os {

/// Asks for one huge page around each address. It blocks while memory is copied, so that no later page fault
/// has to wait for that. It does nothing before Linux 6.1, or where memory is too fragmented.
void use_huge_pages(const std::vector<const void*>& addresses, const std::stop_token& stop);

}  // namespace kestrel::os
