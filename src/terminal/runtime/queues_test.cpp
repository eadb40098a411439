#include <gmock/gmock.h>

#include "terminal/runtime/notifier.h"
#include "terminal/runtime/packet_queue.h"

namespace kestrel::runtime {
namespace {

TEST(PacketQueue, MergesLinesByArrival) {
  PacketQueue queue;
  for (const auto& [text, time] : {std::pair{"a1", 1}, {"a4", 4}, {"b2", 2}, {"b4", 4}})
    queue.push({as_bytes(text), BootTime(Duration(time)), static_cast<std::uint8_t>(*text - 'a')});
  std::string order;
  queue.empty_into([&](ByteView bytes, Instant) { order += as_text(bytes); });
  EXPECT_EQ(order, "a1b2a4b4");
}

TEST(PacketQueue, CountsWhatItHasNoRoomFor) {
  PacketQueue queue;
  const Bytes packet(PacketQueue::kMaxBytes / 3);
  for (int count = 0; count < 5; ++count) queue.push({packet});
  int kept = 0;
  queue.empty_into([&](ByteView, Instant) { ++kept; });
  EXPECT_EQ(kept, 2);
  EXPECT_EQ(queue.overflows(), 3);
  queue.push({packet}, packet.size() / 2);
  EXPECT_EQ(queue.overflows(), 4);
}

TEST(PacketQueue, IsBypassedOnlyWhileItIsEmptyAndThereIsOneLine) {
  PacketQueue queue;
  const Bytes packet(100);
  EXPECT_TRUE(queue.may_be_bypassed_by({packet}));
  EXPECT_FALSE(queue.may_be_bypassed_by({packet, {}, 1}));
  queue.push({packet});
  EXPECT_FALSE(queue.may_be_bypassed_by({packet}));
  queue.push({packet, {}, 1});
  queue.empty_into([](ByteView, Instant) {});
  EXPECT_FALSE(queue.may_be_bypassed_by({packet}));
}

TEST(Notifier, TellsAListenerThatFellBehind) {
  Notifier notifier;
  for (std::uint64_t version = 0; version < Notifier::kEventsKept + 5; ++version)
    notifier.post(std::vector<TerminalEvent>{{.version = version}});
  std::uint64_t next = 0;
  const std::vector<TerminalEvent> events = notifier.events_from(next);
  ASSERT_EQ(events.size(), Notifier::kEventsKept + 1);
  EXPECT_EQ(events[0].kind, TerminalEvent::Kind::kEventsLost);
  EXPECT_EQ(events[1].version, 5);
  EXPECT_THAT(notifier.events_from(next), testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::runtime
