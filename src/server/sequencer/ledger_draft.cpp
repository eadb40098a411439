#include "server/sequencer/ledger_draft.h"

#include <algorithm>

#include "base/record/drop_mark.h"
#include "base/record/tape.h"
#include "base/record/text.h"
#include "server/loads/live_values.h"
#include "server/store/record_checks.h"

namespace kestrel::sequencer {
namespace {

using loads::Membership;

bool is_of_source(SeriesId id, loads::SourceNumber source) {
  const std::optional<Membership> membership = Membership::of(id);
  return membership && membership->source == source;
}

Batch without_listing(Batch batch) {
  batch.commands.rewrite([](Command& command) { command.keeps_listing = true; });
  return batch;
}

std::vector<loads::LedgerChange> as_ledger_changes(
    std::map<Listers, std::vector<std::uint64_t>>& by_listers) {
  std::vector<loads::LedgerChange> changes;
  changes.reserve(by_listers.size());
  for (auto& [listers, hashes] : by_listers) changes.push_back({listers, std::move(hashes)});
  return changes;
}

}  // namespace

LedgerDraft::LedgerDraft(const store::ChannelStores& store, const loads::LoadState& loads)
    : store_(store),
      loads_(loads),
      mark_(drop_mark_of(store.schema())),
      origins_(store.schema(), loads.streams, [&store](std::string_view key) { return store.row_of(key); }) {}

LedgerDraft::Standing LedgerDraft::standing_of(std::string_view key) const {
  const std::uint64_t hash = loads::key_hash(key);
  if (const auto found = changed_.find(hash); found != changed_.end()) return found->second;
  const bool listed = store_.has(key);
  const std::span<const SeriesId> listers = (listed ? loads_.ledger : loads_.retired).listers_of(hash);
  // The filter may be wrong, so no roll or purge is to delete the key unasked.
  if (!listed && listers.empty() && loads_.long_retired.may_have(hash))
    return {false, {Membership{.dropped = loads_.today, .is_spared = true}.id()}};
  return {listed, {listers.begin(), listers.end()}};
}

std::vector<loads::SourceNumber> LedgerDraft::take_sources(const Batch& batch,
                                                           loads::Sources& sources) const {
  using enum SourceClaim::Kind;
  std::vector<loads::SourceNumber> numbers;
  for (const SourceClaim& claim : batch.claims) {
    loads::SourceNumber& number = numbers.emplace_back();
    if (claim.kind == kUpdatesOnly || claim.kind == kKeep) continue;
    // This throws if the schema cannot gain the mark.
    if (!mark_) extended_by_drop_mark(store_.schema());
    if (claim.changes_source()) {
      sources.take(claim, batch.publisher_id);
      continue;
    }
    number = sources.number_of(claim.source);
    if (!mark_) throw InputError("the feed is about to gain the field for marks. Try again");
    if (claim.lists() && sources[number].is_retired)
      throw InputError("the source " + in_quotes(claim.source) + " is retired");
    if (claim.kind == kDrop || claim.kind == kDoubt) check_room_for_marks(claim.keys);
  }
  return numbers;
}

void LedgerDraft::check_room_for_marks(const std::vector<std::string>& keys) const {
  for (const std::string& key : keys) {
    Row row = store_.row_of(key);
    if (row.empty()) continue;
    row.resize(store_.schema().fields.size());
    if (has_value(row[mark_.value()]) && !loads_.ledger.has_dropped(key))
      throw InputError(in_quotes(key) + " has a publisher's own value where its mark would go");
    row[mark_.value()] = mark_of_day(loads_.today);
    try {
      store::check_record_size(row);
    } catch (const InputError& error) {
      throw InputError(in_quotes(key) +
                       " has no room for its mark, so shorten or delete it: " + error.what());
    }
  }
}

std::optional<Batch> LedgerDraft::without_live_values(const Batch& batch, store::Planner& planner) const {
  const loads::LiveValues live(batch, store_.schema(), loads_.streams, streamed_, origins_);
  Batch reads;
  for (const CommandView command : batch.commands) {
    if (!live.may_keep(command)) continue;
    const Standing standing = standing_of(command.key);
    if (standing.listed && !loads::is_dormant(standing.listers, loads_.today))
      reads.commands.push_back({Command::Kind::kRead, std::string(command.key)});
  }
  if (reads.commands.empty()) return {};
  return live.lessened(planner.add(reads));
}

std::vector<CommandResult> LedgerDraft::plan(const Batch& batch, store::Planner& planner) {
  using enum SourceClaim::Kind;
  if (batch.claims.empty()) {
    std::vector<CommandResult> results = planner.add(batch);
    follow(batch, results, planner);
    return results;
  }
  if (!sources_) sources_ = loads_.sources;
  // Only a batch that changes the sources pays for a copy, which is dropped if the batch is refused.
  std::optional<loads::Sources> changed;
  if (std::ranges::any_of(batch.claims, &SourceClaim::changes_source)) changed = sources_;
  const std::vector<loads::SourceNumber> numbers = take_sources(batch, changed ? *changed : *sources_);
  const bool only_updates = std::ranges::count(batch.claims, kUpdatesOnly, &SourceClaim::kind) > 0;
  const std::optional<Batch> lessened = without_live_values(batch, planner);
  const Batch& writes = lessened ? *lessened : batch;
  std::vector<CommandResult> results =
      only_updates ? planner.add(without_listing(writes)) : planner.add(writes);
  if (changed) sources_ = std::move(changed);
  note_load(batch, writes, only_updates);
  for (std::size_t at = 0; at < results.size(); ++at) follow(batch.commands[at], results[at]);
  for (std::size_t at = 0; at < numbers.size(); ++at) {
    const SourceClaim& claim = batch.claims[at];
    if (claim.kind == kKeep) continue;
    for (const std::string& key : claim.keys) {
      // No source has a tape's entries, whatever an earlier release has put in the ledger.
      if (is_tape_key(key)) continue;
      claim.lists() ? list(numbers[at], key, claim) : drop(numbers[at], key, claim.kind);
    }
  }
  plan_consequences(planner);
  return results;
}

void LedgerDraft::follow(const Batch& batch, std::span<const CommandResult> results,
                         store::Planner& planner) {
  for (std::size_t at = 0; at < results.size(); ++at) follow(batch.commands[at], results[at]);
  if (batch.load_steps.empty()) note_stream(batch, results);
  if (!batch.load_steps.empty()) note_load(batch, batch, false);
  plan_consequences(planner);
}

bool LedgerDraft::is_routine(const Batch& batch, std::span<const CommandResult> results) const {
  if (!loads_.streams.keys.is_full()) return false;
  const FieldMask unknown = mask_beyond(streamed_by(batch.publisher_id));
  for (std::size_t at = 0; at < results.size(); ++at) {
    const CommandView command = batch.commands[at];
    if (results[at].listed || (command.written & unknown) != 0 || empties_mark(command) ||
        loads_.ledger.has_dropped(command.key))
      return false;
  }
  return true;
}

loads::FieldSet LedgerDraft::streamed_by(PublisherId publisher) const {
  loads::FieldSet known;
  for (const loads::WrittenFields* written : {&loads_.streams.written, &streamed_}) {
    if (const auto found = written->find(publisher); found != written->end()) known |= found->second;
  }
  return known;
}

FieldMask LedgerDraft::mask_beyond(const loads::FieldSet& known) const {
  // In a wider schema, a bit of a command's mask stands for several fields.
  const bool has_exact_masks = store_.schema().fields.size() <= std::numeric_limits<FieldMask>::digits;
  return has_exact_masks ? ~(known & loads::FieldSet(kWholeRecord)).to_ullong() : kWholeRecord;
}

void LedgerDraft::note_stream(const Batch& batch, std::span<const CommandResult> results) {
  const loads::FieldSet known = streamed_by(batch.publisher_id);
  const FieldMask unknown = mask_beyond(known);
  for (std::size_t at = 0; at < results.size(); ++at) {
    const CommandView command = batch.commands[at];
    if (command.kind == Command::Kind::kRead || command.kind == Command::Kind::kAppend) continue;
    origins_.note_write(command);
    // A program that lists a key gives it every field, and need not go on to stream any.
    if ((command.written & unknown) == 0 || (results[at].listed && !store_.has(command.key))) continue;
    command.for_each_field([&](FieldIndex field, ValueView /*value*/) {
      if (!known[field]) streamed_[batch.publisher_id].set(field);
    });
  }
}

void LedgerDraft::note_load(const Batch& sent, const Batch& taken, bool only_updates) {
  for (std::size_t at = 0; at < sent.commands.size(); ++at) {
    const CommandView command = sent.commands[at];
    if (command.kind != Command::Kind::kSet) continue;
    only_updates ? origins_.note_correction(command) : origins_.note_listing(command, taken.commands[at]);
  }
}

bool LedgerDraft::empties_mark(const CommandView& command) const {
  if (!mark_ || (command.written & FieldMask{1} << (*mark_ % 64U)) == 0) return false;
  bool empties = false;
  command.for_each_field([&](FieldIndex field, ValueView value) {
    if (field == mark_) empties = !value.has_value();
  });
  return empties;
}

void LedgerDraft::follow(const CommandView& command, const CommandResult& result) {
  // A write that lists a deleted key again finds no mark to clear.
  const bool clears_mark = empties_mark(command) && !result.listed.value_or(false);
  if (!result.listed && !clears_mark) {
    if (command.kind != Command::Kind::kRead && loads_.ledger.has_dropped(command.key))
      date_write(command.key);
    return;
  }
  const Standing before = standing_of(command.key);
  const std::optional<Membership> dropped = Membership::drop_in(before.listers);
  if (!result.listed && !(dropped && before.listed)) return;
  // A dropped key stays dropped however often it is deleted and listed, until somebody takes its mark away.
  Standing now{result.listed.value_or(true), dropped && !clears_mark ? before.listers : Listers()};
  if (dropped && now.listed)
    set_mark(std::string(command.key), clears_mark ? std::nullopt : dropped->dropped);
  changed_[loads::key_hash(command.key)] = std::move(now);
  if (dropped) date_write(command.key);
}

void LedgerDraft::date_write(std::string_view key) {
  const Standing standing = standing_of(key);
  std::optional<Membership> member = Membership::drop_in(standing.listers);
  if (!standing.listed || !member || member->dropped >= loads_.today) return;
  member->dropped = loads_.today;
  changed_[loads::key_hash(key)] = {true, {member->id()}};
}

void LedgerDraft::list(loads::SourceNumber source, const std::string& key, const SourceClaim& claim) {
  const Standing before = standing_of(key);
  if (!before.listed) return;
  const bool is_marked = Membership::drop_in(before.listers).has_value();
  Listers listers = is_marked ? Listers() : before.listers;
  for (const SeriesId series : claim.adopted) std::erase(listers, series);
  listers = sources_.value().resolve(listers);
  // A share takes no turn, so it must not undo a later roll.
  if (claim.kind == SourceClaim::Kind::kShare &&
      std::ranges::none_of(listers, [&](SeriesId id) { return is_of_source(id, source); }))
    return;
  if (claim.kind != SourceClaim::Kind::kImport) {
    // Whoever left the key to somebody else has no more say in it.
    std::erase_if(listers, [&](SeriesId id) {
      return id == loads::kExportSeries || is_of_source(id, source) ||
             Membership::of(id).value_or(Membership()).is_spared;
    });
    listers.push_back(Membership{.source = source}.id());
  } else if (listers.empty()) {
    listers = {loads::kExportSeries};
  }
  changed_[loads::key_hash(key)] = {true, std::move(listers)};
  // Any other value in that field is a publisher's.
  if (is_marked) set_mark(key, std::nullopt);
}

void LedgerDraft::drop(loads::SourceNumber source, const std::string& key, SourceClaim::Kind kind) {
  using enum SourceClaim::Kind;
  const Standing before = standing_of(key);
  const std::optional<Membership> marked = Membership::drop_in(before.listers);
  Listers others = sources_.value().resolve(before.listers);
  const auto is_own = [&](SeriesId id) {
    return is_of_source(id, source) || (id == loads::kExportSeries && kind == kDoubt);
  };
  if (!before.listed || std::erase_if(others, is_own) == 0 || (kind == kRelease && marked)) return;
  Standing& now = changed_[loads::key_hash(key)] = {true, others};
  if (kind == kRelease) return;
  // A source that had left the key to another publisher does not keep it listed.
  std::erase_if(others, [](SeriesId id) { return Membership::of(id).value_or(Membership()).is_spared; });
  if (!others.empty()) return;
  const bool is_spared = kind == kDoubt || (kind == kDrop && marked && marked->is_spared);
  const loads::Day day = marked ? marked->dropped.value() : loads_.today;
  now = {kind != kDelete,
         {Membership{.source = source, .dropped = day, .is_loaded = true, .is_spared = is_spared}.id()}};
  if (kind == kDelete) {
    consequences_.push_back({.kind = Command::Kind::kDelete, .key = key});
  } else if (!marked || !shows_mark(key)) {
    set_mark(key, day);
  }
}

bool LedgerDraft::shows_mark(const std::string& key) const {
  const Row row = store_.row_of(key);
  return mark_.value() < row.size() && has_value(row[mark_.value()]);
}

void LedgerDraft::set_mark(const std::string& key, std::optional<loads::Day> day) {
  if (!mark_) return;
  consequences_.push_back(
      {.key = key, .fields = {{*mark_, day ? Value(mark_of_day(*day)) : Value()}}, .keeps_listing = true});
}

void LedgerDraft::plan_consequences(store::Planner& planner) {
  if (consequences_.empty()) return;
  const Batch all{.commands = std::exchange(consequences_, {})};
  try {
    planner.add(all);
  } catch (const InputError& error) {
    throw std::length_error(std::string("a dropped key has no room for its mark: ") + error.what());
  }
}

loads::LedgerChanges LedgerDraft::changes() const {
  std::map<Listers, std::vector<std::uint64_t>> keys;
  std::map<Listers, std::vector<std::uint64_t>> retired;
  for (const auto& [hash, now] : changed_) {
    if (now.listed && !std::ranges::equal(now.listers, loads_.ledger.listers_of(hash)))
      keys[now.listers].push_back(hash);
    const Listers retirers = now.listed ? Listers() : now.listers;
    if (!std::ranges::equal(retirers, loads_.retired.listers_of(hash))) retired[retirers].push_back(hash);
  }
  return {as_ledger_changes(keys), as_ledger_changes(retired),
          sources_ ? sources_->changes_since(loads_.sources) : loads::SourceChanges()};
}

}  // namespace kestrel::sequencer
