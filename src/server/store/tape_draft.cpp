#include "server/store/tape_draft.h"

#include <fmt/format.h>

#include "base/record/text.h"
#include "server/store/key_walk.h"

namespace kestrel::store {
namespace {

/// A tape that is told to keep far fewer shrinks over several versions, so that no append is too large.
constexpr std::size_t kMostCaughtUpInVersion = 1024;
/// For looking through the keys of a tape's first and last pages.
constexpr std::size_t kEffortOfFindingEnds = 32;

std::optional<TapeId> first_entry_in(const ChannelStores& stores, const KeyRange& range) {
  std::optional<TapeId> first;
  walk_keys(stores, range, [&](std::string_view key, ChannelIndex /*channel*/, RecordId /*id*/) {
    first = id_in_key(key);
    return false;
  });
  return first;
}

}  // namespace

TapeDraft::Ends& TapeDraft::ends_of(std::string_view tape, Step& step) const {
  if (const auto found = step.tapes.find(tape); found != step.tapes.end()) return found->second;
  if (const auto found = tapes_.find(tape); found != tapes_.end())
    return step.tapes.insert(*found).first->second;
  effort_.spend(kEffortOfFindingEnds);
  const KeyRange range = entry_range(tape);
  Ends ends{.oldest = {lineage_, 1}};
  if (const std::optional<std::string_view> last = last_key_in(stores_, range))
    ends = {first_entry_in(stores_, range).value(), id_in_key(*last), id_in_key(*last)};
  return step.tapes.emplace(tape, ends).first->second;
}

TapeId TapeDraft::after(TapeId id, std::string_view tape, const Ends& ends) const {
  if (id >= ends.stored) return {ends.newest.lineage, id.number + 1};
  const TapeId next{id.lineage, id.number + 1};
  const std::string key = entry_key(tape, next);
  if (stores_.has(key)) return next;
  return first_entry_in(stores_, {key, entry_range(tape).upper}).value();
}

void TapeDraft::check_correction(ValueView corrects, std::string_view tape, const Ends& ends) const {
  const TapeId id = TapeId::parse(corrects.text());
  const bool has_expired = id.number > 0 && id.number < ends.oldest.number && id < ends.oldest;
  const bool is_new =
      id.lineage == ends.newest.lineage && id.number > ends.stored.number && id.number <= ends.newest.number;
  if (has_expired || is_new || stores_.has(entry_key(tape, id))) return;
  throw InputError(fmt::format("{} has no entry {} to correct", in_quotes(tape), id.text()));
}

CommandResult TapeDraft::append(const CommandView& command, Step& step) const {
  const std::string_view tape = command.key.substr(0, command.key.size() - 1);
  Ends& ends = ends_of(tape, step);
  // A feed that was built from another's records may have entries of a later lineage than its own.
  const TapeId id{std::max(lineage_, ends.stored.lineage), ends.newest.number + 1};
  Command entry{.key = entry_key(tape, id)};
  std::uint64_t kept = 1;
  command.for_each_field([&](FieldIndex field, ValueView value) {
    if (field == kKeyField) {
      kept = std::max<std::int64_t>(number_in(value), 1);
      return;
    }
    const std::vector<Field>& fields = stores_.schema().fields;
    if (value.is_text() && field < fields.size() && fields[field].name == kCorrectsName)
      check_correction(value, tape, ends);
    value.copy_to(entry.fields.emplace_back(field, Value()).second);
  });
  step.commands.push_back(entry);
  if (id.lineage != ends.newest.lineage) step.commands.push_back({.key = opening_key(tape, id)});
  ends.newest = id;
  for (bool first = true; ends.oldest < id && id.number - ends.oldest.number >= kept; first = false) {
    if (!first && caught_up_ + step.caught_up == kMostCaughtUpInVersion) break;
    step.caught_up += first ? 0 : 1;
    step.commands.push_back({Command::Kind::kDelete, entry_key(tape, ends.oldest)});
    ends.oldest = after(ends.oldest, tape, ends);
  }
  return {1, {static_cast<std::int64_t>(id.lineage), static_cast<std::int64_t>(id.number)}};
}

void TapeDraft::take(const Step& step) {
  for (const auto& [tape, ends] : step.tapes) tapes_.insert_or_assign(tape, ends);
  caught_up_ += step.caught_up;
}

}  // namespace kestrel::store
