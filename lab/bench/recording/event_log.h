// Files of events, and the folder that holds a run's.
#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <optional>

#include "base/record/bytes.h"
#include "lab/bench/recording/events.h"

namespace kestrel::lab::recording {

struct RunFolder {
  std::filesystem::path path;

  [[nodiscard]] std::filesystem::path run_log() const { return path / "run.log"; }
  [[nodiscard]] std::filesystem::path publisher_log() const { return path / "publisher.log"; }
  [[nodiscard]] std::filesystem::path tap_log(std::size_t channel = 0) const {
    return path / (channel == 0 ? "tap.log" : "tap-" + std::to_string(channel) + ".log");
  }
  /// `extension` is "plan", "log", "state", or "done", which appears when the plan's last read has ended.
  [[nodiscard]] std::filesystem::path terminal(std::size_t number, std::string_view extension) const;
  /// Those that have a plan, in order.
  [[nodiscard]] std::vector<std::size_t> terminals() const;
};

/// Appends. May be used from many threads. Throws InputError if the disk fails.
class EventWriter {
 public:
  /// Cuts off an event that a killed process left unfinished.
  explicit EventWriter(std::filesystem::path file);
  EventWriter(const EventWriter&) = delete;
  EventWriter& operator=(const EventWriter&) = delete;
  ~EventWriter();

  void write(const Event& event);
  void flush();

 private:
  bool write_buffer();

  std::filesystem::path file_;
  std::mutex mutex_;
  Bytes buffer_;
};

class EventReader {
 public:
  /// A missing file has no events. Throws FormatError for another kind of file.
  explicit EventReader(const std::filesystem::path& file);

  std::optional<Event> next();
  /// The length of the events read so far.
  [[nodiscard]] std::uintmax_t offset() const { return offset_; }

 private:
  std::ifstream stream_;
  std::string body_;
  std::uintmax_t offset_ = 0;
};

/// Gives each event to the handler that takes its kind, if one does.
template <typename... Handlers>
void read_events(const std::filesystem::path& file, Handlers... handlers) {
  struct Visitor : Handlers... {
    using Handlers::operator()...;
  } visitor{handlers...};
  EventReader reader(file);
  while (auto event = reader.next()) {
    std::visit(
        [&visitor](auto& content) {
          if constexpr (std::is_invocable_v<Visitor&, decltype(content)>) visitor(content);
        },
        *event);
  }
}

}  // namespace kestrel::lab::recording
