// `kestrel tape`: a tape's entries, each once and in order.
#include <fmt/format.h>

#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "kestrel/tape.h"
#include "terminal/forms/json_forms.h"
#include "terminal/runtime/standing.h"
#include "tools/cli/answer_text.h"
#include "tools/cli/subcommand.h"
#include "tools/cli/terminal_flags.h"
#include "tools/cli/watch_output.h"

namespace kestrel::cli {
namespace {

struct FollowTape {
  static constexpr int kLostStatus = 4;

  TerminalFlags terminal_flags;
  TapeRequest request;
  std::vector<std::string> fields;
  double timeout_seconds = 300;
  bool follow = false;
  bool json = false;
  bool csv = false;
  TextRow header;  ///< Of the CSV, once that has been printed.
  /// The silent publishers and the closed markets, as last told.
  std::pair<std::vector<std::string>, std::vector<ClosedMarket>> standing_still;

  void declare(CLI::App& app) {
    app.add_option("tape", request.tape, "Its name, such as tape:KOSPI")->required();
    auto* after =
        app.add_option("--after", request.after, "Go on from this position, or after the entry with this id");
    app.add_option("--last", request.last, "Begin with so many of the newest entries")->excludes(after);
    app.add_option("--fields", fields, "Field names, split by commas. Otherwise all")
        ->delimiter(',')
        ->allow_extra_args(false);
    app.add_flag("--follow,--watch", follow, "Print new entries until Ctrl-C");
    auto* as_json = app.add_flag("--json", json, "Print JSON, one line for each update");
    app.add_flag("--csv", csv, "Print CSV, and the notices on standard error")->excludes(as_json);
    app.add_option("--timeout", timeout_seconds, "Seconds to wait for the next entries, unless it follows")
        ->check(CLI::Range(0.0, 1e7))
        ->capture_default_str();
    terminal_flags.declare(app);
  }

  void notify(const std::string& notice) const {
    if (!csv) return print(notice);
    std::cerr << notice << '\n';
  }

  void show(const TapeUpdate& update) {
    if (json) return print(forms::to_json(update));
    if (!update.answer) {
      std::cerr << describe(update.progress) << '\n';
      return;
    }
    if (update.lost > 0) notify(fmt::format("LOST {} entries, which expired unseen", update.lost));
    if (update.withdrawn > 0)
      notify(fmt::format("WITHDRAWN by a restore: the last {} entries", update.withdrawn));
    const Answer& answer = *update.answer;
    const std::pair now(answer.stamp.silent_publishers, answer.stamp.closed_markets);
    const bool has_news = std::exchange(standing_still, now) != now;
    if (answer.records.empty() || has_news) std::cerr << describe(answer.stamp, false) << '\n';
    const std::string text = csv ? csv_of(answer) : lines_of(answer);
    if (!text.empty()) print(text);
  }

  /// Its columns stay those of its header, though a restore or a rebuild may give the feed other fields.
  std::string csv_of(const Answer& answer) {
    std::string text;
    if (header.empty()) {
      header = forms::header_of(answer);
      header.front() = "id";
      forms::add_row(text, header);
    }
    std::vector<std::size_t> places;
    for (const std::string& name : std::span(header).subspan(1))
      places.push_back(std::ranges::find(answer.fields, name, &FieldInfo::name) - answer.fields.begin());
    for (const Record& record : answer.records) {
      TextRow row = {record.key};
      for (const std::size_t place : places)
        row.push_back(place < record.cells.size() ? to_text(record.cells[place]) : "");
      forms::add_row(text, row);
    }
    return text;
  }

  int run() {
    if (!fields.empty()) request.fields = fields;
    const std::shared_ptr<Terminal> terminal = terminal_flags.open_briefly();
    Tape tape(*terminal, request);
    int status = 0;
    Progress progress;
    std::string position;
    for (Instant heard = os::local_now(); !os::stop_requested();) {
      const std::optional<TapeUpdate> update = tape.next(std::chrono::milliseconds(100));
      const std::optional<Progress> lapse =
          update && update->answer ? runtime::lapse_of(update->answer->stamp) : std::nullopt;
      if (lapse) tape.go_back(position);
      if (update && update->answer && !lapse) {
        show(*update);
        position = update->position;
        progress = {};
        heard = os::local_now();
        if (update->lost + update->withdrawn > 0) status = kLostStatus;
        if (!follow && !update->answer->more) return status;
        continue;
      }
      if (update && std::exchange(progress, lapse.value_or(update->progress)).cause != progress.cause)
        show({progress});
      if (follow || os::local_now() - heard < from_seconds(timeout_seconds)) continue;
      std::cerr << "kestrel: no answer in time. " << describe(progress) << '\n';
      return kNoAnswerStatus;
    }
    if (!follow) throw Cancelled("interrupted");
    return status;
  }
};

const Subcommand<FollowTape> kTape("tape", "Print a tape's entries, such as trades, once and in order");

}  // namespace
}  // namespace kestrel::cli
