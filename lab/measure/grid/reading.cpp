#include "lab/measure/grid/reading.h"

#include <set>

namespace kestrel::lab::grid {
namespace {

using namespace std::chrono_literals;
using recording::Step;

constexpr Duration kGlance = 100ms;  ///< The library looks at a waiting read this often, even without news.
constexpr Duration kPauseAfterAbort = 100ms;
constexpr Duration kPauseAfterRefusal = 1s;

workload::Digest digest_of(const Value& value, const Field& field) {
  if (const auto* text = std::get_if<std::string>(&value)) return workload::digest_text(*text);
  const auto* number = std::get_if<std::int64_t>(&value);
  return number != nullptr ? workload::digest_number(*number, field.scale) : workload::kNoValue;
}

void add_records(recording::Answered& answered, const core::CoreAnswer& answer,
                 const workload::Layout& layout) {
  std::vector<std::size_t> numbers;
  for (const FieldIndex field : answer.fields)
    numbers.push_back(layout.index_of(answer.schema->fields[field].name));
  for (std::size_t row = 0; row < answer.table.rows(); ++row) {
    const auto values = core::values_of(answer.table, row);
    const workload::Digest key = workload::digest_text(answer.table.key(row));
    workload::Digest digest = values ? workload::digest_listed(key) : workload::digest_absent(key);
    for (std::size_t column = 0; values && column < values->size(); ++column) {
      digest += workload::digest_field(
          numbers.at(column), digest_of((*values)[column], answer.schema->fields[answer.fields[column]]));
    }
    answered.add(digest);
  }
}

/// Each key once, in the order in which the answer names them.
std::vector<std::string> keys_named_in(const core::CoreAnswer& answer, std::string_view field) {
  const auto column = std::ranges::find(answer.fields, answer.schema->find(field)) - answer.fields.begin();
  std::vector<std::string> keys;
  std::set<std::string_view> seen;
  for (std::size_t row = 0; row < answer.table.rows(); ++row) {
    const std::string_view key = answer.table.text(row, column);
    if (!key.empty() && seen.insert(key).second) keys.emplace_back(key);
  }
  return keys;
}

}  // namespace

core::Query query_for(const recording::Portfolio& portfolio, const workload::Layout& layout) {
  core::Query query{.keys = portfolio.keys, .watch = portfolio.standing};
  if (portfolio.whole) return query;
  std::vector<std::string>& names = query.fields.emplace();
  for (const std::size_t field : portfolio.fields) names.push_back(layout.name_of(field));
  return query;
}

Reading::Reading(Workplace place, const recording::Ask& ask, const recording::Portfolio& portfolio,
                 std::optional<core::ReadId> watch)
    : place_(place), portfolio_(portfolio), watch_(watch), record_{ask}, wakes_at_(ask.due) {
  if (watch_) {
    stage_ = Stage::kAnswering;
  } else {
    start_try({});
  }
}

void Reading::start_try(Duration pause) {
  unpin();
  query_ = query_for(portfolio_, place_.layout);
  if (record_.ask.purpose == recording::Purpose::kPinned || portfolio_.follows) {
    step_ = Step::kFirst;
    query_.keys.resize(recording::Portfolio::first_step(query_.keys.size(), portfolio_.follows));
  }
  stage_ = Stage::kOpening;
  wakes_at_ = place_.processor.elapsed() + pause;
}

void Reading::notify() {
  if (stage_ == Stage::kAnswering) wakes_at_ = std::min(wakes_at_, place_.processor.elapsed());
}

bool Reading::work() {
  if (stage_ == Stage::kAnswering) return answer();
  try {
    place_.processor.run([this] {
      if (stage_ == Stage::kOpening) open();
      stage_ = place_.core.prepare(read_.value()) ? Stage::kPreparing : Stage::kAnswering;
    });
    wakes_at_ = place_.processor.elapsed();
  } catch (const InputError& refusal) {
    record_.last_reason = refusal.what();
    refused();
  }
  return false;
}

void Reading::open() {
  if (step_ == Step::kFirst)
    query_.pin = place_.core.pin({.with_first_answer = true}, place_.processor.now());
  read_ = place_.core.open(query_);
}

bool Reading::answer() {
  core::Outcome outcome;
  place_.processor.run(
      [&] { outcome = place_.core.answer(watch_ ? *watch_ : read_.value(), place_.processor.now()); });
  if (const auto* answer = std::get_if<core::CoreAnswer>(&outcome)) return take(*answer);
  auto& pending = std::get<core::Pending>(outcome);
  record_.last_reason = std::move(pending.reason);
  wakes_at_ = place_.processor.elapsed() + kGlance;
  if (pending.condition == core::Condition::kRefused && !watch_) refused();
  if (pending.condition != core::Condition::kAborted) return false;
  ++record_.aborts;
  close();
  start_try(kPauseAfterAbort);
  return record_.ask.pause_millicycles > 0;
}

bool Reading::take(const core::CoreAnswer& answer) {
  close();
  record_.steps.push_back({.step = step_,
                           .at = recording::Time(place_.processor.elapsed()),
                           .version = answer.version,
                           .paused = paused_,
                           .route = static_cast<std::uint8_t>(answer.route)});
  add_records(record_.steps.back(), answer, place_.layout);
  record_.finished = step_ != Step::kFirst;
  if (record_.finished) return true;

  query_.keys = portfolio_.follows
                    ? keys_named_in(answer, place_.layout.name_of(portfolio_.followed_field))
                    : std::vector(portfolio_.keys.begin() + std::ssize(query_.keys), portfolio_.keys.end());
  const Duration pause =
      place_.core.status(place_.processor.now()).cycle * record_.ask.pause_millicycles / 1000;
  paused_ += pause;
  step_ = Step::kSecond;
  stage_ = Stage::kOpening;
  wakes_at_ = place_.processor.elapsed() + pause;
  return false;
}

void Reading::refused() {
  ++record_.refusals;
  close();
  start_try(kPauseAfterRefusal);
}

void Reading::close() {
  if (const auto read = std::exchange(read_, std::nullopt))
    place_.processor.run([&] { place_.core.close(*read); });
}

void Reading::unpin() {
  if (const auto pin = std::exchange(query_.pin, std::nullopt))
    place_.processor.run([&] { place_.core.unpin(*pin); });
}

ReadRecord Reading::end() && {
  close();
  unpin();
  return std::move(record_);
}

}  // namespace kestrel::lab::grid
