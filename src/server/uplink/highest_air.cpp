#include "server/uplink/highest_air.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/os/checked_file.h"

namespace kestrel::uplink {
namespace {

constexpr os::FileFormat kFormat{"highest air", 1};

std::filesystem::path file_of(const settings::ServerConfig& config) {
  return config.data_folder / "highest-air";
}

}  // namespace

peers::AirRank read_highest_air(const settings::ServerConfig& config) {
  if (!exists(file_of(config))) return {};
  try {
    const Bytes bytes = os::read_checked_file(file_of(config), kFormat);
    Reader in(bytes);
    return peers::read_air_rank(in);
  } catch (const FormatError& error) {
    spdlog::warn("ignoring {}: {}", file_of(config).string(), error.what());
    return {};
  }
}

bool write_highest_air(const settings::ServerConfig& config, peers::AirRank highest,
                       peers::FoldedLog& warnings) {
  Bytes bytes;
  Writer out(bytes);
  peers::write_air_rank(out, highest);
  try {
    os::write_checked_file(file_of(config), kFormat, bytes);
    return true;
  } catch (const std::system_error& error) {
    warnings.warn("cannot write " + file_of(config).string() + ": " + error.code().message());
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

void HighestAir::save() {
  const std::scoped_lock lock(saving_);
  const peers::AirRank highest = get();
  if (highest != saved_ && write_(highest)) saved_ = highest;
}

}  // namespace kestrel::uplink
