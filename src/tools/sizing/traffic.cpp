#include "tools/sizing/traffic.h"

#include <fmt/format.h>

#include "base/record/drop_mark.h"
#include "base/record/tape.h"

namespace kestrel::sizing {
namespace {

/// A made-up update moves a number by up to this many units of its last digit.
constexpr std::int64_t kLargestStep = 8;

/// Every slot of every channel is as likely. The row is empty if the slot is.
Row drawn_row(const store::ChannelStores& stores, std::uint64_t draw) {
  std::size_t slots = 0;
  for (const ChannelIndex channel : stores.channels()) slots += record_id(stores[channel].page_count(), 0);
  draw %= slots;
  ChannelIndex channel = kRestChannel;
  while (draw >= record_id(stores[channel].page_count(), 0))
    draw -= record_id(stores[channel++].page_count(), 0);
  return stores[channel].row(static_cast<RecordId>(draw));
}

}  // namespace

Batch UpdateSource::take(std::size_t count) {
  if (const std::size_t rows = traffic_.sample.size(); rows > 0 && rows < count)
    throw InputError(fmt::format(
        "the sample has {} updates, and one version at this rate has {}: give a longer one", rows, count));
  Batch batch;
  for (; count > 0; --count) {
    const Command update = traffic_.sample.size() > 0 ? sampled() : made_up();
    if (!is_tape_key(update.key)) batch.commands.push_back(update);
  }
  return batch;
}

Row UpdateSource::drawn() {
  Row row;
  while (row.empty()) row = drawn_row(store_, random_());
  row.resize(store_.schema().fields.size());
  return row;
}

Command UpdateSource::made_up() {
  const Row row = drawn();
  const Schema& schema = store_.schema();
  Command command{.key = std::get<std::string>(row[kKeyField])};
  if (schema.groups.size() <= kFirstGroup) return command;
  std::uniform_int_distribution<std::int64_t> step(-kLargestStep, kLargestStep);
  for (const FieldIndex field : schema.groups[kFirstGroup]) {
    if (schema.fields[field].name == kDropMarkName) continue;
    if (const auto* number = std::get_if<std::int64_t>(&row[field]))
      command.fields.emplace_back(field, wrapping_add(*number, step(random_)));
  }
  if (!command.fields.empty()) return command;
  std::vector<FieldIndex> texts = schema.groups[kFirstGroup];
  std::erase_if(texts, [&](FieldIndex field) { return !std::holds_alternative<std::string>(row[field]); });
  if (texts.empty()) return command;
  const FieldIndex field = texts[random_() % texts.size()];
  command.fields.emplace_back(field, drawn()[field]);
  return command;
}

Command UpdateSource::sampled() {
  if (next_row_ == traffic_.sample.size()) {
    Command command = std::move(undo_.front());
    undo_.pop_front();
    if (undo_.empty()) next_row_ = 0;
    return command;
  }
  const Row update = traffic_.sample.row(next_row_++);
  Command command{.key = std::get<std::string>(update[kKeyField])};
  Row before = store_.row_of(command.key);
  const bool listed = !before.empty();
  before.resize(update.size());
  Command& undo =
      undo_.emplace_back(Command{listed ? Command::Kind::kSet : Command::Kind::kDelete, command.key});
  for (std::size_t field = kKeyField + 1; field < update.size(); ++field) {
    if (!has_value(update[field])) continue;
    command.fields.emplace_back(field, update[field]);
    if (listed) undo.fields.emplace_back(field, before[field]);
  }
  return command;
}

}  // namespace kestrel::sizing
