#include <gtest/gtest.h>

#include "base/record/keys_channel.h"
#include "server/seats/air_cipher.h"
#include "server/uplink/monitors.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

class EncryptedAir : public testing::Test {
 protected:
  static constexpr wire::KeySeed kRoot{1};

  EncryptedAir() {
    std::vector<seats::Grant> grants;
    for (seats::Seat seat = 1; seat < 8000; seat += 2) grants.push_back({seat, ChannelSet::every()});
    state = seats::first_seat_state({.master = seats::Secret{3}, .encrypts = true, .grants = grants}, {});
    sender.follow(state);
  }

  /// Channel 0 is on air, and so are the seals of those carriers.
  void air_for(Duration span, const std::vector<std::uint8_t>& carriers) {
    for (const Instant end = now + span; now < end; monitors.advance(now += 20ms)) {
      std::vector<Bytes> datagrams{wire::write_packet({{}, Bytes(20), kRestChannel})};
      sender.encipher(datagrams);
      for (const std::uint8_t carrier : carriers)
        sender.add_keys({.lineage = 9}, {carrier, 40'000'000}, now, datagrams);
      for (const Bytes& datagram : datagrams) monitors.receive(datagram, now);
    }
  }

  Instant now{1h};
  settings::ServerConfig config{.feed = 1, .root_key = wire::public_key_of(kRoot)};
  seats::SeatState state;
  seats::AirCipher sender{1, wire::certify(kRoot, 1, wire::KeySeed{2}, 1), 1500};
  HighestAir highest{{}, [](peers::AirRank) { return true; }};
  Monitors monitors{config, highest, {[] {}, [](const wire::Block&) {}}};
};

TEST_F(EncryptedAir, KeepsAStartingServerListeningUntilASealSaysWhoseItIs) {
  air_for(60s, {});
  EXPECT_FALSE(monitors.view().has_listened);
  air_for(20ms, {kKeysChannel});
  EXPECT_TRUE(monitors.view().has_listened);
  EXPECT_EQ(highest.get().lineage, 9U);
}

TEST_F(EncryptedAir, DoesNotCountOnceItsSealsHaveStopped) {
  monitors.follow_seats(state);
  air_for(20s, {kKeysChannel});
  EXPECT_FALSE(monitors.lacks_seals(now));
  air_for(20s, {1});
  EXPECT_TRUE(monitors.lacks_seals(now));
  air_for(20ms, {kKeysChannel});
  EXPECT_FALSE(monitors.lacks_seals(now));
}

TEST_F(EncryptedAir, NorDoesClearAirWhoseFirstKeyIsComingWithoutThem) {
  state = seats::first_seat_state({.master = seats::Secret{3}}, {});
  state.apply({.version = 1}, seats::encode_seat_change({.number = 2, .encrypts = true}), 0);
  sender.follow(state);
  monitors.follow_seats(state);
  air_for(seats::kKeyNotice - 4s, {1});
  EXPECT_TRUE(monitors.lacks_seals(now));
}

TEST_F(EncryptedAir, HasBroughtAKeyOnlyOnceEveryCarrierHas) {
  state.apply({.version = 1}, seats::encode_seat_change({.number = 2, .grants = {{3}}}), 0);
  sender.follow(state);
  monitors.follow_seats(state);
  const cipher::Name key = state.coming.at(0).key.name();
  air_for(20ms, {1, kKeysChannel});
  air_for(5s, {1});
  EXPECT_EQ(monitors.heard_keys().at(key), 0U);
  air_for(5s, {kKeysChannel});
  EXPECT_EQ(monitors.heard_keys().at(key), sender.plan().wraps_of(key));
}

TEST_F(EncryptedAir, HasReachedEverySeatAfterAboutTheTimeThatARestoreForetells) {
  monitors.follow_seats(state);
  const Duration wait = sender.plan().turn_of_all_seats();
  air_for(wait / 3, {kRestChannel});
  EXPECT_EQ(monitors.heard_keys().at(state.stranding.value().revision), 0U);
  air_for(2 * wait / 3, {kRestChannel});
  EXPECT_EQ(monitors.heard_keys().at(state.stranding.value().revision), 1U);
}

}  // namespace
}  // namespace kestrel::uplink
