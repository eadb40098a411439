// `kestrel publisher`: changes who may publish to a running feed. Each change is one entry of the log.
#include <fmt/format.h>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "base/record/limits.h"
#include "base/record/text.h"
#include "server/peers/peer_calls.h"
#include "server/sequencer/server_state.h"
#include "server/settings/names.h"
#include "tools/admin/backup.h"
#include "tools/admin/operator_calls.h"
#include "tools/admin/settings_text.h"
#include "tools/cli/publisher_list.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

using publishers::PublisherTable;

/// The options of `add` and `set`. What none of them names stays as it is.
struct PublisherTerms {
  std::vector<std::string> key_prefixes;
  std::vector<std::string> fields;
  bool all_keys = false;
  bool all_fields = false;
  std::optional<bool> may_list;
  std::optional<std::int64_t> deadline_ms;
  bool default_deadline = false;
  bool occasional = false;

  void declare(CLI::App& app) {
    const CLI::Validator is_prefix(
        [](const std::string& prefix) {
          return prefix.empty() || prefix.size() > kMaxKeyBytes || !is_utf8(prefix)
                     ? "no key starts like that"
                     : "";
        },
        "");
    auto* keys = app.add_option("--key-prefixes", key_prefixes, "It may change only the keys under these");
    keys->delimiter(',')->allow_extra_args(false)->check(is_prefix);
    app.add_flag("--all-keys", all_keys, "It may change every key, as a new one may")->excludes(keys);
    auto* some = app.add_option("--fields", fields, "It may change only these fields");
    some->delimiter(',')->allow_extra_args(false);
    app.add_flag("--all-fields", all_fields, "It may change every field, as a new one may")->excludes(some);
    app.add_option("--may-list", may_list, "true or false: whether it may list new keys, as a new one may");
    auto* deadline = app.add_option("--silence-deadline-ms", deadline_ms,
                                    "Answers name it once it has been silent this long");
    deadline->check(CLI::Range(publishers::kLeastDeadlineMs, publishers::kMostDeadlineMs));
    auto* usual = app.add_flag("--default-deadline", default_deadline,
                               "30 s, or none while it has only run loads, as a new one has");
    app.add_flag("--occasional", occasional, "It has no deadline")
        ->excludes(deadline, usual->excludes(deadline));
  }

  void apply(publishers::Publisher& publisher) const {
    publishers::Rights& rights = publisher.rights;
    const publishers::Rights before = rights;
    if (all_keys || !key_prefixes.empty()) rights.key_prefixes = key_prefixes;
    if (all_fields || !fields.empty()) rights.fields = fields;
    rights.may_list = may_list.value_or(rights.may_list);
    rights = publishers::sorted(std::move(rights));
    // They were named for what it had lost by then.
    if (rights.key_prefixes != before.key_prefixes || rights.fields != before.fields) publisher.heirs.clear();
    if (!deadline_ms && !default_deadline && !occasional) return;
    publisher.occasional = occasional;
    publisher.silence_deadline.reset();
    if (deadline_ms) publisher.silence_deadline = std::chrono::milliseconds(*deadline_ms);
  }
};

PublisherId random_publisher_id() {
  return std::max<PublisherId>(Reader(wire::random_seed()).fixed<PublisherId>() >> 1U, 1);
}

/// Two rotations must replace a file in the order in which they commit, or it would keep a revoked
/// credential.
os::Descriptor wait_for_folder_of(const std::filesystem::path& file) {
  const Instant deadline = os::local_now() + std::chrono::minutes(1);
  while (true) {
    try {
      return os::lock_folder(absolute(file).parent_path());
    } catch (const InputError&) {
      if (os::local_now() > deadline) throw;
      os::sleep_until(os::local_now() + std::chrono::milliseconds(20));
    }
  }
}

struct PublisherCommand {
  CLI::App* actions = nullptr;
  std::filesystem::path config_file;
  std::string name;
  std::string new_name;
  std::vector<std::string> heirs;
  PublisherTerms terms;
  std::filesystem::path credential_file;
  std::filesystem::path out_file;
  bool keep_old = false;
  bool finish = false;
  bool json = false;
  bool toml = false;

