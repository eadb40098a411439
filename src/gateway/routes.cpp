#include "gateway/routes.h"

#include <fmt/format.h>

#include "gateway/http_output.h"

namespace kestrel::gateway {
namespace {

using httplib::Params;
using httplib::Response;

constexpr const char* kPage =
#include "page.html.inc"
    ;
constexpr const char* kStyle =
#include "page.css.inc"
    ;
constexpr const char* kScript =
#include "page.js.inc"
    ;

void serve_file(httplib::Server& server, const std::string& path, const char* text, const char* type) {
  server.Get(path,
             [text, type](const httplib::Request&, Response& response) { response.set_content(text, type); });
}

void refuse_pin(const Timing& timing) {
  if (timing.at) throw InputError("a watch follows the newest version, so it takes no at_ns");
}

}  // namespace

Routes::Routes(httplib::Server& server, Terminal& terminal, std::stop_token stop)
    : terminal_(terminal), stop_(std::move(stop)) {
  serve_file(server, "/", kPage, "text/html; charset=utf-8");
  serve_file(server, "/page.css", kStyle, "text/css; charset=utf-8");
  serve_file(server, "/page.js", kScript, "text/javascript; charset=utf-8");
  server.Get("/metrics", [this](const httplib::Request&, Response& response) {
    response.set_content(metrics_text(terminal_.status(), open_calls_), "text/plain; version=0.0.4");
  });
  server.Get("/v1/status", [this](const httplib::Request&, Response& response) {
    reply(response, 200, to_json(terminal_.status()));
  });
  server.Get("/v1/feed", [this](const httplib::Request&, Response& response) {
    reply(response, 200, to_json(terminal_.feed(Duration{})));
  });
  server.Get("/v1/read", [this](const httplib::Request& request, Response& response) {
    if (const Slot slot = take_slot(response)) read(read_call_from_query(request.params), response);
  });
  server.Get("/v1/watch", [this](const httplib::Request& request, Response& response) {
    if (const Slot slot = take_slot(response)) watch(read_call_from_query(request.params), response, slot);
  });
  post(server, "/v1/read", [this](Body body, const Params& query, Response& response, const Slot&) {
    read(read_call_from_json(body[""], query), response);
  });
  post(server, "/v1/watch", [this](Body body, const Params& query, Response& response, const Slot& slot) {
    watch(read_call_from_json(body[""], query), response, slot);
  });
  post(server, "/v1/value", [this](Body body, const Params& query, Response& response, const Slot&) {
    value(value_call(std::move(body), query), response);
  });
  post(server, "/v1/value/watch",
       [this](Body body, const Params& query, Response& response, const Slot& slot) {
         watch_value(value_call(std::move(body), query), response, slot);
       });
}

void Routes::post(httplib::Server& server, const std::string& path, Action action) {
  server.Post(path, [this, action = std::move(action)](const httplib::Request& request, Response& response,
                                                       const httplib::ContentReader& reader) {
    Body body = read_body(request, reader);
    if (const Slot slot = take_slot(response)) action(std::move(body), request.params, response, slot);
  });
}

Routes::Slot Routes::take_slot(Response& response) {
  const std::size_t open = ++open_calls_;
  Slot slot(this, [](Routes* routes) { --routes->open_calls_; });
  if (open <= kMaxOpenCalls) return slot;
  reply(response, 429,
        failure_json("refused", fmt::format("{} reads and watches are under way already", kMaxOpenCalls)));
  return nullptr;
}

void Routes::read(const ReadCall& call, Response& response) {
  const Wait wait(call.timing.timeout, stop_);
  const Answer answer = call.timing.at ? terminal_.pin(call.timing.at).read(call.request, wait)
                                       : terminal_.read(call.request, wait);
  reply(response, 200, to_json(answer));
}

void Routes::watch(const ReadCall& call, Response& response, const Slot& slot) {
  refuse_pin(call.timing);
  const auto next = [slot,
                     watch = terminal_.watch(call.request)](const Wait& wait) -> std::optional<std::string> {
    const std::optional<WatchUpdate> update = watch.next(wait);
    if (!update) return {};
    return update->answer ? to_json(*update->answer) : to_json(update->progress);
  };
  stream(response, next, call.timing.interval, stop_);
}

void Routes::value(ValueCall call, Response& response) {
  Valuer valuer(terminal_, std::move(call.portfolio), std::move(call.options));
  reply(response, 200, to_json(valuer.value(Wait(call.timing.timeout, stop_)), valuer.portfolio()));
}

void Routes::watch_value(ValueCall call, Response& response, const Slot& slot) {
  refuse_pin(call.timing);
  const auto valuer = std::make_shared<Valuer>(terminal_, std::move(call.portfolio), std::move(call.options));
  const auto next = [slot, valuer](const Wait& wait) -> std::optional<std::string> {
    const std::optional<ValuationUpdate> update = valuer->next(wait);
    if (!update) return {};
    return update->valuation ? to_json(*update->valuation, valuer->portfolio()) : to_json(update->progress);
  };
  stream(response, next, call.timing.interval, stop_);
}

}  // namespace kestrel::gateway
