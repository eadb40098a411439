#include "server/resp/load_commands.h"

#include <fmt/format.h>

#include <array>

#include "base/record/text.h"
#include "server/loads/live_values.h"
#include "server/publishers/access.h"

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
LoadScope parse_scope(const Schema& schema, Words words) {
  std::ranges::for_each(words.first(2), check_key);
  if (words[0] > words[1]) throw InputError("a load's first key must not come after its last");
  std::vector<FieldIndex> fields;
  for (const std::string_view name : words.subspan(2)) fields.push_back(field_named(schema, name));
  return {words[0], words[1], fields};
}

/// The words are pairs of a turn and its count.
Turns parse_turns(Words words) {
  if (words.size() % 2 != 0) refuse_arity("kestrel.load");
  Turns turns;
  for (; !words.empty(); words = words.subspan(2)) {
    const std::uint64_t turn = parse_count(words[0], "the turn");
    if (turn > UINT8_MAX) throw InputError(fmt::format("the turns are 0 to {}", UINT8_MAX));
    if (!turns.emplace(turn, parse_count(words[1], "the count")).second)
      throw InputError(fmt::format("turn {} is named twice", turn));
  }
  return turns;
}

LoadStep parse_step(const Schema& schema, Words words) {
  expect_words(words, 3, SIZE_MAX);
  if (is_named(words[1], "turn")) return {.kind = Kind::kTurn, .turns = parse_turns(words.subspan(2))};
  if (is_named(words[1], "hold")) return {.kind = Kind::kHold, .turns = parse_turns(words.subspan(2))};
  LoadStep step{.load = checked_name(words[2], "name")};
  if (is_named(words[1], "begin")) {
    expect_words(words, 6, 6 + kMaxFields);
    step.source = checked_name(words[3], "source");
    step.scope = parse_scope(schema, words.subspan(4));
    step.ends.assign(words.begin() + 4, words.begin() + 6);
  } else if (is_named(words[1], "part") || is_named(words[1], "end")) {
    expect_words(words, 3, 3);
    step.kind = is_named(words[1], "end") ? Kind::kEnd : Kind::kPart;
  } else if (is_named(words[1], "clear")) {
    expect_words(words, 3, 4);
    step.kind = Kind::kClear;
    if (words.size() == 4) step.batches = parse_count(words[3], "the count of batches");
  } else {
    throw InputError(
        fmt::format("unknown subcommand {}: use BEGIN, PART, END, CLEAR, TURN, HOLD, "
                    "LIST, ADOPT, SHARE, IMPORT, DROP, DOUBT, RELEASE, DELETE, SOURCE, RENAME, RETIRE, KEEP, "
                    "KEEPANY, TAKE or UPDATES",
                    in_quotes(words[1])));
  }
  return step;
}

void confine(LoadStep& step, const Schema& schema, const PublisherAccount& account) {
  step.of_any_publisher = step.kind == Kind::kClear && is_unlimited(account);
  for (const std::string& key : step.ends) {
    Command write{.key = key};
    apply_rights(account, schema, write);
  }
}

/// The prefixes of the keys that the publisher may list, drop and delete.
std::vector<std::string> prefixes_to_roll(const PublisherAccount& account) {
  if (!account.fields.empty() || !account.may_list) return {};
  return account.key_prefixes.empty() ? std::vector<std::string>{""} : account.key_prefixes;
}

/// A file may repeat, unchanged, keys that its publisher may not delete. Those stay with their sources.
void confine(SourceClaim& claim, const PublisherAccount& account) {
  if (claim.kind == SourceClaim::Kind::kKeep) return;
  const WriteScope own{.key_prefixes = prefixes_to_roll(account)};
  std::erase_if(claim.keys,
                [&](const std::string& key) { return own.key_prefixes.empty() || !own.has_key(key); });
  claim.of_any_publisher = is_unlimited(account) && account.may_list;
}

