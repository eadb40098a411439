#include "server/uplink/known_relays.h"

#include <spdlog/spdlog.h>

#include "base/os/checked_file.h"
#include "server/failover/reach.h"

namespace kestrel::uplink {
namespace {

constexpr os::FileFormat kKnownRelaysFormat{"further relays", 1};

KnownRelays::ByAddress read_known_relays(const std::filesystem::path& file) {
  if (!exists(file)) return {};
  try {
    const Bytes bytes = os::read_checked_file(file, kKnownRelaysFormat);
    Reader in(bytes);
    return failover::read_further_relays(in);
  } catch (const FormatError& error) {
    spdlog::warn("ignoring {}: {}", file.string(), error.what());
    return {};
  }
}

}  // namespace

KnownRelays::KnownRelays(const std::filesystem::path& data_folder)
    : file_(data_folder / "further-relays"), at_start_(read_known_relays(file_)) {}

void KnownRelays::save(const ByAddress& latest, peers::FoldedLog& warnings) {
  ByAddress all = saved_;
  std::erase_if(all, [&](const auto& each) { return latest.contains(each.first); });
  all.insert(latest.begin(), latest.end());
  if (all == saved_) return;
  Bytes bytes;
  Writer out(bytes);
  failover::write_further_relays(out, all);
  try {
    os::write_checked_file(file_, kKnownRelaysFormat, bytes);
    saved_ = std::move(all);
  } catch (const std::system_error& error) {
    warnings.warn("cannot write " + file_.string() + ": " + error.code().message());
  }
}

}  // namespace kestrel::uplink
