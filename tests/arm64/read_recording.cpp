// Plays a recording to a terminal's core, at 5% loss, and prints every record of its last answer.
// Its arguments are the recording, and the time in nanoseconds since 1970 at which that began.
#include <fmt/format.h>

#include <random>

#include "terminal/core/terminal_core.h"
#include "tools/inspect/recording.h"

namespace kestrel {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(50);

void print_answer(const core::CoreAnswer& answer) {
  fmt::print("version {}\n", answer.version);
  for (std::size_t row = 0; row < answer.table.rows(); ++row) {
    fmt::print("{}", answer.table.key(row));
    for (std::size_t column = 0; column < answer.fields.size(); ++column) {
      const Field& field = answer.schema->fields[answer.fields[column]];
      fmt::print("\t{}={}", field.name, format_value(field, core::value_of(answer.table, row, column)));
    }
    fmt::print("\n");
  }
}

int read_recording(const char* file, FeedTime began) {
  inspect::RecordingReader recording(file);
  std::optional<core::TerminalCore> terminal;
  std::minstd_rand losses;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run must lose the same
  Instant first;
  Instant now;
  recording.play([&](ByteView datagram, Instant arrival) {
    if (!terminal) {
      first = now = arrival;
      terminal.emplace(core::CoreSettings{recording.source().feed, recording.source().root_key},
                       core::Remembered(), now, began);
    }
    if (losses() % 20 != 0) terminal->receive(datagram, arrival);
    if (arrival < now + kTick) return;
    terminal->advance(now = arrival);
    if (const auto floor = terminal->to_remember(now, began + (now - first))) terminal->saved(*floor);
  });
  const core::Outcome outcome =
      terminal.value().answer(terminal->open({.prefix = "", .limit = 100'000}), now);
  if (const auto* pending = std::get_if<core::Pending>(&outcome)) throw InputError(pending->reason);
  print_answer(std::get<core::CoreAnswer>(outcome));
  return 0;
}

}  // namespace
}  // namespace kestrel

int main(int count, char** arguments) try {
  if (count != 3) throw kestrel::InputError("give a recording and its time");
  return kestrel::read_recording(arguments[1],
                                 kestrel::FeedTime(kestrel::Duration(std::stoll(arguments[2]))));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
