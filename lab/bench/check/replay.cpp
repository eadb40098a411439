#include "lab/bench/check/replay.h"

#include <absl/container/flat_hash_set.h>

#include "lab/parallel.h"

namespace kestrel::lab::check {

void Questions::add(const PlannedPortfolio& portfolio) {
  keys.insert(keys.end(), portfolio.keys.begin(), portfolio.keys.end());
  if (!portfolio.shape.follows) return;
  leading_keys.insert(leading_keys.end(), portfolio.keys.begin(), portfolio.keys.end());
  followed.insert(portfolio.shape.followed_field);
}

Replay::Replay(const std::filesystem::path& workload, const workload::Layout& layout,
               const workload::Updates& updates, std::vector<Commit> commits, Questions questions)
    : updates_(updates), commits_(std::move(commits)) {
  if (std::ranges::any_of(commits_,
                          [&](const Commit& commit) { return commit.line >= updates.lines().size(); }))
    throw InputError("the recording does not belong to this workload");
  if (!questions.followed.empty()) {
    const Model leaders(workload, layout, questions.leading_keys, questions.followed);
    std::ranges::copy(followed_keys(leaders, questions), std::back_inserter(questions.keys));
  }
  model_.emplace(workload, layout, questions.keys, questions.followed, questions.numbers);
}

std::vector<workload::Digest> Replay::followed_keys(const Model& leaders, const Questions& questions) const {
  absl::flat_hash_set<workload::Digest> keys;
  for (const workload::Digest key : questions.leading_keys) {
    for (const std::size_t field : questions.followed) keys.insert(leaders.follow(key, field));
  }
  for (std::size_t first = 0; first < commits_.size();) {
    for (const std::vector<Model::Change>& changes : read_ahead(leaders, first)) {
      for (const Model::Change& change : changes) {
        if (leaders.names_key(change)) keys.insert(change.value);
      }
      ++first;
    }
  }
  return {keys.begin(), keys.end()};
}

Replay::Changes Replay::read_ahead(const Model& model, std::size_t first) const {
  constexpr std::size_t kUpdatesAtOnce = 4'000'000;
  std::size_t end = first;
  for (std::size_t updates = 0; end < commits_.size() && updates < kUpdatesAtOnce; ++end)
    updates += updates_.lines()[commits_[end].line].records;
  Changes changes(end - first);
  for_each_number(changes.size(), [&](std::size_t index) {
    thread_local workload::UpdateBuffer buffer;
    changes[index] = model.changes_in(updates_.read(commits_[first + index].line, buffer));
  });
  return changes;
}

const Model& Replay::at(std::uint64_t version) {
  Model& model = model_.value();
  for (; applied_ < commits_.size() && commits_[applied_].version <= version; ++applied_) {
    if (applied_ == first_ahead_ + ahead_.size()) ahead_ = read_ahead(model, first_ahead_ = applied_);
    model.apply(ahead_[applied_ - first_ahead_]);
  }
  return model;
}

}  // namespace kestrel::lab::check