  void declare(CLI::App& app) {
    actions = app.require_subcommand(1);
    CLI::App& add = declare_change("add", "Add a publisher, with a new credential");
    terms.declare(add);
    declare_credential(add);

    CLI::App& set = declare_change("set", "Change a publisher's rights, deadline or name");
    terms.declare(set);
    set.add_option("--rename", new_name, "Its new name")->check(settings::fault_in_name);
    set.add_option("--heirs", heirs, "Those that keep up the values which it may no longer write")
        ->delimiter(',')
        ->allow_extra_args(false);

    CLI::App& rotate = declare_change("rotate", "Give a publisher a new credential, and revoke its others");
    const auto [given, out] = declare_credential(rotate);
    auto* keep = rotate.add_flag("--keep-old", keep_old, "Leave its other credentials good, until --finish");
    rotate.add_flag("--finish", finish, "Only revoke all but its newest")->excludes(keep, given, out);

    declare_change("remove", "Revoke a publisher's credentials. Answers name it as silent from then on");
    declare_change("forget", "Stop naming a removed publisher, once none of its values remain");

    CLI::App& list = declare_action("list", "Show the feed's publishers");
    list.add_flag("--toml", toml, "Print [[publishers]] sections, for rebuilding the feed")
        ->excludes(list.add_flag("--json", json, "Print JSON"));
  }

  CLI::App& declare_action(const char* action, const char* summary) {
    CLI::App& app = *actions->add_subcommand(action, summary);
    app.add_option("--config", config_file, "Any server's server.toml")->required();
    return app;
  }

  CLI::App& declare_change(const char* action, const char* summary) {
    CLI::App& app = declare_action(action, summary);
    app.add_option("name", name, "The publisher")->required()->check(settings::fault_in_name);
    return app;
  }

  std::pair<CLI::Option*, CLI::Option*> declare_credential(CLI::App& app) {
    auto* given = app.add_option("--credential-file", credential_file, "Use the credential in this file");
    auto* out = app.add_option(
        "--out", out_file,
        "Where a random one goes. By default, NAME.credential in the feed's folder, or else here");
    return {given->check(CLI::ExistingFile), out->excludes(given)};
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(config_file);
    const std::string action = actions->get_subcommands().front()->get_name();
    if (action == "list") {
      const PublisherTable table = admin::live_publishers(config);
      if (toml) {
        const sequencer::ServerState state =
            sequencer::decode_server_state(admin::live_state(config).server_state);
        fmt::print("{}", admin::publishers_text(state.controls.publishers, state.silence));
      } else {
        fmt::print("{}", json ? publishers_json(table) : publishers_lines(table));
      }
      return 0;
    }
    if (!terms.fields.empty())
      publishers::check_fields(name, {.fields = terms.fields}, admin::live_schema(config));
    if (action == "add") add(config);
    if (action == "set") set(config);
    if (action == "rotate") rotate(config);
    if (action == "remove") remove(config);
    if (action == "forget") forget(config);
    return 0;
  }

  void add(const settings::ServerConfig& config) const {
    publishers::Publisher publisher{.name = name};
    terms.apply(publisher);
    const PublisherId id = random_publisher_id();
    issue_credential(config, [&](PublisherTable& table, const publishers::CredentialHash& credential) {
      table.add(id, publisher, credential);
      publisher.credentials = {credential};
    });
    fmt::print("Added {}", publisher_line(publisher, {}));
  }

  void set(const settings::ServerConfig& config) const {
    std::string line;
    bool has_heirs = false;
    std::optional<PublisherId> id;
    const std::string& later_name = new_name.empty() ? name : new_name;
    admin::change_publishers(config, [&](PublisherTable& table) {
      if (!id) id = table.find(name);
      // It has its new name already if a second change came just after this one.
      const std::string present_name = id && table.rows.contains(*id) ? table.rows.at(*id).name : name;
      terms.apply(table.named(present_name));
      if (!heirs.empty()) table.name_heirs(present_name, heirs);
      table.rename(present_name, later_name);
      line = publisher_line(table.named(later_name), table);
      has_heirs = !table.named(later_name).heirs.empty();
    });
    fmt::print("{}", line);
    if (!has_heirs && (!terms.key_prefixes.empty() || !terms.fields.empty())) {
      fmt::print(
          stderr,
          "If it has written under wider rights, answers name it for what it may no longer write. Delist "
          "that, or say who keeps it up with --heirs.\n");
    }
  }

