#include "server/resp/command_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"

namespace kestrel::resp {
namespace {

using enum CommandSpec::Role;

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"hset", Verb::kHset, kWrite, -4, 1, "Set fields of a record, and list its key if it is new"},
    {"multi", Verb::kMulti, kTransaction, 1, 0, "Start an atomic batch"},
    {"exec", Verb::kExec, kTransaction, 1, 0, "Commit the batch"},
    {"kestrel.batch", Verb::kBatch, kWrite, 3, 0, "Number the batch, so that a retry applies once"},
    {"kestrel.open", Verb::kOpen, kWrite, 1, 0, "Open a run of numbered batches, and give its id"},
    {"hmset", Verb::kHmset, kWrite, -4, 1, "Set fields of a record"},
    {"hdel", Verb::kHdel, kWrite, -3, 1, "Clear fields of a record"},
    {"del", Verb::kDel, kWrite, -2, -1, "Delist keys"},
    {"unlink", Verb::kDel, kWrite, -2, -1, "Delist keys, as DEL does"},
    {"hincrby", Verb::kHincrby, kWrite, 4, 1, "Add to an int field"},
    {"hincrbyfloat", Verb::kHincrbyfloat, kWrite, 4, 1, "Add to a decimal field, exactly"},
    {"xadd", Verb::kXadd, kWrite, -5, 1, "Append an entry to a tape, and give its id"},
    {"hget", Verb::kHget, kRead, 3, 1, "Read one field"},
    {"hmget", Verb::kHmget, kRead, -3, 1, "Read some fields"},
    {"hgetall", Verb::kHgetall, kRead, 2, 1, "Read every field that has a value"},
    {"exists", Verb::kExists, kRead, -2, -1, "Count the keys that are listed"},
    {"scan", Verb::kScan, kSurvey, -2, 0, "Walk the keys in order"},
    {"dbsize", Verb::kDbsize, kSurvey, 1, 0, "Count the records"},
    {"kestrel.load", Verb::kLoad, kWrite, -2, 0,
     "Mark the batch as part of a load, or enter keys in the ledger"},
    {"kestrel.loads", Verb::kLoads, kSurvey, 1, 0, "List the unfinished loads"},
    {"kestrel.ledger", Verb::kLedger, kSurvey, -2, 0, "Give a piece of the key ledger"},
    {"kestrel.schema", Verb::kSchema, kLocal, 1, 0, "Give the schema as JSON"},
    {"kestrel.session", Verb::kSession, kWrite, -2, 0,
     "Close this publisher's session until a time, or open it"},
    {"discard", Verb::kDiscard, kTransaction, 1, 0, "Abandon the batch"},
    {"hello", Verb::kHello, kLogin, -1, 0, "Choose the protocol version, and authenticate"},
    {"auth", Verb::kAuth, kLogin, -2, 0, "Authenticate as a publisher"},
    {"quit", Verb::kQuit, kLogin, -1, 0, "Close the connection"},
    {"ping", Verb::kPing, kLocal, -1, 0,
     "Test the connection. PING ALIVE shows that this publisher is alive"},
    {"echo", Verb::kEcho, kLocal, 2, 0, "Return the argument"},
    {"select", Verb::kSelect, kLocal, 2, 0, "Choose database 0, the only one"},
    {"info", Verb::kInfo, kLocal, -1, 0, "Describe the server"},
    {"client", Verb::kClient, kLocal, -2, 0, "Name or describe this connection"},
    {"command", Verb::kCommand, kLocal, -1, 0, "Describe the commands"},
});

/// No names means all.
std::vector<const CommandSpec*> specs_named(Words names) {
  std::vector<const CommandSpec*> specs;
  for (const std::string_view name : names) specs.push_back(spec_named(name));
  if (!names.empty()) return specs;
  for (const CommandSpec& spec : kCommands) specs.push_back(&spec);
  return specs;
}

void write_info(const CommandSpec& spec, RespWriter& out) {
  const int first_key = spec.last_key == 0 ? 0 : 1;
  out.array(7);
  out.bulk(spec.name);
  out.integer(spec.arity);
  out.array(1);
  out.status(spec.role == kWrite ? "write" : "readonly");
  out.integer(first_key);
  out.integer(spec.last_key);
  out.integer(first_key);
  out.array(0);
}

void write_docs(std::vector<const CommandSpec*> specs, RespWriter& out) {
  std::erase(specs, nullptr);
  out.map(specs.size());
  for (const CommandSpec* spec : specs) {
    out.bulk(spec->name);
    out.map(2);
    out.bulk("summary");
    out.bulk(spec->summary);
    out.bulk("group");
    out.bulk("generic");
  }
}

}  // namespace

void refuse_arity(std::string_view name) {
  throw InputError(fmt::format("wrong number of arguments for '{}' command", name));
}

const CommandSpec* spec_named(std::string_view word) {
  const auto* spec =
      std::ranges::find_if(kCommands, [&](const CommandSpec& it) { return is_named(word, it.name); });
  return spec == kCommands.end() ? nullptr : spec;
}

const CommandSpec& find_command(Words words) {
  const CommandSpec* spec = spec_named(words[0]);
  if (spec == nullptr) {
    throw InputError(
        fmt::format("unknown command {}: COMMAND LIST names the known ones", in_quotes(words[0])));
  }
  if (spec->arity > 0 ? std::ssize(words) != spec->arity : std::ssize(words) < -spec->arity)
    refuse_arity(spec->name);
  return *spec;
}

void describe_commands(Words words, RespWriter& out) {
  const std::string_view aspect = words.size() > 1 ? words[1] : "info";
  if (words.size() > kMaxFields) refuse_arity("command");
  const std::vector<const CommandSpec*> specs = specs_named(words.size() > 2 ? words.subspan(2) : Words());
  if (is_named(aspect, "info")) {
    out.array(specs.size());
    for (const CommandSpec* spec : specs) spec == nullptr ? out.null() : write_info(*spec, out);
  } else if (is_named(aspect, "docs")) {
    write_docs(specs, out);
  } else if (is_named(aspect, "count")) {
    out.integer(kCommands.size());
  } else if (is_named(aspect, "list")) {
    out.array(kCommands.size());
    for (const CommandSpec& spec : kCommands) out.bulk(spec.name);
  } else {
    throw InputError(fmt::format("unknown subcommand {}: use COUNT, DOCS, INFO or LIST", in_quotes(aspect)));
  }
}

}  // namespace kestrel::resp