std::optional<SourceClaim::Kind> kind_of_claim(std::string_view word) {
  using enum SourceClaim::Kind;
  constexpr std::array<std::pair<std::string_view, SourceClaim::Kind>, 15> kKinds{
      {{"list", kList},
       {"adopt", kList},
       {"share", kShare},
       {"import", kImport},
       {"drop", kDrop},
       {"doubt", kDoubt},
       {"release", kRelease},
       {"delete", kDelete},
       {"source", kDeclare},
       {"rename", kRename},
       {"retire", kRetire},
       {"keep", kKeep},
       {"keepany", kKeep},
       {"take", kKeep},
       {"updates", kUpdatesOnly}}};
  for (const auto& [name, kind] : kKinds) {
    if (is_named(word, name)) return kind;
  }
  return std::nullopt;
}

/// The words are a prefix, and then pairs of fields.
SourceClaim parse_keep(const Schema& schema, Words words) {
  expect_words(words, 5, SIZE_MAX);
  if (words.size() % 2 == 0) refuse_arity("kestrel.load");
  if (!words[2].empty()) check_key(words[2]);
  SourceClaim claim{.kind = SourceClaim::Kind::kKeep, .text = std::string(words[2])};
  if (is_named(words[1], "keepany")) claim.source = loads::kAnyWriter;
  for (const std::string_view name : words.subspan(3)) claim.adopted.push_back(field_named(schema, name));
  return claim;
}

/// The words are a count, that many fields, and the keys in which the batch's KEEP commands pass them over.
SourceClaim parse_take(const Schema& schema, Words words) {
  expect_words(words, 5, SIZE_MAX);
  const std::uint64_t count = parse_count(words[2], "the count of fields");
  if (count == 0 || count > std::min<std::size_t>(words.size() - 4, kMaxFields)) refuse_arity("kestrel.load");
  const Words keys = words.subspan(3 + count);
  std::ranges::for_each(keys, check_key);
  SourceClaim claim{.kind = SourceClaim::Kind::kKeep, .keys = {keys.begin(), keys.end()}};
  for (const std::string_view name : words.subspan(3, count))
    claim.adopted.push_back(field_named(schema, name));
  return claim;
}

SourceClaim parse_claim(const Schema& schema, SourceClaim::Kind kind, Words words) {
  using enum SourceClaim::Kind;
  if (kind == kKeep)
    return is_named(words[1], "take") ? parse_take(schema, words) : parse_keep(schema, words);
  SourceClaim claim{.kind = kind};
  if (kind == kUpdatesOnly) {
    expect_words(words, 2, 2);
    return claim;
  }
  expect_words(words, 3, kind == kRetire ? 3 : SIZE_MAX);
  claim.source = checked_name(words[2], "source");
  if (kind == kDeclare) {
    expect_words(words, 4, 4 + loads::Sources::kMostAdopted);
    if (words[3].empty()) throw InputError("a source needs its TOML");
    claim.text = words[3];
    for (const std::string_view word : words.subspan(4))
      claim.adopted.push_back(parse_count(word, "the series"));
  } else if (kind == kRename) {
    expect_words(words, 4, 4);
    claim.text = checked_name(words[3], "source");
  } else {
    if (is_named(words[1], "adopt")) {
      expect_words(words, 4, SIZE_MAX);
      claim.adopted = {parse_count(words[3], "the series")};
      if (loads::Membership::of(claim.adopted[0])) throw InputError("that series is another source's");
    }
    const Words keys = words.subspan(3 + claim.adopted.size());
    std::ranges::for_each(keys, check_key);
    claim.keys.assign(keys.begin(), keys.end());
  }
  return claim;
}

