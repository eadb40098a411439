#include "lab/measure/snapshots/two_steps.h"

#include <set>

namespace kestrel::lab::snapshots {
namespace {

auto records_in(const store::Store& store, std::span<const std::string> keys,
                std::span<const FieldIndex> fields) {
  std::vector<std::optional<std::vector<Value>>> records;
  for (const std::string& key : keys) {
    auto& values = records.emplace_back();
    const std::optional<RecordId> id = store.find(key);
    if (!id) continue;
    const Row row = store.row(*id);
    values.emplace();
    for (const FieldIndex field : fields) values->push_back(field < row.size() ? row[field] : Value());
  }
  return records;
}

}  // namespace

TwoSteps::TwoSteps(core::TerminalCore& core, Errand errand, Instant now)
    : core_(core), errand_(std::move(errand)), asked_(now) {
  core::Query& first = errand_.query;
  first.pin = core_.pin({.with_first_answer = true}, now);
  second_ = {.fields = first.fields, .pin = first.pin};
  if (errand_.followed_field) return;
  second_.keys.assign(first.keys.begin() + std::ssize(first.keys) / 2, first.keys.end());
  first.keys.resize(first.keys.size() / 2);
}

void TwoSteps::plan_second_step(const core::CoreAnswer& first, const store::Store& store) {
  if (errand_.followed_field) {
    const auto column =
        std::ranges::find(first.fields, first.schema->find(*errand_.followed_field)) - first.fields.begin();
    std::set<std::string> keys;
    for (const auto& values : first.records) {
      if (const auto* key = values ? std::get_if<std::string>(&values->at(column)) : nullptr)
        keys.insert(*key);
    }
    second_.keys.assign(keys.begin(), keys.end());
  }
  second_truth_ = records_in(store, second_.keys, first.fields);
}

std::optional<Ending> TwoSteps::pursue(const RecentStores& stores, Instant now) {
  if (now < asked_) return std::nullopt;
  if (!read_) read_ = core_.open(second_truth_ ? second_ : errand_.query);
  const core::Outcome outcome = core_.answer(*read_, now);
  const auto* answer = std::get_if<core::CoreAnswer>(&outcome);
  if (answer == nullptr && std::get<core::Pending>(outcome).condition < core::Condition::kAborted)
    return std::nullopt;
  core_.close(std::exchange(read_, std::nullopt).value());
  ending_.wait += now - asked_;
  if (answer == nullptr) {
    const auto& end = std::get<core::Pending>(outcome);
    ending_.refused = end.condition == core::Condition::kRefused;
    if (!ending_.refused) ending_.abort = end.abort_cause;
  } else if (second_truth_) {
    ending_.route = answer->route;
    ending_.wrong_answers += answer->records == *second_truth_ ? 0 : 1;
  } else {
    const store::Store& store = stores.at(answer->version);
    ending_.wrong_answers += answer->records == records_in(store, errand_.query.keys, answer->fields) ? 0 : 1;
    ending_.first_wait = ending_.wait;
    ending_.began = now;
    plan_second_step(*answer, store);
    asked_ = now + from_seconds(seconds(core_.status(now).cycle) * errand_.pause_cycles);
    return pursue(stores, now);
  }
  core_.unpin(second_.pin.value());
  ending_.ended = now;
  return ending_;
}

}  // namespace kestrel::lab::snapshots
