#include "server/uplink/known_relays.h"

#include <spdlog/spdlog.h>

#include "base/os/checked_file.h"

namespace kestrel::uplink {
namespace {

constexpr os::FileFormat kKnownRelaysFormat{"further relays", 1};

failover::Reach read_known_relays(const std::filesystem::path& file) {
  if (!exists(file)) return {};
  try {
    const Bytes bytes = os::read_checked_file(file, kKnownRelaysFormat);
    Reader in(bytes);
    failover::Reach known;
    failover::read_relays(in, known);  // The file of release 0.7.0 goes on, with nothing of use.
    return known;
  } catch (const FormatError& error) {
    spdlog::warn("ignoring {}: {}", file.string(), error.what());
    return {};
  }
}

}  // namespace

KnownRelays::KnownRelays(const std::filesystem::path& data_folder)
    : file_(data_folder / "further-relays"), at_start_(read_known_relays(file_)) {}

void KnownRelays::save(const failover::Reach& latest, peers::FoldedLog& warnings) {
  failover::Reach all = saved_;
  std::erase_if(all.further, [&](const auto& each) { return latest.further.contains(each.first); });
  all.further.insert(latest.further.begin(), latest.further.end());
  if (all == saved_) return;
  Bytes bytes;
  Writer out(bytes);
  failover::write_relays(out, all);
  try {
    os::write_checked_file(file_, kKnownRelaysFormat, bytes);
    saved_ = std::move(all);
  } catch (const std::system_error& error) {
    warnings.warn("cannot write " + file_.string() + ": " + error.code().message());
  }
}

}  // namespace kestrel::uplink
