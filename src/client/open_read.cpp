#include "client/open_read.h"

#include <algorithm>
#include <deque>

#include "client/translate.h"

namespace kestrel::client {
namespace {

constexpr std::size_t kSliceKeys = 1000;
/// A read that leaves each record less than this may well be refused, which should happen at once.
constexpr std::size_t kAmpleBytesPerRecord = 500;

ReadId open_or_refuse(SharedCore& shared, Query query) {
  try {
    return shared.use([&](TerminalCore& core, Instant) { return core.open(std::move(query)); });
  } catch (const InputError& error) {
    throw Refused(error.what());
  }
}

/// Opening a read decodes its records with the core locked. This does that work for a large one in slices, so
/// that the receiver and other callers get their turns. The records stay in hand while the slices live.
std::deque<OpenRead> open_in_slices(Station& station, const Request& request) {
  std::deque<OpenRead> slices;
  const std::size_t count = request.keys.size();
  if (count <= kSliceKeys || count > station.cache_bytes / kAmpleBytesPerRecord) return slices;
  std::vector<std::string_view> keys(request.keys.begin(), request.keys.end());
  std::ranges::sort(keys);  // Neighbours share pages.
  for (std::size_t first = 0; first < count; first += kSliceKeys) {
    const auto slice = std::span(keys).subspan(first, std::min(kSliceKeys, count - first));
    slices.emplace_back(station, Request{{slice.begin(), slice.end()}, request.fields});
  }
  return slices;
}

}  // namespace

OpenRead::OpenRead(Station& station, const Request& request, std::optional<PinId> pin)
    : station_(station), pinned_(pin.has_value()) {
  const std::deque<OpenRead> slices = open_in_slices(station, request);
  id_ = open_or_refuse(station.core, to_query(request, pin));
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
  Outcome outcome =
      station_.core.use([this](TerminalCore& core, Instant now) { return core.answer(id_, now); });
  if (const auto* pending = std::get_if<Pending>(&outcome)) return to_progress(*pending);
  Answer answer = to_answer(std::get<CoreAnswer>(std::move(outcome)));
  if (pinned_) {
    answer.stamp.given = BootClock::now();
  } else if (!station_.order.give(answer.stamp)) {
    return contended();
  }
  return answer;
}

}  // namespace kestrel::client
