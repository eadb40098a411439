#include "lab/bench/publisher/publishers.h"

#include <map>
#include <set>

namespace kestrel::lab::publisher {

std::size_t publishers_needed(const workload::Updates& updates) {
  constexpr std::uint64_t kUpdatesForEach = 400'000;
  std::map<std::int64_t, std::uint64_t> by_second;
  std::uint64_t busiest = 1;
  for (const workload::Updates::Line& line : updates.lines())
    busiest = std::max(busiest, by_second[line.at / std::chrono::seconds(1)] += line.records);
  return (busiest + kUpdatesForEach - 1) / kUpdatesForEach;
}

Publishers::Publishers(PublisherSettings settings) : settings_(std::move(settings)) {
  for (std::uint32_t number = 0; number < settings_.count; ++number)
    publishers_.emplace_back(settings_, number);
  for (Publisher& publisher : publishers_)
    runs_.emplace_back(std::async(std::launch::async, &Publisher::run, &publisher, stop_.get_token()));
}

recording::Time Publishers::ran_out_at() const {
  for (const auto& run : runs_) {
    if (run.wait_for(Duration::zero()) == std::future_status::ready) run.get();
  }
  return std::ranges::max_element(publishers_, {}, &Publisher::ran_out_at)->ran_out_at();
}

Duration Publishers::finish() {
  request_stop();
  Duration used{};
  for (const auto& run : runs_) used += run.get();
  return used;
}

std::vector<std::string> Publishers::changed_keys() const {
  constexpr std::size_t kKeptKeys = 20'000;
  std::set<std::string> keys;
  for (const Publisher& publisher : publishers_)
    std::ranges::move(publisher.changed_keys(kKeptKeys / publishers_.size()),
                      std::inserter(keys, keys.end()));
  return {keys.begin(), keys.end()};
}

}  // namespace kestrel::lab::publisher
