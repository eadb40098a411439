#include "tools/cli/file_reception.h"

#include <spdlog/spdlog.h>

namespace kestrel::cli {
namespace {

std::string file_news(const inbox::FileStatus& file) {
  using enum inbox::FileStatus::State;
  const files::Manifest& manifest = file.manifest;
  if (file.state == kWhole) return fmt::format("The file {} is whole", manifest.name);
  if (file.state == kNoRoom) {
    return fmt::format("--files-quota leaves no room for the file {}, which needs {} bytes", manifest.name,
                       file.room_bytes);
  }
  const std::uint64_t tenths = 10 * file.received_bytes / std::max<std::uint64_t>(manifest.size, 1);
  return fmt::format("Receiving the file {}: {}% of {} bytes", manifest.name, 10 * tenths, manifest.size);
}

// In this order, the schema is no older than a version that is fresh.
std::optional<inbox::PresentAir> present_air(Terminal& terminal) try {
  const TerminalStatus status = terminal.status();
  if (status.progress.readiness != Readiness::kLive) return std::nullopt;
  return {{status.stamp.time + status.stamp.age, files::parse_offered(terminal.feed(Duration()).releases)}};
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

void FileReception::follow(Terminal& terminal) { receiver_.follow(present_air(terminal)); }

void FileReception::log_changes() {
  const inbox::FileReceiver::Status status = receiver_.status();
  if (std::exchange(problem_, status.problem) != status.problem && !problem_.empty())
    spdlog::warn("No file is being received: {}", problem_);
  const std::set<std::string> before = std::exchange(logged_, {});
  for (const inbox::FileStatus& file : status.files) {
    const std::string& news = *logged_.insert(file_news(file)).first;
    const bool is_bad = file.state == inbox::FileStatus::State::kNoRoom;
    if (!before.contains(news)) spdlog::log(is_bad ? spdlog::level::warn : spdlog::level::info, "{}", news);
  }
}

}  // namespace kestrel::cli
