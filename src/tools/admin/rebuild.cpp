#include "tools/admin/rebuild.h"

#include <fmt/format.h>
#include <re2/re2.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/os/file.h"
#include "base/os/scratch_folder.h"
#include "base/record/drop_mark.h"
#include "base/record/schema_json.h"
#include "base/record/text.h"
#include "base/record/time_spelling.h"
#include "base/record/valued_fields.h"
#include "server/cluster/log_folder.h"
#include "server/cluster/permit.h"
#include "server/store/key_walk.h"
#include "server/store/store_builder.h"
#include "terminal/runtime/translate.h"
#include "terminal/valuation/pricing_rules.h"
#include "tools/admin/backup.h"
#include "tools/admin/certifier.h"
#include "tools/admin/operator_calls.h"
#include "tools/admin/seat_list.h"
#include "tools/admin/server_changes.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/source.h"

namespace kestrel::admin {
namespace {

constexpr const char* kFingerprint = "fingerprint";

std::string fingerprint_of(const Schema& schema) {
  return to_hex(as_text(wire::digest_of({as_bytes(schema_to_json(schema))}))).substr(0, 16);
}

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

/// As a load does, since such a text is a code.
void require_no_leading_zero(const Field& from, const Field& to, const std::string& text) {
  static const RE2 kPadded(R"([+-]?0\d+(\.\d*)?)");
  if (is_textual(from.type) && !is_textual(to.type) && RE2::FullMatch(text, kPadded))
    throw InputError(in_quotes(text) + " would lose its leading zeros");
}

/// Each value keeps its spelling, and is read as if a publisher had written it.
store::ChannelStores converted_store(const store::ChannelStores& live, const Schema& schema) {
  store::ChannelsBuilder builder(schema);
  store::walk_keys(live, {}, [&](std::string_view key, ChannelIndex channel, RecordId id) {
    Row row = live[channel].row(id);
    for (std::size_t field = kKeyField + 1; field < row.size(); ++field) {
      const Field& from = live.schema().fields[field];
      const Field& to = schema.fields[field];
      try {
        if (from.type == to.type && from.scale == to.scale) continue;
        const std::string text = format_value(from, row[field]);
        require_no_leading_zero(from, to, text);
        row[field] = parse_published_value(schema, static_cast<FieldIndex>(field), text);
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
void answer_for_operator(const Memory& live, const std::filesystem::path& scratch, OperatorsWord& word) {
  const seats::SeatState& seats = live.state.seats;
  word.heard.lineage = live.lineage;
  word.no_login = live.state.controls.publishers.is_open();
  word.lists_used_numbers = word.channels_unchanged = true;
  word.encrypted = seats.is_encrypting();
  word.clear_air = !word.encrypted;
  if (seats.exists())
    os::write_file(word.seat_list = scratch / "seats.csv", as_bytes(seat_list_text(seats, live.channels)));
}

settings::RootKey root_of(const settings::ServerConfig& config, const std::filesystem::path& root_file) {
  const settings::RootKey root = settings::read_root_key(root_file);
  if (wire::public_key_of(root.seed) != config.root_key)
    throw InputError(root_file.string() + " is the root key of another feed");
  return root;
}

/// Throws InputError unless the authority beside the root key is the one that publishers trust.
Certifier certifier_beside(const std::filesystem::path& root_file, const settings::TlsFiles& bundle) {
  if (!has_authority_beside(root_file))
    throw InputError(
        "put authority.key and authority.pem beside root.key, or publishers would need new files");
  Certifier certifier(absolute(root_file).parent_path());
  certifier.follow(bundle);
  return certifier;
}

void thaw_after_failure(const settings::ServerConfig& config) try {
  set_frozen(config, false);
} catch (const std::runtime_error& error) {
  spdlog::warn("the feed may still be frozen, so run `kestrel rebuild --abandon`: {}", error.what());
}

/// Each of its lines is a folder that a rebuild was to fill.
std::filesystem::path rebuilds_note(const std::filesystem::path& root_file) {
  return weakly_canonical(absolute(root_file)).replace_extension("rebuilds");
}

std::string noted_rebuilds(const std::filesystem::path& root_file) {
  const std::filesystem::path note = rebuilds_note(root_file);
  return exists(note) ? std::string(as_text(os::read_file(note))) : "";
}

/// Takes their permits from the bundles there that would succeed this history. Says whether there were any.
bool disable_successors(const std::filesystem::path& folder, FeedId feed, Lineage origin) {
  bool found = false;
  for (const std::filesystem::path& file : server_files_beside(folder / "root.key", feed)) {
    const std::filesystem::path log = settings::load_server_config(file).log_folder();
    if (cluster::permitted_lineage(log) <= origin) continue;
    cluster::LogFolder(log).drop_permit();
    found = true;
  }
  return found;
}

/// `word` has only the root key, and the frozen servers give all the rest.
Rebuilt write_successor(const std::filesystem::path& folder, const settings::ServerConfig& config,
                        OperatorsWord word, std::string_view schema_json) {
  checkpoint::Checkpoint live = live_state(config);
  const Memory memory = memory_of(live);
  if (!memory.state.controls.is_frozen) throw InputError("the rebuild has been abandoned meanwhile");
  const Schema schema = successor_schema(live.store.schema(), schema_json, memory.state.seats.exists());
  check_loads(live.loads, schema);
  const config::ServerList list = ServerChange(config).list();
  checkpoint::Checkpoint next = successor_of(std::move(live), schema);
  const std::size_t records = next.store.record_count();
  const os::ScratchFolder scratch;
  answer_for_operator(memory, scratch.path(), word);
  std::map<std::string, OwnSettings> own = ask_own_settings(config, list);
  settings::ServerConfig shared = config;
  shared.servers = list.servers;
  shared.servers_revision = list.revision;
  shared.publishers = {};
  NewFeed feed{.settings = std::move(shared),
               .store = std::move(next.store),
               .popularity_file = config.popularity_file,
               .tls = config.tls.has_value(),
               .predecessor = std::move(word),
               .loads = std::move(next.loads),
               .memories = {memory},
               .state = sequencer::decode_server_state(next.server_state),
               .own_settings = std::move(own)};
  Rebuilt rebuilt{memory.version, records, create_feed(folder, std::move(feed)).lines};
  if (!is_feed_frozen(config)) {
    disable_successors(folder, config.feed, 0);
    throw InputError("the rebuild has been abandoned meanwhile, so delete " + folder.string());
  }
  return rebuilt;
}

}  // namespace

std::string printed_schema(const Schema& live) {
  nlohmann::ordered_json printed = {{"version", live.version}, {kFingerprint, fingerprint_of(live)}};
  printed.update(parse_schema_object(schema_to_json(live)));
  return printed.dump(2);
}

Schema successor_schema(const Schema& live, std::string_view json, bool has_seats) {
  if (!live.channels.filling().empty()) throw InputError("a channel is still filling: see `kestrel status`");
  Schema schema = with_drop_mark(with_valued_groups(schema_from_json(json)));
  require_same_places(live, schema);
  if (schema.version != live.version) {
    throw InputError(fmt::format(
        "the file is of version {} of the schema, and the feed has version {}, so it could take back later "
        "changes. Edit what `kestrel schema` prints now",
        schema.version, live.version));
  }
  ++schema.version;
  const nlohmann::ordered_json given = parse_schema_object(json);
  if (given.contains(kFingerprint) && given[kFingerprint] != fingerprint_of(live)) {
    throw InputError(
        "the file was printed from another schema of that version, as before a restore, so it could take "
        "back later changes. Edit what `kestrel schema` prints now");
  }
  if (!given.contains("valuation")) schema.valuation = live.valuation;
  if (!given.contains("import")) schema.import = live.import;
  schema.releases = live.releases;
  schema.withdrawn_releases = live.withdrawn_releases;
  const std::vector<GroupIndex> groups = schema.group_by_field();
  const bool keeps_words = !has_seats && live.channels.count() == 1;
  for (std::size_t field = 0; keeps_words && field < live.fields.size(); ++field) {
    if (groups[field] > kFirstGroup && schema.fields[field].type == FieldType::kText)
      schema.fields[field].words = live.fields[field].words;
  }
  if (!schema.valuation.empty()) valuation::pricing_rules(runtime::to_feed_info(schema));
  importer::check_saved_options(schema);
  return schema;
}

checkpoint::Checkpoint successor_of(checkpoint::Checkpoint live, const Schema& schema) {
  sequencer::ServerState state = sequencer::decode_server_state(live.server_state);
  state.first_stamp.reset();
  // The new bundles have the list of servers, and certificates from a new authority.
  return {.feed = live.feed,
          .store = converted_store(live.store, schema),
          .server_state = sequencer::encode_server_state(state),
          .loads = std::move(live.loads)};
}

Rebuilt rebuild_feed(const std::filesystem::path& folder, const std::filesystem::path& server_file,
                     const std::filesystem::path& root_file, std::string_view schema_json) {
  check_unused(folder);
  const settings::ServerConfig config = settings::load_server_config(server_file);
  const OperatorsWord word{.root = root_of(config, root_file), .root_file = root_file};
  if (config.tls) certifier_beside(root_file, *config.tls);
  // What can be refused without the records does not hold up a publisher.
  successor_schema(live_schema(config), schema_json, false);
  ask_own_settings(config, ServerChange(config).list());
  os::write_file(rebuilds_note(root_file),
                 as_bytes(noted_rebuilds(root_file) + absolute(folder).string() + "\n"));

  const bool was_frozen = set_frozen(config, true);
  try {
    return write_successor(folder, config, word, schema_json);
  } catch (const std::exception&) {
    if (!was_frozen) thaw_after_failure(config);
    throw;
  }
}

Abandoned abandon_rebuild(const std::filesystem::path& server_file, const std::filesystem::path& root_file) {
  const settings::ServerConfig config = settings::load_server_config(server_file);
  root_of(config, root_file);
  const auto certifier = config.tls ? std::optional(certifier_beside(root_file, *config.tls)) : std::nullopt;
  Abandoned abandoned;
  const Lineage origin = live_seats(config).lineage.origin;
  std::istringstream folders(noted_rebuilds(root_file));
  for (std::string folder; std::getline(folders, folder);) {
    if (disable_successors(folder, config.feed, origin)) abandoned.disabled.emplace_back(folder);
  }
  abandoned.was_frozen = set_frozen(config, false);
  if (certifier) certifier->save_renewal();  // The rebuild has noted its own servers' authority there.
  return abandoned;
}

}  // namespace kestrel::admin
