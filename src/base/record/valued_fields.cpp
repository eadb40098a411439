#include "base/record/valued_fields.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/record/drop_mark.h"
#include "base/record/schema_json.h"
#include "base/record/section.h"

namespace kestrel {
inline namespace record {
namespace {

nlohmann::ordered_json rules_of(const Schema& schema) try {
  return schema.valuation.empty() ? nlohmann::ordered_json::object() : parse_schema_object(schema.valuation);
} catch (const InputError&) {
  return nlohmann::ordered_json::object();
}

/// Takes those of `fields` that are in later groups out of them, and returns those in order.
std::vector<FieldIndex> take_from_later_groups(Schema& schema, const std::vector<FieldIndex>& fields) {
  std::vector<FieldIndex> taken;
  for (std::size_t group = kFirstGroup + 1; group < schema.groups.size(); ++group) {
    for (const FieldIndex field : fields) {
      if (std::erase(schema.groups[group], field) > 0) taken.push_back(field);
    }
  }
  std::erase(schema.groups, std::vector<FieldIndex>());
  std::ranges::sort(taken);
  return taken;
}

}  // namespace

ValuedFields::ValuedFields(const Schema& schema) {
  const nlohmann::ordered_json rules = rules_of(schema);
  const auto add = [&](const char* role, std::vector<FieldIndex>& fields) {
    // A lone name iterates as a list of one.
    for (const auto& name : rules.value(role, nlohmann::ordered_json())) {
      const auto field = name.is_string() ? schema.find(name.get<std::string>()) : std::nullopt;
      if (field) fields.push_back(*field);
    }
  };
  for (const char* role :
       {"price", "currency", "multiplier", "status", "price_time", "previous_close", "action_date"})
    add(role, totalled);
  if (const std::optional<FieldIndex> mark = drop_mark_of(schema)) totalled.push_back(*mark);
  add("identifiers", identifiers);
  add("name", shown);
}

std::vector<FieldIndex> ValuedFields::all() const {
  std::vector<FieldIndex> fields = totalled;
  fields.insert(fields.end(), identifiers.begin(), identifiers.end());
  fields.insert(fields.end(), shown.begin(), shown.end());
  return fields;
}

Schema with_valued_groups(Schema schema) {
  const ValuedFields valued(schema);
  for (const FieldIndex field : take_from_later_groups(schema, valued.totalled)) {
    std::vector<FieldIndex>& first = schema.groups[kFirstGroup];
    first.insert(std::ranges::upper_bound(first, field), field);
  }
  for (const std::vector<FieldIndex>* fields : {&valued.identifiers, &valued.shown}) {
    if (schema.groups.size() == kMaxGroups) break;
    if (auto own = take_from_later_groups(schema, *fields); !own.empty())
      schema.groups.push_back(std::move(own));
  }
  check_schema(schema);
  return schema;
}

ValuedGroups::ValuedGroups(const Schema& schema) {
  const ValuedFields valued(schema);
  const std::vector<GroupIndex> group_of = schema.group_by_field();
  const auto further_groups = [&](const std::vector<FieldIndex>& fields) {
    GroupSet groups = 0;
    for (const FieldIndex field : fields) groups |= only(group_of[field]);
    return groups & groups_of(kOtherSection) & ~all();
  };
  totalled_ = further_groups(valued.totalled);
  identifiers_ = further_groups(valued.identifiers);
  shown_ = further_groups(valued.shown);
}

GroupSet ValuedGroups::within(double room, std::span<const double> bytes) const {
  GroupSet held = 0;
  for (GroupSet groups : {groups_of(kFirstSection), totalled_, identifiers_, shown_}) {
    while (groups != 0) {
      const GroupIndex group = take_lowest(groups);
      if (group >= bytes.size() || (group > kFirstGroup && bytes[group] > room)) continue;
      room -= bytes[group];
      held |= only(group);
    }
  }
  return held & all();
}

}  // namespace record
}  // namespace kestrel
