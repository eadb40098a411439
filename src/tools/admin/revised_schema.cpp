#include "tools/admin/revised_schema.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/record/drop_mark.h"
#include "base/record/schema_json.h"
#include "base/record/text.h"
#include "base/record/valued_fields.h"
#include "terminal/runtime/translate.h"
#include "terminal/valuation/pricing_rules.h"
#include "tools/importer/saved_options.h"

namespace kestrel::admin {
namespace {

using Json = nlohmann::ordered_json;

using Names = std::set<std::string>;

/// The first so many groups after the key's, without the fields that `create` places by itself.
std::vector<Names> groups_by_name(const Schema& schema, std::size_t count, const Names& placed) {
  std::vector<Names> groups;
  for (std::size_t group = kFirstGroup; group <= count && group < schema.groups.size(); ++group) {
    Names names;
    for (const FieldIndex field : schema.groups[group]) {
      if (!placed.contains(schema.fields[field].name)) names.insert(schema.fields[field].name);
    }
    if (!names.empty()) groups.push_back(std::move(names));
  }
  return groups;
}

/// A file may predate `add-field`, and may leave the later groups to the product.
void require_same_layout(const Schema& live, const Schema& given, std::size_t stated_groups) {
  const auto refuse = [](const std::string& what) {
    throw InputError(what +
                     " is not as the feed has it. Add a field with `kestrel add-field`. For any other "
                     "change, rebuild the feed with `kestrel create --root`");
  };
  if (given.fields[kKeyField].name != live.fields[kKeyField].name) refuse("the key");
  for (const Field& field : given.fields) {
    if (std::ranges::count(live.fields, field) == 0) refuse("the field " + in_quotes(field.name));
  }
  // `create` moves no field out of the first group.
  Names placed{std::string(kDropMarkName)};
  const std::vector<GroupIndex> group_of = given.group_by_field();
  for (const Schema* schema : {&live, &given}) {
    for (const FieldIndex field : ValuedFields(*schema).all()) {
      const std::string& name = schema->fields[field].name;
      if (const auto own = given.find(name); !own || group_of[*own] > kFirstGroup) placed.insert(name);
    }
  }
  const std::vector<Names> stated = groups_by_name(given, stated_groups, placed);
  const auto other = std::ranges::mismatch(stated, groups_by_name(live, kMaxGroups, placed)).in1;
  if (other != stated.end()) refuse(fmt::format("group {}", group_of[given.find(*other->begin()).value()]));
}

std::vector<std::string> prefixes_of(const ChannelTable& table, std::string_view name) {
  std::vector<std::string> prefixes;
  for (const KeyRoute& route : table.routes) {
    if (table.name(route.channel) == name) prefixes.push_back(route.prefix);
  }
  return prefixes;
}

/// A file may predate `add-channel`.
void require_same_channels(const ChannelTable& live, const ChannelTable& given) {
  for (const KeyRoute& route : given.routes) {
    if (std::ranges::count(prefixes_of(live, given.name(route.channel)), route.prefix) > 0) continue;
    throw InputError("the channel " + in_quotes(given.name(route.channel)) +
                     " is not as the feed has it. Add a channel with `kestrel add-channel`");
  }
}

}  // namespace

Schema extended_schema(Schema live, const std::vector<Field>& fields) {
  std::vector<FieldIndex>& group = live.groups.emplace_back();
  for (const Field& field : fields) {
    group.push_back(static_cast<FieldIndex>(live.fields.size()));
    live.fields.push_back(field);
  }
  check_schema(live);
  return live;
}

Schema revised_schema(const Schema& live, std::string_view json) {
  const Json file = parse_schema_object(json);
  if (!file.contains("valuation") && !file.contains("import"))
    throw InputError(R"(the file has neither "valuation" nor "import", and nothing else can be applied)");
  // Any other member that could be one of those is a slip of the pen.
  for (const auto& [name, member] : file.items()) {
    if (name != "valuation" && name != "import" && (member.is_object() || member.is_null()))
      throw InputError(
          fmt::format(R"(the file has {}, which is neither "valuation" nor "import")", in_quotes(name)));
  }
  Json whole = Json::parse(schema_to_json(live));
  if (file.contains("fields")) whole.erase("groups");
  whole.update(file);
  const Schema given = schema_from_json(whole.dump());
  require_same_layout(schema_from_json(schema_to_json(live)), given, file.value("groups", Json()).size());
  require_same_channels(live.channels, given.channels);

  Schema revised = live;
  revised.valuation = given.valuation;
  revised.import = given.import;
  if (file.contains("valuation") && !revised.valuation.empty())
    valuation::pricing_rules(runtime::to_feed_info(revised));
  importer::check_saved_options(revised);
  return revised;
}

Schema with_channel(Schema live, const std::string& name, const std::vector<std::string>& prefixes) {
  ChannelTable& table = live.channels;
  if (table.find(name)) {
    if (std::ranges::is_permutation(prefixes_of(table, name), prefixes)) return live;
    throw InputError("the feed already has a channel " + in_quotes(name) + ", with other prefixes");
  }
  if (!table.filling().empty())
    throw InputError("channel " + table.names_of(table.filling()) +
                     " is still filling: see `kestrel status`");
  if (table.names.empty()) table.names.emplace_back(kRestChannelName);
  for (const std::string& prefix : prefixes)
    table.routes.push_back({prefix, static_cast<ChannelIndex>(table.count()), KeyRoute::kFilling});
  table.names.push_back(name);
  check_schema(live);
  return live;
}

}  // namespace kestrel::admin
