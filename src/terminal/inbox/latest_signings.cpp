#include "terminal/inbox/latest_signings.h"

#include <algorithm>

#include "base/os/checked_file.h"
#include "base/record/commit.h"

namespace kestrel::inbox {
namespace {

constexpr os::FileFormat kSigningsFormat{"latest signings", 1};
constexpr std::size_t kMostSignings = 10'000;

}  // namespace

LatestSignings::LatestSignings(std::filesystem::path path) : path_(std::move(path)) {
  try {
    const Bytes bytes = os::read_checked_file(path_, kSigningsFormat);
    for (Reader in(bytes); !in.done();) {
      const std::string name(in.text());
      times_[name] = read_feed_time(in);
    }
  } catch (const std::runtime_error&) {
    times_.clear();
  }
}

bool LatestSignings::admit(const std::string& name, FeedTime signed_at) {
  if (const auto known = times_.find(name); known != times_.end() && known->second >= signed_at)
    return known->second == signed_at;
  times_[name] = signed_at;
  if (times_.size() > kMostSignings)
    times_.erase(std::ranges::min_element(times_, {}, [](const auto& each) { return each.second; }));
  Bytes bytes;
  Writer out(bytes);
  for (const auto& [each, time] : times_) {
    out.text(each);
    out.fixed(time.time_since_epoch().count());
  }
  os::write_checked_file(path_, kSigningsFormat, bytes);
  return true;
}

}  // namespace kestrel::inbox
