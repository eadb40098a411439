#include "client/open_read.h"

#include "client/clearance.h"
#include "client/translate.h"

namespace kestrel::client {
namespace {

ReadId open_or_refuse(SharedCore& shared, Query query) {
  try {
    return shared.use([&](TerminalCore& core, Instant) { return core.open(std::move(query)); });
  } catch (const InputError& error) {
    throw Refused(error.what());
  }
}

}  // namespace

OpenRead::OpenRead(Station& station, const Request& request, std::optional<PinId> pin)
    : station_(station), pinned_(pin.has_value()), id_(open_or_refuse(station.core, to_query(request, pin))) {
  // In slices, so that the receiver and other callers get the core in between.
  while (station_.core.use([this](TerminalCore& core, Instant) { return core.prepare(id_); })) continue;
}

OpenRead::~OpenRead() {
  station_.core.use_if_open([this](TerminalCore& core) { core.close(id_); });
}

Answer OpenRead::give(const Wait& wait) const {
  return Waiter(station_.bulletin, wait).until([this] {
    const auto lock = station_.order.lock();
    return try_to_give();
  });
}

Attempt<Answer> OpenRead::try_to_give() const {
  if (!pinned_ && station_.order.reserved_by_another()) return contended();
  Taken taken;
  Outcome outcome = station_.core.use([&](TerminalCore& core, Instant now) {
    taken = Taken(core, now);
    return core.answer(id_, now);
  });
  if (const auto* pending = std::get_if<Pending>(&outcome)) return to_progress(*pending);
  Answer answer = to_answer(std::get<CoreAnswer>(std::move(outcome)));
  if (std::optional<Progress> setback = clear_to_leave(station_, answer.stamp, taken, pinned_))
    return *setback;
  return answer;
}

}  // namespace kestrel::client
