#include "terminal/http/routes.h"

#include <fmt/format.h>

#include <map>

#include "terminal/http/http_output.h"
#include "terminal/proposer/proposer.h"

namespace kestrel::http {
namespace {

/// For the answers that clients have yet to take. The one that passes it is still given, however large.
constexpr std::size_t kMostAnswerBytes = std::size_t{256} << 20U;
/// The limit on open calls is bound enough for these.
constexpr std::size_t kSmallAnswerBytes = std::size_t{64} << 10U;

std::size_t memory_bytes(const Answer& answer) {
  std::size_t bytes = 0;
  for (const Record& record : answer.records) {
    bytes += sizeof record + record.key.size() + record.cells.size() * sizeof(Cell);
    for (const Cell& cell : record.cells) {
      if (const auto* text = std::get_if<std::string>(&cell)) bytes += text->size();
      if (const auto* blob = std::get_if<Blob>(&cell)) bytes += blob->size();
    }
  }
  return bytes;
}

std::optional<Reply> page_file(const std::string& path) {
  static const std::map<std::string_view, const char*> kFiles = {
#include "web_files.inc"
  };
  const auto file = kFiles.find(path.size() <= 1 ? "page.html" : path.substr(1));
  if (file == kFiles.end()) return {};
  if (path.ends_with(".css")) return Reply{file->second, 200, "text/css; charset=utf-8"};
  if (path.ends_with(".js")) return Reply{file->second, 200, "text/javascript; charset=utf-8"};
  return Reply{file->second, 200, "text/html; charset=utf-8"};
}

void refuse_pin(const Timing& timing) {
  if (timing.at) throw InputError("a watch follows the newest version, so it takes no at_ns");
}

/// A reply that follows its progress is a stream too.
Reply last_line(Reply live, const Timing& timing, const Terminal& terminal) {
  if (timing.progress) return dated(std::move(live), terminal);
  return live;
}

Wait wait_for(const Timing& timing, Caller& caller) {
  Wait wait(timing.timeout, caller.stop_token());
  if (timing.progress)
    wait.on_progress = [&](const Progress& progress) { caller.send_line(forms::to_json(progress)); };
  return wait;
}

}  // namespace

Reply Routes::handle(HttpRequest request, Caller& caller) {
  refuse_other_feed(request, feed_);
  const std::string path = request.path;
  const bool get = request.method == "GET";
  const bool post = request.method == "POST";
  if (std::optional<Reply> file = page_file(path); get && file) return std::move(*file);
  if (get && path == "/metrics") return {metrics(), 200, kMetricsType};
  if (get && path == "/v1/status") return {forms::to_json(terminal_.status())};
  if (get && path == "/v1/feed") return {forms::to_json(terminal_.feed(Duration{}))};

  const auto slot = take_slot();
  if ((get || post) && path == "/v1/read") return read(read_call(request), caller);
  if ((get || post) && path == "/v1/watch") watch(read_call(request), caller);
  if (post && path == "/v1/value") return value(value_call(std::move(request)), caller);
  if (post && path == "/v1/value/watch") watch_value(value_call(std::move(request)), caller);
  throw HttpRefusal(404, "no such path, or not with this method");
}

std::string Routes::metrics() const { return metrics_text(terminal_.status(), open_calls_); }

std::shared_ptr<void> Routes::take_slot() {
  const std::size_t open = ++open_calls_;
  std::shared_ptr<void> slot(this, [](Routes* routes) { --routes->open_calls_; });
  if (open <= kMaxOpenCalls) return slot;
  throw HttpRefusal(429, fmt::format("{} reads and watches are under way already", kMaxOpenCalls));
}

std::shared_ptr<void> Routes::lease_for(const Answer& answer) {
  const std::size_t bytes = memory_bytes(answer);
  if (bytes <= kSmallAnswerBytes) return nullptr;
  const std::size_t others = answer_bytes_.fetch_add(bytes);
  std::shared_ptr<void> lease(this, [bytes](Routes* routes) { routes->answer_bytes_ -= bytes; });
  if (others < kMostAnswerBytes) return lease;
  throw HttpRefusal(429, "too many large answers are being sent already");
}

Reply Routes::reply_with(const Answer& answer, bool changes_only) {
  Reply reply{.lease = lease_for(answer)};
  reply.body = forms::to_json(answer, changes_only);
  return reply;
}

Reply Routes::read(const ReadCall& call, Caller& caller) {
  if (call.delivery == Delivery::kChanges) throw InputError("only a watch can deliver changes");
  if (call.all) return scan_all(call, caller);
  const Wait wait = wait_for(call.timing, caller);
  return last_line(reply_with(call.timing.at ? terminal_.pin(call.timing.at).read(call.request, wait)
                                             : terminal_.read(call.request, wait)),
                   call.timing, terminal_);
}

Reply Routes::scan_all(const ReadCall& call, Caller& caller) {
  const Wait wait = wait_for(call.timing, caller);
  Scan scan = call.timing.at ? terminal_.pin(call.timing.at).scan_all(call.request)
                             : terminal_.scan_all(call.request);
  for (;;) {
    const Answer piece = scan.next(wait).value();
    // A scan cannot skip ahead or start again, so its reader has as long as its snapshot may last.
    caller.allow_pause(terminal_.status().oldest_allowed);
    Reply reply = dated(reply_with(piece), terminal_);
    if (!piece.more) return reply;
    caller.send_line(std::move(reply.body));
  }
}

void Routes::watch(const ReadCall& call, Caller& caller) {
  if (call.all) throw InputError("only a read can give all of a prefix in pieces");
  refuse_pin(call.timing);
  const Watch watch = terminal_.watch(call.request, call.delivery);
  stream(caller, terminal_, call.timing.interval, [&](const Wait& wait) -> std::optional<Reply> {
    const std::optional<WatchUpdate> update = watch.next(wait);
    if (!update) return {};
    return update->answer ? reply_with(*update->answer, update->changes_only)
                          : Reply{forms::to_json(update->progress)};
  });
}

valuation::Valuer Routes::valuer_for(ValueCall& call, const Caller& caller) {
  if (!call.has_one_layout) {
    std::ranges::move(valuation::layouts_with_shipped({layouts_.of(caller.user()), layouts_.firm}),
                      std::back_inserter(call.file.layouts));
  }
  return {terminal_, std::move(call.file), proposer::propose, std::move(call.options)};
}

Reply Routes::value(ValueCall call, Caller& caller) {
  valuation::Valuer valuer = valuer_for(call, caller);
  const Wait wait = wait_for(call.timing, caller);
  return last_line(
      {forms::to_json(call.code.empty() ? valuer.value(wait)
                                        : valuer.confirm(call.code, layouts_.of(caller.user()), wait))},
      call.timing, terminal_);
}

void Routes::watch_value(ValueCall call, Caller& caller) {
  refuse_pin(call.timing);
  if (!call.code.empty()) throw InputError("a watch confirms nothing. Use /v1/value");
  valuation::Valuer valuer = valuer_for(call, caller);
  std::shared_ptr<const valuation::Portfolio> reviewed;
  stream(caller, terminal_, call.timing.interval, [&](const Wait& wait) -> std::optional<Reply> {
    const std::optional<valuation::ValuationUpdate> update = valuer.next(wait);
    if (!update) return {};
    const auto last = std::exchange(reviewed, update->valuation ? update->valuation->portfolio : nullptr);
    return Reply{update->valuation ? forms::to_json(*update->valuation, reviewed != last)
                                   : forms::to_json(update->progress)};
  });
}

}  // namespace kestrel::http
