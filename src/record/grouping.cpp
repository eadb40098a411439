#include "record/grouping.h"

#include <numeric>

namespace kestrel {

Groups group_fields(const std::vector<Field>& fields, const Groups& /*wanted*/) {
  std::vector<FieldIndex> others(fields.size() - 1);
  std::iota(others.begin(), others.end(), kKeyField + 1);
  return {{kKeyField}, others};
}

}  // namespace kestrel
