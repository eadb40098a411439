// The gateway's paths, and what each does.
#pragma once

#include <atomic>

#include "terminal/http/caller_layouts.h"
#include "terminal/http/http_input.h"

namespace kestrel::http {

class Routes {
 public:
  /// The terminal outlives it.
  Routes(Terminal& terminal, FeedId feed, LayoutFolders layouts = {})
      : terminal_(terminal), feed_(feed), layouts_(std::move(layouts)) {}

  /// May be called from many threads.
  Reply handle(HttpRequest request, Caller& caller);
  /// In Prometheus's text format. It holds no record.
  [[nodiscard]] std::string metrics() const;

 private:
  /// Counts as an open call while it lives. Throws HttpRefusal if too many are open.
  std::shared_ptr<void> take_slot();
  /// Counts an answer's memory while it lives. Throws HttpRefusal if large answers take too much already.
  std::shared_ptr<void> lease_for(const Answer& answer);
  /// The answer counts until the reply has been sent.
  Reply reply_with(const Answer& answer, bool changes_only = false);

  Reply read(const ReadCall& call, Caller& caller);
  Reply scan_all(const ReadCall& call, Caller& caller);
  [[noreturn]] void watch(const ReadCall& call, Caller& caller);
  valuation::Valuer valuer_for(ValueCall& call, const Caller& caller);
  Reply value(ValueCall call, Caller& caller);
  [[noreturn]] void watch_value(ValueCall call, Caller& caller);

  Terminal& terminal_;
  FeedId feed_;
  LayoutFolders layouts_;
  std::atomic<std::size_t> open_calls_ = 0;
  std::atomic<std::size_t> answer_bytes_ = 0;
};

}  // namespace kestrel::http
