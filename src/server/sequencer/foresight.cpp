#include "server/sequencer/foresight.h"

#include <set>

#include "server/sequencer/entry.h"
#include "server/store/record_checks.h"

namespace kestrel::sequencer {
namespace {

constexpr std::size_t kValuesForLookUp = 32;

/// Empty if the record is not too long. The Python publisher knows it by the words before the names.
std::string refusal_for_length(const Command& command, const store::ChannelStores& store) {
  const auto& fields = store.schema().fields;
  Row row = store.row_of(command.key);
  if (row.empty() && command.keeps_listing) return "";
  row.resize(fields.size());
  row[kKeyField] = command.key;
  for (const auto& [field, value] : command.fields) {
    if (field >= row.size()) return "";
    row[field] = value;
  }
  try {
    store::check_record_size(row);
    return "";
  } catch (const InputError& error) {
    for (const auto& [field, value] : command.fields) row[field] = {};
    std::string kept;
    for (std::size_t field = 0; field < row.size(); ++field) {
      if (std::holds_alternative<std::string>(row[field]))
        kept += (kept.empty() ? "'" : ", '") + fields[field].name + "'";
    }
    return std::string(error.what()) + ", with the present text of " + kept;
  }
}

}  // namespace

bool Foresight::may_be_shortened(std::string_view key) {
  for (; searched_ < taken_.size(); ++searched_) {
    for (const CommandView command : taken_[searched_]->commands) {
      bool may_shorten = command.kind == Command::Kind::kClear || command.kind == Command::Kind::kDelete;
      command.for_each_field(
          [&](FieldIndex, ValueView value) { may_shorten = may_shorten || !value.is_number(); });
      if (may_shorten) shortened_.insert(command.key);
    }
  }
  return shortened_.contains(key);
}

std::optional<publishers::Receipt> Foresight::refusal_of(const Batch& batch,
                                                         const store::ChannelStores& store) {
  constexpr auto kRejected = publishers::Receipt::Status::kRejected;
  for (const CommandView command : batch.commands) {
    if (command.kind == Command::Kind::kSet && !command.may_list && !command.keeps_listing &&
        !store.has(command.key))
      return refusal(kRejected, store::refusal_to_list(command.key));
  }
  const std::size_t values = batch.commands.size() * (kValuesForLookUp + store.schema().fields.size());
  if (values > values_left_) return std::nullopt;
  values_left_ -= values;
  std::set<std::string> changed;
  for (const Command command : batch.commands) {
    if (!changed.insert(command.key).second || command.kind != Command::Kind::kSet) continue;
    if (std::string reason = refusal_for_length(command, store);
        !reason.empty() && !may_be_shortened(command.key))
      return refusal(kRejected, std::move(reason));
  }
  return std::nullopt;
}

}  // namespace kestrel::sequencer
