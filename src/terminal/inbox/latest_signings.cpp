#include "terminal/inbox/latest_signings.h"

#include <algorithm>

#include "base/os/checked_file.h"
#include "base/record/commit.h"

namespace kestrel::inbox {
namespace {

constexpr os::FileFormat kSigningsFormat{"latest signings", 1};
constexpr std::size_t kMostSignings = 10'000;

}  // namespace

LatestSignings::LatestSignings(const std::filesystem::path& folder, FeedId feed)
    : path_(folder / "signings"), feed_path_(folder / "feed"), feed_(std::to_string(feed)) {
  try {
    if (exists(feed_path_) && as_text(os::read_file(feed_path_)) != feed_) return;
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
  set(name, signed_at);
  return true;
}

void LatestSignings::set(const std::string& name, FeedTime signed_at) {
  if (const auto known = times_.find(name); known != times_.end() && known->second == signed_at) return;
  times_[name] = signed_at;
  if (times_.size() > kMostSignings)
    times_.erase(std::ranges::min_element(times_, {}, [](const auto& each) { return each.second; }));
  save();
}

void LatestSignings::forget_after(FeedTime now) {
  if (std::erase_if(times_, [&](const auto& each) { return each.second > now; }) != 0) save();
}

void LatestSignings::save() const {
  Bytes bytes;
  Writer out(bytes);
  for (const auto& [each, time] : times_) {
    out.text(each);
    out.fixed(time.time_since_epoch().count());
  }
  os::make_folder(path_.parent_path());
  os::write_checked_file(path_, kSigningsFormat, bytes);
  os::write_file(feed_path_, as_bytes(feed_));
}

}  // namespace kestrel::inbox
