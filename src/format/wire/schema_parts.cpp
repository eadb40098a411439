#include "format/wire/schema_parts.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/record/schema_json.h"

namespace kestrel::wire {
namespace {

using Json = nlohmann::ordered_json;

/// A terminal values nothing under a rule that it does not know. It values as it did before without
/// these, so they air after the schema, where it passes over what it does not know.
constexpr std::array kSkippableRules = {"identifiers", "chain",          "status",     "normal_status",
                                        "price_time",  "previous_close", "action_date"};

/// Says whether there were any.
bool move_skippable_rules(Json& from, Json& to) {
  const std::size_t before = from.size();
  for (const char* name : kSkippableRules) {
    if (!from.contains(name)) continue;
    to[name] = std::move(from[name]);
    from.erase(name);
  }
  return from.size() != before;
}

void add_skippable_rules(std::string_view aired, Schema& schema) try {
  Json skippable = parse_schema_object(aired);
  Json rules = parse_schema_object(schema.valuation);
  if (move_skippable_rules(skippable, rules)) schema.valuation = rules.dump();
} catch (const InputError& error) {
  throw FormatError(error.what());
}

}  // namespace

SchemaPart whole_schema(const Schema& schema) {
  SchemaPart part{.version = schema.version};
  Writer out(part.bytes);
  Schema aired = schema;
  for (Field& field : aired.fields) {
    field.words.list = nullptr;
    field.follows.clear();  // Only servers set such times.
  }
  Json rules = Json::parse(schema.valuation, nullptr, false);
  Json skippable = Json::object();
  if (move_skippable_rules(rules, skippable)) aired.valuation = rules.dump();
  aired.releases = aired.withdrawn_releases = "";
  // A terminal of 0.7.0 takes the further rules only beside others, and skips what follows them.
  if (!schema.releases.empty() && aired.valuation.empty()) aired.valuation = "{}";
  write_schema(out, aired);
  if (!skippable.empty() || !schema.releases.empty()) out.text(skippable.dump());
  if (!schema.releases.empty()) out.text(schema.releases);
  part.size = static_cast<std::uint32_t>(part.bytes.size());
  return part;
}

std::optional<Bytes> PartCollector::take(const SchemaPart& part) {
  if (std::exchange(version_, part.version) != part.version || bytes_.size() != part.size) {
    bytes_.assign(part.size, 0);
    held_.assign(part.size, false);
  }
  std::ranges::copy(part.bytes, bytes_.begin() + part.at);
  std::fill_n(held_.begin() + part.at, part.bytes.size(), true);
  if (std::find(held_.begin(), held_.end(), false) != held_.end()) return std::nullopt;
  return std::exchange(*this, {}).bytes_;
}

std::optional<Schema> SchemaCollector::take(const SchemaPart& part) {
  const std::optional<Bytes> whole = part.version < parts_.version() ? std::nullopt : parts_.take(part);
  if (!whole) return std::nullopt;
  Reader in(*whole);
  Schema schema = read_schema(in);
  if (!in.done()) add_skippable_rules(in.text(), schema);
  if (!in.done()) schema.releases = in.text();
  if (schema.version != part.version) throw FormatError("a beacon carries another version's schema");
  return schema;
}

}  // namespace kestrel::wire
