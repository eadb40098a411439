#include "server/resp/load_commands.h"

#include <fmt/format.h>

#include "base/record/text.h"
#include "server/resp/access.h"

namespace kestrel::resp {
namespace {

using Kind = LoadStep::Kind;

bool is_unlimited(const PublisherAccount& account) {
  return account.key_prefixes.empty() && account.fields.empty();
}

void expect_words(Words words, std::size_t least, std::size_t most) {
  if (words.size() < least || words.size() > most) refuse_arity("kestrel.load");
}

std::string checked_name(std::string_view word, std::string_view what) {
  if (word.empty() || word.size() > kMaxLoadNameBytes || !is_utf8(word))
    throw InputError(fmt::format("a load's {} must be 1 to {} bytes of UTF-8", what, kMaxLoadNameBytes));
  return std::string(word);
}

/// The words are the first key, the last key and any fields.
LoadScope parse_scope(const Schema& schema, Words words, const PublisherAccount& account) {
  for (const std::string_view key : words.first(2)) {
    check_key(key);
    Command write{.key = std::string(key)};
    apply_rights(account, schema, write);
  }
  if (words[0] > words[1]) throw InputError("a load's first key must not come after its last");
  std::vector<FieldIndex> fields;
  for (const std::string_view name : words.subspan(2)) fields.push_back(field_named(schema, name));
  return {words[0], words[1], fields};
}

LoadStep parse_step(const Schema& schema, Words words, const PublisherAccount& account) {
  LoadStep step{.load = checked_name(words[2], "name")};
  if (is_named(words[1], "begin")) {
    expect_words(words, 6, 6 + kMaxFields);
    step.source = checked_name(words[3], "source");
    step.scope = parse_scope(schema, words.subspan(4), account);
  } else if (is_named(words[1], "part") || is_named(words[1], "end")) {
    expect_words(words, 3, 3);
    step.kind = is_named(words[1], "end") ? Kind::kEnd : Kind::kPart;
  } else if (is_named(words[1], "clear")) {
    expect_words(words, 3, 4);
    step.kind = Kind::kClear;
    if (words.size() == 4) step.batches = parse_count(words[3], "the count of batches");
    step.of_any_publisher = is_unlimited(account);
  } else {
    throw InputError(
        fmt::format("unknown subcommand {}: use BEGIN, PART, END, CLEAR or OWN", in_quotes(words[1])));
  }
  return step;
}

/// A file may repeat, unchanged, keys that its publisher may not write. Those stay with their owners.
LedgerChange parse_ownership(Words words, const PublisherAccount& account) {
  const std::uint64_t series = parse_count(words[2], "the series");
  if (series == kNoSeries || series > std::numeric_limits<SeriesId>::max())
    throw InputError(fmt::format("the series must be from 1 to {}", std::numeric_limits<SeriesId>::max()));
  LedgerChange change{static_cast<SeriesId>(series)};
  const WriteScope own{.key_prefixes = account.key_prefixes};
  for (const std::string_view key : words.subspan(3)) {
    if (own.has_key(key)) change.key_hashes.push_back(loads::key_hash(key));
  }
  return change;
}

void check_size(const Batch& batch) {
  if (batch.load_steps.size() + batch.ledger_changes.size() > kMaxLoadCommands)
    throw InputError(fmt::format("a batch may have at most {} KESTREL.LOAD commands", kMaxLoadCommands));
  std::size_t keys = 0;
  for (const LedgerChange& change : batch.ledger_changes) keys += change.key_hashes.size();
  if (keys > kMaxLedgerKeys)
    throw InputError(
        fmt::format("a batch may enter at most {} keys in the ledger: split it", kMaxLedgerKeys));
}

std::string list_loads(const loads::UnfinishedLoads& loads, const std::optional<std::string>& publisher) {
  loads::UnfinishedLoads shown = loads;
  std::erase_if(shown, [&](const auto& load) { return publisher && load.publisher != *publisher; });
  std::string text;
  RespWriter out(text);
  out.array(shown.size());
  for (const loads::UnfinishedLoad& load : shown) {
    out.array(3);
    out.bulk(load.name);
    out.bulk(load.source);
    out.bulk(std::to_string(load.batches));
  }
  return text;
}

std::string ledger_piece(const loads::KeyLedger& ledger, std::size_t piece) {
  Bytes bytes;
  Writer piece_out(bytes);
  if (ledger.started()) ledger.write_piece(piece, piece_out);
  std::string text;
  RespWriter(text).bulk(as_text(bytes));
  return text;
}

}  // namespace

void add_load_command(Work& work, Words words, const PublisherAccount& account) {
  if (is_named(words[1], "own")) {
    const LedgerChange& change = work.batch.ledger_changes.emplace_back(parse_ownership(words, account));
    work.bytes += sizeof change + change.key_hashes.size() * sizeof(std::uint64_t);
  } else {
    work.batch.load_steps.push_back(parse_step(*work.schema, words, account));
    work.bytes += sizeof(LoadStep) + 2 * kMaxLoadNameBytes;
  }
  check_size(work.batch);
}

LoadSurvey load_survey(Verb verb, Words words, const PublisherAccount& account) {
  if (verb == Verb::kLoads) {
    const auto publisher = is_unlimited(account) ? std::nullopt : std::optional(account.name);
    return [publisher](const loads::LoadState& state) { return list_loads(state.unfinished, publisher); };
  }
  const std::uint64_t piece = parse_count(words[1], "the piece");
  if (piece >= loads::KeyLedger::kPieces)
    throw InputError(fmt::format("the ledger's pieces are 0 to {}", loads::KeyLedger::kPieces - 1));
  return [piece](const loads::LoadState& state) { return ledger_piece(state.ledger, piece); };
}

}  // namespace kestrel::resp
