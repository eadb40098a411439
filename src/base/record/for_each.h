// How a core, which owns no thread, lets its owner spread a list of tasks over several.
#pragma once

#include <functional>

namespace kestrel {
inline namespace record {

/// Runs `task` for each index below `count`, in any order and on any threads, and returns once all have
/// ended.
using ForEach = std::function<void(std::size_t count, const std::function<void(std::size_t)>& task)>;

inline void one_by_one(std::size_t count, const std::function<void(std::size_t)>& task) {
  for (std::size_t index = 0; index < count; ++index) task(index);
}

/// Updates to fewer records than this are done before a sleeping thread would be of use.
inline constexpr std::size_t kLeastSharedRecords = 1500;
inline constexpr std::size_t kUsualEditsInRecord = 4;

/// Runs tasks that update about `records` records in all: through `for_each`, if there is one and it pays.
inline void share_out(const ForEach& for_each, std::size_t records, std::size_t count,
                      const std::function<void(std::size_t)>& task) {
  if (for_each && records >= kLeastSharedRecords) return for_each(count, task);
  one_by_one(count, task);
}

}  // namespace record
}  // namespace kestrel
