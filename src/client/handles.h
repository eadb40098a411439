// What stands behind the handles that a terminal gives out.
#pragma once

#include "client/open_read.h"

namespace kestrel {

struct Watch::Inner {
  Inner(std::shared_ptr<client::Station> shared, const Request& request, Delivery wanted)
      : station(std::move(shared)), read(*station, request), delivery(wanted) {}

  std::shared_ptr<client::Station> station;
  client::OpenRead read;
  Delivery delivery;
  // What next() last delivered. The order's lock guards them.
  std::optional<Progress> told;
  client::Position told_position;
  std::optional<Answer> told_answer;  ///< Whole. Kept only to deliver changes, and only while live.
};

struct Snapshot::Inner {
  Inner(std::shared_ptr<client::Station> shared, std::optional<Timestamp> time);
  Inner(const Inner&) = delete;
  Inner& operator=(const Inner&) = delete;
  ~Inner();

  std::shared_ptr<client::Station> station;
  PinId pin;
};

struct EventStream::Inner {
  std::shared_ptr<client::Station> station;
  std::uint64_t next_event = 0;
};

}  // namespace kestrel
