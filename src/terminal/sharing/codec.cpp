#include "terminal/sharing/codec.h"

#include <mutex>
#include <set>

namespace kestrel::sharing {

std::string_view lasting(std::string_view text) {
  static std::mutex mutex;
  static auto* const kTexts = new std::set<std::string>();  // Threads may still call while the program ends.
  const std::lock_guard lock(mutex);
  return *kTexts->emplace(text).first;
}

}  // namespace kestrel::sharing
