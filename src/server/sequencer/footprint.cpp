#include "server/sequencer/footprint.h"

#include <algorithm>
#include <map>

#include "server/loads/key_ledger.h"

namespace kestrel::sequencer {

KeyHasher::KeyHasher(std::string_view publisher) : publisher_(loads::key_hash(publisher)) {}

std::uint64_t KeyHasher::operator()(std::string_view key) const {
  constexpr std::uint64_t kOdd = 31;
  return loads::key_hash(key) * kOdd + publisher_;
}

std::vector<Footprint> footprints_of(const std::vector<const Submission*>& batches) {
  std::map<std::string_view, std::vector<Footprint>> by_publisher;
  for (const Submission* submission : batches) {
    const Batch& batch = *submission->batch;
    std::vector<Footprint>& own = by_publisher[batch.publisher];
    any_write(batch, [&](const CommandView& write) {
      own.emplace_back(Footprint::of(batch.publisher, write)).connection = logged_connection(*submission);
      return own.size() > kMostFootprintsOfPublisher;
    });
  }
  std::vector<Footprint> all;
  for (auto& [publisher, own] : by_publisher) {
    if (own.size() > kMostFootprintsOfPublisher) own = {Footprint::of_any_key(publisher)};
    all.insert(all.end(), own.begin(), own.end());
  }
  std::ranges::sort(all, {}, [](const Footprint& one) { return std::pair(one.connection, one); });
  all.erase(std::unique(all.begin(), all.end()), all.end());
  return all;
}

}  // namespace kestrel::sequencer