  void rotate(const settings::ServerConfig& config) const {
    if (finish) {
      admin::change_publishers(config, [&](PublisherTable& table) { table.revoke_credentials(name, 1); });
    } else {
      issue_credential(config, [&](PublisherTable& table, const publishers::CredentialHash& credential) {
        table.give_credential(name, credential);
        if (!keep_old) table.revoke_credentials(name, 1);
      });
    }
    fmt::print("The earlier credentials of {} {}.\n", name,
               keep_old ? "stay good until --finish" : "are revoked");
  }

  void remove(const settings::ServerConfig& config) const {
    admin::change_publishers(config, [&](PublisherTable& table) { table.revoke_credentials(name); });
    fmt::print("Removed {}. Every answer names it as silent until `kestrel publisher forget`.\n", name);
  }

  void forget(const settings::ServerConfig& config) const {
    bool offered = false;
    admin::change_publishers(config, [&](PublisherTable& table) {
      if (!std::exchange(offered, true) || table.find(name)) table.forget(name);
    });
    fmt::print("Answers no longer name {}.\n", name);
  }

  /// `kestrel create` put the others in the folder that holds the bundles.
  [[nodiscard]] std::filesystem::path usual_file() const {
    const std::filesystem::path feed = canonical(config_file).parent_path().parent_path();
    return (exists(feed / "terminal.toml") ? feed : std::filesystem::path()) / (name + ".credential");
  }

  /// The feed keeps only hashes, so a file may be the one copy of a credential, as after a new name.
  void require_replaceable(const std::filesystem::path& file, const PublisherTable& table,
                           FeedId feed) const {
    if (!exists(file)) return;
    if (!is_regular_file(file)) throw InputError(file.string() + " is not a file: give another --out");
    if (is_empty(file)) return;
    const publishers::CredentialHash held = publishers::hash_of(feed, settings::read_credential(file));
    for (const auto& [id, publisher] : table.rows) {
      if (publisher.name == name || std::ranges::count(publisher.credentials, held) == 0) continue;
      throw InputError(fmt::format("{} holds the credential of publisher {}: move it, or give another --out",
                                   file.string(), in_quotes(publisher.name)));
    }
  }

  /// A random credential is saved before it commits, and replaces the file of an earlier one only afterwards.
  void issue_credential(
      const settings::ServerConfig& config,
      const std::function<void(PublisherTable&, const publishers::CredentialHash&)>& give) const {
    const bool random = credential_file.empty();
    const std::string credential =
        random ? admin::random_credential() : settings::read_credential(credential_file);
    const publishers::CredentialHash hash = publishers::hash_of(config.feed, credential);
    const std::filesystem::path file = out_file.empty() ? usual_file() : out_file;
    const std::string unsettled = fmt::format("{}.{:016x}", file.string(), publishers::fingerprint_of(hash));
    const os::Descriptor turn = random ? wait_for_folder_of(file) : os::Descriptor();
    bool offered = false;
    try {
      admin::change_publishers(config, [&](PublisherTable& table) {
        const std::optional<PublisherId> id = table.find(name);
        if (offered && id && std::ranges::count(table.rows.at(*id).credentials, hash) > 0) return;
        give(table, hash);
        if (random) require_replaceable(file, table, config.feed);
        if (random) os::write_file(unsettled, as_bytes(credential + "\n"), os::kPrivateFile);
        offered = true;
      });
    } catch (const InputError&) {
      if (random && offered) std::filesystem::remove(unsettled);  // Another change has overtaken this one.
      throw;
    } catch (const peers::PeerError& error) {
      if (!random || !offered) throw;
      throw peers::PeerError(
          fmt::format("{}. If it has committed, the credential is in {}", error.what(), unsettled));
    }
    if (!random) return;
    std::filesystem::rename(unsettled, file);
    os::sync_folder(absolute(file).parent_path());
    fmt::print("The credential is in {}\n", file.string());
  }
};

const Subcommand<PublisherCommand> kPublisher("publisher",
                                              "Add, change, remove or list a running feed's publishers");

}  // namespace
}  // namespace kestrel::cli
