#include "lab/workload/updates.h"

namespace kestrel::lab::workload {

const UpdateBatch* UpdateStream::next() {
  const bool found = lines_.next([this](Json line) {
    batch_.at = milliseconds_at(line, "at_ms");
    batch_.sets.clear();
    batch_.deletions.clear();
    for (const Json key : list_at(line, "delete")) batch_.deletions.emplace_back(key);
    const auto sets = member(line, "set");
    if (!sets) return;
    for (const auto [key, record] : sets->get_object()) {
      const simdjson::dom::object fields = record;
      UpdateBatch::Set& set = batch_.sets.emplace_back(UpdateBatch::Set{.key = key});
      set.fields.reserve(fields.size());
      for (const auto [name, value] : fields) set.fields.emplace_back(name, value);
    }
  });
  return found ? &batch_ : nullptr;
}

}  // namespace kestrel::lab::workload
