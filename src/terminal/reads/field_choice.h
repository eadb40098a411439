// The fields that a query asks for, under one schema.
#pragma once

#include <numeric>

#include "base/record/changes.h"
#include "base/record/layout.h"
#include "base/record/text.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::core {

struct FieldChoice {
  FieldChoice(const Query& query, std::shared_ptr<const Schema> known, const Layout& layout)
      : schema(std::move(known)) {
    if (!query.fields) {
      fields.resize(schema->fields.size());
      std::iota(fields.begin(), fields.end(), 0);
    }
    for (const std::string& name : query.fields.value_or(std::vector<std::string>())) {
      if (const std::optional<FieldIndex> field = schema->find(name)) {
        fields.push_back(*field);
      } else {
        refusal = "the feed has no field " + in_quotes(name);
      }
    }
    for (const FieldIndex field : fields) groups |= only(layout.group_of(field));
  }

  /// Whether an answer needs the other section as well as the first.
  [[nodiscard]] bool needs_other_section() const { return (groups & groups_of(kOtherSection)) != 0; }

  std::shared_ptr<const Schema> schema;
  std::vector<FieldIndex> fields;
  GroupSet groups = only(kKeyGroup);
  std::string refusal;
};

/// The keys that a prefix query can give.
inline KeyRange range_of(const Query& query) {
  KeyRange range{std::max({*query.prefix, query.start, query.after.empty() ? "" : query.after + '\0'})};
  if (std::string past = query.prefix->substr(0, query.prefix->find_last_not_of('\xFF') + 1); !past.empty()) {
    ++past.back();
    range.upper = std::move(past);
  }
  if (!query.end.empty()) range.upper = std::min(query.end, range.upper.value_or(query.end));
  return range;
}

}  // namespace kestrel::core