void check_size(const Batch& batch) {
  if (batch.load_steps.size() + batch.claims.size() > kMaxLoadCommands)
    throw InputError(fmt::format("a batch may have at most {} KESTREL.LOAD commands", kMaxLoadCommands));
  if (std::ranges::count(batch.claims, SourceClaim::Kind::kDeclare, &SourceClaim::kind) > 1)
    throw InputError("a batch has at most one KESTREL.LOAD SOURCE");
  std::size_t keys = 0;
  for (const SourceClaim& claim : batch.claims) keys += claim.keys.size();
  if (keys > kMaxLedgerKeys)
    throw InputError(
        too_large(fmt::format("a batch may enter at most {} keys in the ledger", kMaxLedgerKeys)));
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

std::string list_prefixes(const std::vector<std::string>& prefixes) {
  std::string text;
  RespWriter out(text);
  out.array(prefixes.size());
  for (const std::string& prefix : prefixes) out.bulk(prefix);
  return text;
}

std::string list_streams(PublisherId own, const loads::LoadState& state) {
  Bytes bytes;
  Writer streams_out(bytes);
  loads::write_streams(streams_out, state.streams.beside(own));
  streams_out.varint(state.streams.predate_record ? 1 : 0);
  state.streams.keys.write(streams_out);
  loads::write_other_writers(streams_out, state.streams.others(own));
  std::string text;
  RespWriter(text).bulk(as_text(bytes));
  return text;
}

std::string list_turns(const loads::LoadState& state) {
  std::string text;
  RespWriter out(text);
  out.array(UINT8_MAX + 1);
  for (unsigned turn = 0; turn <= UINT8_MAX; ++turn)
    out.bulk(std::to_string(loads::count_of(state.turns, static_cast<std::uint8_t>(turn))));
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

std::string list_sources(const loads::LoadState& state) {
  Bytes bytes;
  Writer sources_out(bytes);
  loads::write_dated_sources(sources_out, state);
  std::string text;
  RespWriter(text).bulk(as_text(bytes));
  return text;
}

}  // namespace

void add_load_command(Work& work, Words words, const PublisherAccount& account) {
  if (const std::optional<SourceClaim::Kind> kind = kind_of_claim(words[1])) {
    SourceClaim& claim = work.batch.claims.emplace_back(parse_claim(*work.schema, *kind, words));
    confine(claim, account);
    // More than it weighs at the broadcaster, so that a flood of them waits in its own connection.
    constexpr std::size_t kBytesForWeight = 8;
    work.bytes +=
        kBytesForWeight * claim.least_weight() + claim.text.size() + sizeof(SeriesId) * claim.adopted.size();
    for (const std::string& key : claim.keys) work.bytes += sizeof(std::string) + key.size();
  } else {
    constexpr std::size_t kBytesForATurn = 48;
    LoadStep& step = work.batch.load_steps.emplace_back(parse_step(*work.schema, words));
    confine(step, *work.schema, account);
    work.bytes += sizeof step + 2 * (kMaxLoadNameBytes + kMaxKeyBytes) + step.turns.size() * kBytesForATurn;
  }
  check_size(work.batch);
}

void apply_rights_to_loads(Work& work, const PublisherAccount& account) {
  for (SourceClaim& claim : work.batch.claims) confine(claim, account);
  for (LoadStep& step : work.batch.load_steps) confine(step, *work.schema, account);
}

LoadSurvey load_survey(Verb verb, Words words, const PublisherAccount& account) {
  if (verb == Verb::kLoads) {
    const auto publisher = is_unlimited(account) ? std::nullopt : std::optional(account.name);
    return [publisher](const loads::LoadState& state) { return list_loads(state.unfinished, publisher); };
  }
  const bool is_piece = is_named(words[1], "piece");
  if (words.size() != (is_piece ? 3 : 2)) refuse_arity("kestrel.ledger");
  if (is_named(words[1], "turns")) return list_turns;
  if (is_named(words[1], "sources")) return list_sources;
  if (is_named(words[1], "prefixes"))
    return [text = list_prefixes(prefixes_to_roll(account))](const loads::LoadState&) { return text; };
  if (is_named(words[1], "streams"))
    return [own = account.id](const loads::LoadState& state) { return list_streams(own, state); };
  if (!is_piece) {
    throw InputError(
        "KESTREL.LEDGER takes PIECE, SOURCES, TURNS, PREFIXES or STREAMS. If this is `kestrel load` of an "
        "earlier release, upgrade it to the servers' release");
  }
  const std::uint64_t piece = parse_count(words[2], "the piece");
  if (piece >= loads::KeyLedger::kPieces)
    throw InputError(fmt::format("the ledger's pieces are 0 to {}", loads::KeyLedger::kPieces - 1));
  return [piece](const loads::LoadState& state) { return ledger_piece(state.ledger, piece); };
}

}  // namespace kestrel::resp
