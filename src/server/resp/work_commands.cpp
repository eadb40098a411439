// From the words of RESP commands to a batch.
#include <fmt/format.h>

#include <bitset>
#include <charconv>

#include "base/record/tape.h"
#include "base/record/text.h"
#include "base/record/time_spelling.h"
#include "server/publishers/access.h"
#include "server/resp/load_commands.h"
#include "server/resp/reopening.h"
#include "server/resp/work.h"

namespace kestrel::resp {
namespace {

void add_values(Command& command, const Schema& schema, Words pairs) {
  command.fields.reserve(pairs.size() / 2);
  for (; !pairs.empty(); pairs = pairs.subspan(2)) {
    const FieldIndex index = field_named(schema, pairs[0]);
    if (index != kKeyField) {
      command.fields.emplace_back(index, parse_published_value(schema, index, pairs[1]));
    } else if (pairs[1] != command.key) {
      throw InputError(fmt::format("field {} is the key, so it can only be set to {}", in_quotes(pairs[0]),
                                   in_quotes(command.key)));
    }
  }
}

void add_cleared(Command& command, const Schema& schema, Words names) {
  for (const std::string_view name : names) {
    const FieldIndex index = field_named(schema, name);
    if (index == kKeyField) throw InputError(fmt::format("field {} is the key: use DEL", in_quotes(name)));
    command.fields.emplace_back(index, Value());
  }
}

/// A sum would lose whatever was rounded away, time after time. So a field that rounds may lose only the
/// digits that a binary float adds to a decimal number.
Value parse_increment(const Field& field, std::string_view text) {
  Value rounded = parse_value(field, text);
  if (!field.rounds) return rounded;
  const auto as_float = [](std::string_view spelled) {
    double number = std::numeric_limits<double>::quiet_NaN();
    std::from_chars(spelled.begin() + (spelled.starts_with('+') ? 1 : 0), spelled.end(), number);
    return fmt::format("{:.{}g}", number + 0.0, std::numeric_limits<double>::digits10);
  };
  if (as_float(text) == as_float(format_value(field, rounded))) return rounded;
  throw InputError(fmt::format("field {}: the increment {} has more than {} digits after the point",
                               in_quotes(field.name), in_quotes(text), field.scale));
}

void add_increment(Command& command, const Schema& schema, Verb verb, Words pair) {
  const FieldIndex index = field_named(schema, pair[0]);
  const Field& field = schema.fields[index];
  if (field.type != FieldType::kInt && (field.type != FieldType::kDecimal || verb == Verb::kHincrby)) {
    throw InputError(
        fmt::format("field {} is of type {}: HINCRBY adds to an int, and HINCRBYFLOAT to a decimal",
                    in_quotes(field.name), type_name(field.type)));
  }
  if (pair[1].empty()) throw InputError("the increment is empty");
  command.fields.emplace_back(index, parse_increment(field, pair[1]));
}

/// Takes "[MAXLEN [=|~] count] *" from the front of the words.
std::int64_t take_tape_length(Words& words) {
  std::uint64_t length = kUsualTapeLength;
  if (is_named(words[0], "maxlen")) {
    words = words.subspan(words[1] == "=" || words[1] == "~" ? 2 : 1);
    length = parse_count(words[0], "MAXLEN");
    words = words.subspan(1);
  }
  if (length == 0)
    throw InputError("MAXLEN must be 1 or more, since a tape's numbers go on from its newest entry");
  for (const std::string_view option : {"limit", "minid", "nomkstream"}) {
    if (!words.empty() && is_named(words[0], option))
      throw InputError(fmt::format("XADD has no option {} here, but only MAXLEN", words[0]));
  }
  if (words.empty() || words[0] != "*")
    throw InputError("the feed gives the ids, so write: XADD tape [MAXLEN count] * field value ...");
  words = words.subspan(1);
  return static_cast<std::int64_t>(std::min<std::uint64_t>(length, INT64_MAX));
}

/// Leaves the fields and their values in `words`.
void add_entry(Command& command, const Schema& schema, Words& words) {
  check_tape_name(command.key);
  const std::string name = std::exchange(command.key, entry_prefix(command.key));
  // A batch waits for the channel of its commands' keys to be heard.
  if (std::ranges::any_of(schema.channels.routes, [&](const KeyRoute& route) {
        return route.prefix.size() > command.key.size() && route.prefix.starts_with(command.key);
      }))
    throw InputError(fmt::format("a channel's prefix divides the entries of {}", in_quotes(name)));
  if (!is_on_tape_channel(schema.channels, command.key)) {
    throw UnknownField(fmt::format("{} needs a channel that has only tapes: kestrel add-channel trades {}",
                                   in_quotes(name), kTapePrefix));
  }
  const std::int64_t length = take_tape_length(words);
  if (words.empty() || words.size() % 2 != 0) refuse_arity("xadd");
  add_values(command, schema, words);
  command.fields.emplace_back(kKeyField, length);
}

/// It is good until the next call on this thread, which uses its memory again.
Command& command_for(const Schema& schema, Verb verb, std::string_view key, Words& arguments) {
  check_key(key);
  thread_local Command command;
  command.kind = Command::Kind::kRead;
  command.key = key;
  command.fields.clear();
  command.keeps_listing = false;
  command.may_list = true;
  if (verb == Verb::kHset || verb == Verb::kHmset) {
    if (arguments.size() % 2 != 0) refuse_arity(verb == Verb::kHset ? "hset" : "hmset");
    command.kind = Command::Kind::kSet;
    add_values(command, schema, arguments);
  } else if (verb == Verb::kHdel) {
    command.kind = Command::Kind::kClear;
    add_cleared(command, schema, arguments);
  } else if (verb == Verb::kDel) {
    command.kind = Command::Kind::kDelete;
  } else if (verb == Verb::kHincrby || verb == Verb::kHincrbyfloat) {
    command.kind = Command::Kind::kAdd;
    add_increment(command, schema, verb, arguments);
  } else if (verb == Verb::kXadd) {
    command.kind = Command::Kind::kAppend;
    add_entry(command, schema, arguments);
  }
  return command;
}

/// `pairs` are the words from which the command's fields were read.
bool has_iso_time(const Schema& schema, const Command& command, Words pairs) {
  const auto is_time = [&](const auto& field) {
    return schema.fields[field.first].type == FieldType::kTimestamp;
  };
  if (pairs.size() != 2 * command.fields.size())
    return std::ranges::any_of(command.fields, is_time) && std::ranges::any_of(pairs, starts_with_iso_date);
  for (std::size_t at = 0; at < command.fields.size(); ++at) {
    if (is_time(command.fields[at]) && starts_with_iso_date(pairs[2 * at + 1])) return true;
  }
  return false;
}

/// About what a command, or a field, takes in a CommandList beside its text.
constexpr std::size_t kPackedPartBytes = 12;

std::size_t bytes_held_by(const Command& command) {
  std::size_t bytes = kPackedPartBytes + sizeof(CommandResult) + command.key.size();
  for (const auto& field : command.fields) {
    const auto* text = std::get_if<std::string>(&field.second);
    bytes += kPackedPartBytes + (text == nullptr ? 0 : text->size());
  }
  return bytes + (command.kind == Command::Kind::kRead ? kMaxRecordBytes : 0);
}

void choose_fields(Work& work, ReplyShape& shape, Words names) {
  std::bitset<kMaxFields> named;
  for (const std::string_view name : names) {
    const FieldIndex index = shape.fields.emplace_back(field_named(*work.schema, name));
    if (named.test(index)) work.bytes += kMaxRecordBytes;
    named.set(index);
  }
}

void number_batch(Work& work, Words words) {
  if (!work.transaction) throw InputError("KESTREL.BATCH belongs between MULTI and EXEC");
  if (work.batch.sequence) throw InputError("a transaction has at most one KESTREL.BATCH");
  if (words[1].empty() || words[1].size() > kMaxNameBytes)
    throw InputError("the run in KESTREL.BATCH must be an id from KESTREL.OPEN");
  work.batch.sequence.emplace(words[1], parse_count(words[2], "the sequence"));
}

void open_run(Work& work) {
  // More than it weighs at the broadcaster, so that a flood of them waits in its own connection.
  constexpr std::size_t kBytesForOpening = 8192;
  work.batch.opens_run = true;
  work.bytes += kBytesForOpening;
}

void add_shape(Work& work, ReplyShape shape) {
  ReplyShape* last = work.shapes.empty() ? nullptr : &work.shapes.back();
  if (last != nullptr && last->verb == shape.verb && last->commands == 1 && shape.commands == 1 &&
      last->fields == shape.fields) {
    ++last->times;
  } else {
    work.bytes += sizeof shape;
    work.unpacked_bytes -= shape.commands * sizeof shape;
    work.shapes.push_back(std::move(shape));
  }
}

void check_size(const Work& work) {
  if (work.counted_bytes() <= kMaxTransactionBytes) return;
  throw InputError(too_large(fmt::format("a batch may take at most {} MiB, counting {} KiB for each key read",
                                         kMaxTransactionBytes / kMebibyte, kMaxRecordBytes / 1024)));
}

}  // namespace

Effect effect_of(const CommandSpec& spec) {
  if (spec.verb == Verb::kBatch || spec.verb == Verb::kOpen) return Effect::kNumbered;
  return spec.role == CommandSpec::Role::kWrite ? Effect::kPlain : Effect::kNone;
}

FieldIndex field_named(const Schema& schema, std::string_view name) {
  // Where a name of that look was last found, in whatever schema.
  thread_local std::array<FieldIndex, 4096> hints{};
  const ByteView letters = as_bytes(name);
  const std::size_t look =
      name.empty()
          ? 0
          : ((letters.front() * 31U + letters[name.size() / 2]) * 31U + letters.back()) * 31U + name.size();
  FieldIndex& hint = hints[look % hints.size()];
  if (hint < schema.fields.size() && schema.fields[hint].name == name) return hint;
  const std::optional<FieldIndex> index = schema.find(name);
  if (!index) throw UnknownField(fmt::format("unknown field {}: KESTREL.SCHEMA lists them", in_quotes(name)));
  return hint = *index;
}

void add_command(Work& work, const CommandSpec& spec, Words words, const PublisherAccount& account) {
  const Words keys =
      spec.last_key < 0 ? words.subspan(1) : words.subspan(1, static_cast<std::size_t>(spec.last_key));
  Words arguments = words.subspan(1 + keys.size());
  ReplyShape shape{.verb = spec.verb, .commands = static_cast<std::uint32_t>(keys.size())};
  if (spec.verb == Verb::kOpen) open_run(work);
  if (spec.verb == Verb::kBatch) number_batch(work, words);
  if (spec.verb == Verb::kSession) work.batch.reopens = reopening_in(words);
  if (spec.verb == Verb::kLoad) add_load_command(work, words, account);
  if (spec.role == CommandSpec::Role::kRead) choose_fields(work, shape, arguments);
  if (spec.verb == Verb::kHincrbyfloat) shape.fields = {field_named(*work.schema, arguments[0])};
  for (const std::string_view key : keys) {
    Command& command = command_for(*work.schema, spec.verb, key, arguments);
    try {
      apply_rights(account, *work.schema, command);
    } catch (const CodedError& denial) {
      if (!work.batch.sequence && (!work.transaction || key.data() == keys.front().data()))
        throw Forbidden(denial.what());
      if (!work.batch.sequence) throw;
      work.spoil(denial.what());
    }
    work.batch.commands.push_back(command);
    work.bytes += bytes_held_by(command);
    work.unpacked_bytes += sizeof(Command) + sizeof shape +
                           command.fields.size() * (sizeof command.fields[0] - kPackedPartBytes) -
                           kPackedPartBytes;
    if (work.batch.utc_offset.empty() && has_iso_time(*work.schema, command, arguments))
      work.batch.utc_offset = utc_offset_of(*work.schema);
  }
  work.effect = std::max(work.effect, effect_of(spec));
  add_shape(work, std::move(shape));
  check_size(work);
}

void add_spelled_reply(Work& work, std::string spelled) {
  work.bytes += sizeof(ReplyShape) + spelled.size();
  work.shapes.push_back({.spelled = std::move(spelled)});
  check_size(work);
}

}  // namespace kestrel::resp
