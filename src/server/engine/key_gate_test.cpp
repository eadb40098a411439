#include "server/engine/key_gate.h"

#include <gtest/gtest.h>

#include "server/store/test_support.h"
#include "server/uplink/monitors.h"

namespace kestrel::engine {
namespace {

using namespace std::chrono_literals;

/// A feed of 2 Mbit/s that has just been restored with 20,000 seats, and one monitor that loses nothing.
class RestoredSeats : public testing::Test {
 protected:
  static constexpr wire::KeySeed kRoot{1};
  static constexpr std::uint64_t kRate = 2'000'000;

  RestoredSeats() {
    std::vector<seats::Grant> grants;
    for (seats::Seat seat = 1; seat < 40'000; seat += 2) grants.push_back({seat, ChannelSet::every()});
    seats::SeatChange first{.master = seats::Secret{3}, .encrypts = true, .grants = grants};
    first.key_rate = seats::key_rate_on(kRate);
    state = seats::first_seat_state(first, {});
    transmitter.attach(1, stores);
    transmitter.with_multiplex([&](broadcast::Multiplex& multiplex) { multiplex.follow_seats(state); });
    monitors.follow_seats(state);
  }

  bool is_refused() {
    const std::array heartbeats{peers::Heartbeat{.heard_keys = monitors.heard_keys()}};
    return !gate.judge(state, heartbeats, transmitter).refusal.empty();
  }

  void air_a_moment() {
    constexpr Duration kMoment = 20ms;
    std::vector<Bytes> datagrams;
    transmitter.with_multiplex([&](broadcast::Multiplex& multiplex) {
      multiplex.cipher().add_keys({.lineage = 1}, {kRestChannel, kRate}, now, datagrams);
    });
    for (const Bytes& datagram : datagrams) monitors.receive(datagram, now);
    monitors.advance(now += kMoment);
    state.stranding.value().aired += kMoment;
  }

  Instant now{1h};
  seats::SeatState state;
  store::ChannelStores stores = store_testing::loaded_store(10);
  uplink::Transmitter transmitter{1,
                                  {wire::certify(kRoot, 1, wire::KeySeed{2}, 1)},
                                  [](const std::function<void()>& job) { job(); },
                                  [this] { return now; }};
  settings::ServerConfig config{.feed = 1, .root_key = wire::public_key_of(kRoot)};
  uplink::HighestAir highest{{}, [](peers::AirRank) { return true; }};
  uplink::Monitors monitors{config, highest, {[] {}, [](const wire::Block&) {}}};
  KeyGate gate;
};

TEST_F(RestoredSeats, HoldUpWritesUntilEachHasHadItsTurnAndForUnderTwoMinutes) {
  const Instant limit = now + 2min;
  while (is_refused()) {
    ASSERT_LT(now, limit);
    air_a_moment();
  }
  EXPECT_EQ(monitors.heard_keys().at(state.stranding.value().revision), 1U);
}

}  // namespace
}  // namespace kestrel::engine
