#include "server/store/tape_draft.h"

#include <fmt/format.h>

#include "base/record/text.h"
#include "server/store/key_walk.h"
#include "server/store/record_checks.h"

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

void check_leaves_tapes_alone(const CommandView& command) {
  using enum Command::Kind;
  if (!is_tape_key(command.key) || command.kind == kRead || command.kind == kAppend) return;
  // A feed's first records may have had any key.
  if (command.kind == kDelete && !find_id_in_key(command.key)) return;
  throw InputError(fmt::format("{} starts with '{}', so it belongs to a tape, which only XADD changes",
                               in_quotes(command.key), kTapePrefix));
}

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

TapeDraft::Fields TapeDraft::fields_of_oldest(std::string_view tape, const Ends& ends) const {
  if (ends.oldest > ends.stored) return ends.unstored;
  const Row row = stores_.row_of(entry_key(tape, ends.oldest));
  effort_.spend_on(row);
  Fields fields;
  for (std::size_t field = 0; field < row.size(); ++field) fields[field] = has_value(row[field]);
  return fields;
}

void TapeDraft::trim(std::string_view tape, std::uint64_t kept, const Fields& own, Ends& ends,
                     Step& step) const {
  const auto length = [&] { return ends.newest.number - ends.oldest.number + 1; };
  const bool is_long = length() > kUsualTapeLength;
  for (bool first = true; ends.oldest < ends.newest && length() > kept; first = false) {
    if (!first && caught_up_ + step.caught_up == kMostCaughtUpInVersion) break;
    if (!own.all() && (fields_of_oldest(tape, ends) & ~own).any()) {
      if (!is_long) {
        throw InputError(
            fmt::format("the oldest entry of {} has a field that this publisher may not change, so its "
                        "MAXLEN must be over {}",
                        in_quotes(tape), length() - 1));
      }
      // The tape must not grow for ever, so the new entry takes the place of one.
      if (!first) break;
    }
    step.caught_up += first ? 0 : 1;
    step.commands.push_back({Command::Kind::kDelete, entry_key(tape, ends.oldest)});
    ends.oldest = after(ends.oldest, tape, ends);
  }
}

CommandResult TapeDraft::append(const CommandView& command, Step& step) const {
  const std::string_view tape = command.key.substr(0, command.key.size() - 1);
  Ends& ends = ends_of(tape, step);
  if (ends.newest.number == 0 && !command.may_list) throw InputError(refusal_to_list(tape));
  // A feed that was built from another's records may have entries of a later lineage than its own.
  const TapeId id{std::max(lineage_, ends.stored.lineage), ends.newest.number + 1};
  Command entry{.key = entry_key(tape, id)};
  std::uint64_t kept = 1;
  Fields own = ~Fields();
  command.for_each_field([&](FieldIndex field, ValueView value) {
    if (field == kKeyField && value.is_text()) {
      own.reset();
      for (const std::uint8_t each : as_bytes(value.text())) own.set(each);
      return;
    }
    if (field == kKeyField) {
      kept = std::max<std::int64_t>(number_in(value), 1);
      return;
    }
    const std::vector<Field>& fields = stores_.schema().fields;
    if (value.is_text() && field < fields.size() && fields[field].name == kCorrectsName)
      check_correction(value, tape, ends);
    if (value.has_value() && field < fields.size()) ends.unstored.set(field);
    value.copy_to(entry.fields.emplace_back(field, Value()).second);
  });
  step.commands.push_back(entry);
  if (id.lineage != ends.newest.lineage) step.commands.push_back({.key = opening_key(tape, id)});
  ends.newest = id;
  trim(tape, kept, own, ends, step);
  return {1, {static_cast<std::int64_t>(id.lineage), static_cast<std::int64_t>(id.number)}};
}

void TapeDraft::take(const Step& step) {
  for (const auto& [tape, ends] : step.tapes) tapes_.insert_or_assign(tape, ends);
  caught_up_ += step.caught_up;
}

}  // namespace kestrel::store
