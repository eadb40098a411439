#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

Schema in_one_group(Schema schema) {
  for (; schema.groups.size() > kFirstGroup + 1; schema.groups.pop_back())
    std::ranges::copy(schema.groups.back(), back_inserter(schema.groups[kFirstGroup]));
  std::ranges::sort(schema.groups[kFirstGroup]);
  return schema;
}

}  // namespace

Story::Story(bool one_group)
    : traffic({3, 0}, kRecords),
      exchange({3, 1}, {.rate_bits_per_second = 400'000, .terminal_cache_bytes = kCacheBytes},
               one_group ? in_one_group(traffic.first_schema()) : traffic.first_schema(),
               traffic.first_rows(),
               [this](const Chronicle& chronicle) {
                 Batch batch = std::exchange(next_batch, {});
                 traffic.add_updates(chronicle, updates_per_version, batch);
                 return batch;
               }),
      desk({3, 2}, exchange.truth(), desk_settings(kCacheBytes, {}), {}, {}) {
  for (std::size_t number = 0; number < 2 * kRecords; number += 12) query.keys.push_back(traffic.key(number));
  reopen();
}

std::size_t Story::run(Duration length) {
  std::size_t answers = 0;
  for (const Time end = now + length; now < end;) {
    step();
    if (!paused && std::holds_alternative<core::CoreAnswer>(outcome)) ++answers;
  }
  return answers;
}

core::CoreAnswer Story::await_answer(Duration patience) {
  for (const Time end = now + patience; run(kStep) == 0;) {
    require(now < end, "no answer after {} s: {}", seconds(patience),
            std::get<core::Pending>(outcome).reason);
  }
  return std::get<core::CoreAnswer>(outcome);
}

void Story::step() {
  now += kStep;
  for (Bytes& datagram : exchange.step(now)) {
    carry(datagram);
    aired.emplace_back(now, std::move(datagram));
  }
  if (paused) return;
  while (!in_flight.empty() && in_flight.begin()->first <= now) {
    const auto arrived = in_flight.extract(in_flight.begin());
    desk.receive(arrived.mapped(), arrived.key());
  }
  desk.advance(now);
  outcome = desk.ask(read, now);
}

void Story::carry(const Bytes& datagram) {
  taken_apart_ = taken_apart_ || fate;
  tap_.hear(datagram, now, [this](const wire::Block& block) {
    if (taken_apart_ && !deaf) carry_frames(block);
  });
  if (deaf) return;
  const wire::Traffic kind = wire::traffic_of(datagram);
  if (without_repair && kind == wire::Traffic::kRepair) return;
  if (!taken_apart_ || kind == wire::Traffic::kRepair) in_flight.emplace(now, datagram);
}

void Story::carry_frames(const wire::Block& block) {
  for (Reader payload(block.payload); !payload.done();) {
    auto frame = wire::read_frame(payload);
    const auto delay = frame && fate ? fate(*frame) : 0s;
    if (!frame || !delay) continue;
    if (alter) alter(*frame);
    Bytes alone;
    wire::write_frame(alone, *frame);
    for (Bytes& packet : encoder_.write(block.label, alone))
      in_flight.emplace(now + *delay, std::move(packet));
  }
}

}  // namespace kestrel::lab::simulate
