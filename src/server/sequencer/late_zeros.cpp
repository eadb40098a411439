#include "server/sequencer/late_zeros.h"

#include "base/record/schema.h"
#include "server/loads/key_ledger.h"

namespace kestrel::sequencer {

using enum Command::Kind;

void LaterWrites::add(const Batch& batch) {
  for (const Command& command : batch.commands) {
    if (command.kind == kRead) continue;
    Written& written = by_key_[loads::key_hash(command.key)];
    if (command.kind == kDelete) written.fields.set();
    for (const auto& [field, value] : command.fields) written.fields.set(field);
    written.listed = written.listed || (command.kind == kSet && !command.keeps_listing);
  }
}

bool LaterWrites::overlaps(const Batch& earlier) const {
  return std::ranges::any_of(earlier.commands, [&](const Command& command) {
    const auto found = by_key_.find(loads::key_hash(command.key));
    if (command.kind == kRead || found == by_key_.end()) return false;
    const auto& written = found->second.fields;
    return command.kind == kDelete || written.all() ||
           std::ranges::any_of(command.fields, [&](const auto& field) { return written.test(field.first); });
  });
}

Batch LaterWrites::remainder_of(Batch earlier, std::size_t fields) const {
  for (Command& command : earlier.commands) {
    const auto found = by_key_.find(loads::key_hash(command.key));
    if (command.kind == kRead || found == by_key_.end()) continue;
    const Written& later = found->second;
    if (command.kind == kDelete && (later.listed || later.fields.all())) {
      command.kind = kClear;
      for (std::size_t field = kKeyField + 1; field < fields; ++field)
        command.fields.emplace_back(static_cast<FieldIndex>(field), Value());
    }
    const std::size_t overwritten =
        std::erase_if(command.fields, [&](const auto& field) { return later.fields.test(field.first); });
    // Even with no field, a kSet would list a key that has been delisted since.
    if (command.fields.empty() && (overwritten > 0 || later.fields.all())) command.kind = kClear;
  }
  return earlier;
}

std::size_t LateZeros::Series::cost() const {
  constexpr std::size_t kKeysForName = 8;
  return kKeysForName + writes.keys();
}

void LateZeros::pass(Instant now) {
  now_ = now;
  while (!by_age_.empty() && now - by_age_.front().began > kLongestWait) drop(by_age_.front().name);
}

void LateZeros::committed(const std::string& series, const Batch& batch) {
  const std::uint64_t sequence = batch.sequence.value().second;
  if (sequence <= 1) drop(series);
  if (sequence == 1 && !batch.follows_zero) {
    by_name_[series] = by_age_.insert(by_age_.end(), {series, now_});
    cost_ += by_age_.back().cost();
  }
  const auto found = by_name_.find(series);
  if (found == by_name_.end()) return;
  Series& kept = *found->second;
  cost_ -= kept.cost();
  kept.writes.add(batch);
  cost_ += kept.cost();
  if (kept.writes.keys() > kMostKeysOfSeries) drop(series);
  while (cost_ > kMostKeys) drop(by_age_.front().name);
}

const LaterWrites* LateZeros::written_from_one(const std::string& series) const {
  const auto found = by_name_.find(series);
  return found == by_name_.end() ? nullptr : &found->second->writes;
}

bool LateZeros::began_before(const std::string& series, Instant sent) const {
  const auto found = by_name_.find(series);
  return found != by_name_.end() && found->second->began < sent;
}

void LateZeros::drop(const std::string& series) {
  const auto found = by_name_.find(series);
  if (found == by_name_.end()) return;
  cost_ -= found->second->cost();
  by_age_.erase(found->second);
  by_name_.erase(found);
}

}  // namespace kestrel::sequencer
