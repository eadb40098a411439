#include "base/record/changes.h"

#include "base/record/text_mask.h"

namespace kestrel {
inline namespace record {

void Edit::apply_to(Value& target) const {
  if (!relative) {
    target = value;
  } else if (!has_value(value) || value.index() != target.index()) {
    throw FormatError("a relative edit meets no value of its type");
  } else if (auto* number = std::get_if<std::int64_t>(&target)) {
    *number = wrapping_add(*number, std::get<std::int64_t>(value));
  } else {
    apply_mask(std::get<std::string>(value), std::get<std::string>(target));
  }
}

}  // namespace record
}  // namespace kestrel
