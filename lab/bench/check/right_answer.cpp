#include "lab/bench/check/right_answer.h"

namespace kestrel::lab::check {

recording::Answered right_answer(const Model& model, const PlannedPortfolio& portfolio,
                                 recording::Step step) {
  std::vector<workload::Digest> keys = portfolio.keys;
  const std::size_t split = recording::Portfolio::first_step(keys.size(), portfolio.shape.follows);
  std::set<workload::Digest> followed = {workload::kNoValue};
  for (std::size_t index = 0; portfolio.shape.follows && index < split; ++index) {
    const workload::Digest key = model.follow(keys[index], portfolio.shape.followed_field);
    if (followed.insert(key).second) keys.push_back(key);
  }
  std::span<const workload::Digest> read = keys;
  if (step != recording::Step::kWhole)
    read = step == recording::Step::kFirst ? read.first(split) : read.subspan(split);
  recording::Answered right;
  for (const workload::Digest key : read) right.add(model.record(key, portfolio.shape.fields));
  return right;
}

}  // namespace kestrel::lab::check
