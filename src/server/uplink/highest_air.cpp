#include "server/uplink/highest_air.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/os/checked_file.h"

namespace kestrel::uplink {
namespace {

constexpr os::FileFormat kFormat{"highest air", 1};

/// Any of them may be put in the place of the whole data folder.
void copy_to_discards(const settings::ServerConfig& config, ByteView bytes, peers::FoldedLog& warnings) {
  try {
    std::error_code absent;
    for (const auto& kept : std::filesystem::directory_iterator(discard_folder(config), absent)) {
      if (kept.is_directory())
        os::write_checked_file(kept / highest_air_file(config).filename(), kFormat, bytes);
    }
  } catch (const std::system_error& error) {
    warnings.warn(error.what());
  }
}

}  // namespace

std::filesystem::path highest_air_file(const settings::ServerConfig& config) {
  return config.data_folder / "highest-air";
}

std::filesystem::path discard_folder(const settings::ServerConfig& config) {
  return config.data_folder / "discarded";
}

peers::AirRank read_highest_air(const settings::ServerConfig& config) {
  if (!exists(highest_air_file(config))) return {};
  try {
    const Bytes bytes = os::read_checked_file(highest_air_file(config), kFormat);
    Reader in(bytes);
    return peers::read_air_rank(in);
  } catch (const FormatError& error) {
    spdlog::warn("ignoring {}: {}", highest_air_file(config).string(), error.what());
    return {};
  }
}

bool write_highest_air(const settings::ServerConfig& config, peers::AirRank highest,
                       peers::FoldedLog& warnings) {
  Bytes bytes;
  Writer out(bytes);
  peers::write_air_rank(out, highest);
  try {
    os::write_checked_file(highest_air_file(config), kFormat, bytes);
    copy_to_discards(config, bytes, warnings);
    return true;
  } catch (const std::system_error& error) {
    warnings.warn("cannot write " + highest_air_file(config).string() + ": " + error.code().message());
    return false;
  }
}

peers::AirRank HighestAir::get() const {
  const std::scoped_lock lock(mutex_);
  return highest_;
}

void HighestAir::raise(peers::AirRank heard) {
  {
    const std::scoped_lock lock(mutex_);
    heard = peers::highest_of(highest_, heard);
    if (std::exchange(highest_, heard) == heard) return;
  }
  save();
}

Landmark HighestAir::last_version() const {
  const std::scoped_lock lock(mutex_);
  return last_version_;
}

void HighestAir::note_version(const Landmark& heard) {
  const std::scoped_lock lock(mutex_);
  last_version_ = std::max(last_version_, heard);
}

void HighestAir::save() {
  const std::scoped_lock lock(saving_);
  const peers::AirRank highest = get();
  if (highest != saved_ && write_(highest)) saved_ = highest;
}

}  // namespace kestrel::uplink
