#include "server/cluster/aired_note.h"

#include <spdlog/spdlog.h>

#include "base/os/checked_file.h"

namespace kestrel::cluster {
namespace {

constexpr os::FileFormat kAiredFormat{"aired version", 1};

void write_aired(const std::filesystem::path& file, const Landmark& aired) {
  Bytes bytes;
  for (const std::uint64_t number : {aired.rank.origin, aired.rank.lineage, aired.version, aired.name})
    Writer(bytes).varint(number);
  try {
    os::write_checked_file(file, kAiredFormat, bytes);
  } catch (const std::system_error& error) {
    spdlog::debug("log: {}", error.what());  // The status names a disk that takes no writes.
  }
}

}  // namespace

AiredNote::AiredNote(const std::filesystem::path& log_folder) : file_(log_folder / "aired") {
  try {
    if (!exists(file_)) return;
    const Bytes bytes = os::read_checked_file(file_, kAiredFormat);
    Reader in(bytes);
    noted_ = {{in.varint(), in.varint()}, in.varint(), in.varint()};
  } catch (const std::runtime_error& error) {
    spdlog::warn("log: ignoring {}: {}", file_.string(), error.what());
  }
}

void AiredNote::raise(const Landmark& aired, Instant now) {
  const bool busy = writing_.valid() && writing_.wait_for(Duration()) != std::future_status::ready;
  if (aired <= noted_ || now < not_before_ || busy) return;
  noted_ = aired;
  not_before_ = now + std::chrono::seconds(1);
  writing_ = std::async(std::launch::async, write_aired, file_, aired);
}

}  // namespace kestrel::cluster
