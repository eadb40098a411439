#include "tools/admin/rebuild.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/os/file.h"
#include "base/os/scratch_folder.h"
#include "base/record/drop_mark.h"
#include "base/record/text.h"
#include "base/record/valued_fields.h"
#include "server/store/key_walk.h"
#include "server/store/store_builder.h"
#include "terminal/runtime/translate.h"
#include "terminal/valuation/pricing_rules.h"
#include "tools/admin/backup.h"
#include "tools/admin/seat_list.h"
#include "tools/admin/server_changes.h"
#include "tools/admin/settings_text.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/source.h"

namespace kestrel::admin {
namespace {

/// The feed knows what has been streamed by the fields' numbers, and what seats may read by the channels'.
void require_same_places(const Schema& live, const Schema& given) {
  const auto refuse = [](const std::string& what) {
    throw InputError(what + ". For such a change, rebuild from a file with `kestrel create --root`");
  };
  for (std::size_t field = 0; field < live.fields.size(); ++field) {
    if (field >= given.fields.size() || given.fields[field].name != live.fields[field].name)
      refuse("the field " + in_quotes(live.fields[field].name) + " must keep its name and its place");
  }
  if (given.fields[kKeyField].type != live.fields[kKeyField].type) refuse("the key must keep its type");
  const auto channels_of = [](const Schema& schema) {
    return nlohmann::json::parse(schema_to_json(schema))["channels"];
  };
  if (channels_of(given) != channels_of(live)) refuse("the channels must stay as they are");
}

Schema successor_schema(const Schema& live, std::string_view json) {
  if (!live.channels.filling().empty()) throw InputError("a channel is still filling: see `kestrel status`");
  Schema schema = with_drop_mark(with_valued_groups(schema_from_json(json)));
  require_same_places(live, schema);
  const std::vector<GroupIndex> groups = schema.group_by_field();
  for (std::size_t field = 0; field < live.fields.size(); ++field) {
    if (groups[field] > kFirstGroup && schema.fields[field].type == FieldType::kText)
      schema.fields[field].words = live.fields[field].words;
  }
  if (!schema.valuation.empty()) valuation::pricing_rules(runtime::to_feed_info(schema));
  importer::check_saved_options(schema);
  return schema;
}

/// Each value keeps its spelling.
store::ChannelStores converted_store(const store::ChannelStores& live, const Schema& schema) {
  store::ChannelsBuilder builder(schema);
  store::walk_keys(live, {}, [&](std::string_view key, ChannelIndex channel, RecordId id) {
    Row row = live[channel].row(id);
    for (std::size_t field = kKeyField + 1; field < row.size(); ++field) {
      const Field& from = live.schema().fields[field];
      const Field& to = schema.fields[field];
      try {
        if (from.type != to.type || from.scale != to.scale)
          row[field] = parse_value(to, format_value(from, row[field]));
      } catch (const InputError& error) {
        throw InputError(fmt::format("{} of {} does not fit: {}", to.name, in_quotes(key), error.what()));
      }
    }
    row.resize(schema.fields.size());
    builder.add(row);
    return true;
  });
  return builder.finish();
}

void check_loads(const loads::LoadState& loads, const Schema& schema) {
  if (!loads.unfinished.empty())
    throw InputError("finish the load " + in_quotes(loads.unfinished.front().name) + " first, or clear it");
  for (const loads::SourceNumber number : loads.sources.numbers()) {
    const loads::DeclaredSource& source = loads.sources[number];
    try {
      if (!source.is_retired)
        importer::check_source(importer::parse_source(source.text, source.name), schema);
    } catch (const InputError& error) {
      throw InputError(fmt::format("the source {} would not fit: {}", in_quotes(source.name), error.what()));
    }
  }
}

/// The running feed answers all that a rebuild from a file must ask the operator.
OperatorsWord word_of_feed(const Memory& live, const std::filesystem::path& scratch) {
  const seats::SeatState& seats = live.state.seats;
  OperatorsWord word{.no_login = live.state.controls.publishers.is_open(),
                     .lists_used_numbers = true,
                     .channels_unchanged = true,
                     .encrypted = seats.is_encrypting(),
                     .clear_air = !seats.is_encrypting()};
  word.heard.lineage = live.lineage;
  if (seats.exists())
    os::write_file(word.seat_list = scratch / "seats.csv", as_bytes(seat_list_text(seats, live.channels)));
  return word;
}

}  // namespace

Rebuilt rebuild_feed(const std::filesystem::path& folder, const std::filesystem::path& server_file,
                     const std::filesystem::path& root_file, std::string_view schema_json) {
  check_unused(folder);
  const settings::ServerConfig config = settings::load_server_config(server_file);
  const settings::RootKey root = settings::read_root_key(root_file);
  if (wire::public_key_of(root.seed) != config.root_key)
    throw InputError(root_file.string() + " is the root key of another feed");
  if (config.tls && !has_authority_beside(root_file))
    throw InputError(
        "put authority.key and authority.pem beside root.key, or publishers would need new files");

  checkpoint::Checkpoint live = live_state(config);
  const Schema schema = successor_schema(live.store.schema(), schema_json);
  check_loads(live.loads, schema);
  const Memory memory = memory_of(live);
  const std::string text =
      shared_part_with(without_publishers(std::string(as_text(os::read_file(server_file)))),
                       ServerChange(config).list()) +
      publishers_text(memory.state.controls.publishers, memory.state.silence);
  NewFeed feed{text, settings::parse_feed_settings(text, server_file), converted_store(live.store, schema),
               config.popularity_file, config.tls.has_value()};
  const os::ScratchFolder scratch;
  OperatorsWord& word = feed.predecessor.emplace(word_of_feed(memory, scratch.path()));
  word.root = root;
  word.root_file = root_file;
  feed.loads = std::move(live.loads);
  feed.witnesses = choose_witnesses(feed.settings, server_file, {});
  feed.memories = {memory};
  return {live.store.version(), live.store.record_count(), create_feed(folder, std::move(feed)).lines};
}

}  // namespace kestrel::admin
