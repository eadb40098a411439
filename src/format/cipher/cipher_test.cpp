#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "format/cipher/keyring.h"

namespace kestrel::cipher {
namespace {

constexpr Secret kMaster{7};

TEST(SeatTree, ACoverGivesEverySeatOneKeyButThoseLeftOut) {
  std::mt19937 random(1);  // NOLINT(cert-*): tests must repeat
  for (const Seat range : {4U, 64U, 5000U, kLastSeat}) {
    std::set<Seat> out{0};
    for (int draw = 0; draw < 12; ++draw) out.insert(random() % range);
    std::vector<Subtree> leaves(out.size());
    std::ranges::transform(out, leaves.begin(), [](Seat seat) { return Subtree{seat}; });
    const std::vector<Difference> cover = cover_without(leaves);
    EXPECT_LT(cover.size(), 2 * out.size());
    std::set<Seat> tried{kLastSeat};
    for (const Seat seat : out)
      tried.insert({seat, seat ^ 1U, seat ^ 2U, static_cast<Seat>(random() % range)});
    for (const Seat seat : tried) {
      const SeatKeys keys(kMaster, seat);
      std::size_t opened = 0;
      for (const Difference& part : cover) {
        const std::optional<Secret> key = keys.key_of(part);
        opened += key ? 1 : 0;
        EXPECT_TRUE(!key || key == key_of(kMaster, part));
      }
      EXPECT_EQ(opened, out.contains(seat) ? 0U : 1U) << seat;
    }
  }
}

class Packets : public testing::Test {
 protected:
  static Bytes plain(std::uint8_t last_byte) {
    Bytes body(200);
    body.back() = last_byte;
    return wire::write_packet({{wire::Flow::kReportRows, 3, 9}, body, 1});
  }
  Bytes enciphered(std::uint8_t last_byte) {
    Bytes datagram = plain(last_byte);
    cipher_.encipher(datagram, 5, Secret{9});
    return datagram;
  }

  PacketCipher cipher_{std::array{ChannelKey{5, 1, Secret{1}}}};
};

TEST_F(Packets, ComeBackWholeAndKeepTheirWayWithoutTheKey) {
  const Bytes datagram = enciphered(1);
  EXPECT_TRUE(std::ranges::equal(cipher_.decipher(datagram).value(), plain(1)));
  EXPECT_FALSE(
      PacketCipher(std::array{ChannelKey{5, 0, Secret{1}}, ChannelKey{6, 1, Secret{1}}}).decipher(datagram));
  EXPECT_TRUE(std::holds_alternative<wire::AirPacket>(wire::read_packet(datagram)));
  EXPECT_TRUE(wire::is_for_second_port(datagram));
}

TEST_F(Packets, WithOneHeaderAndOtherBytesShareNoKeystream) {
  const Bytes one = enciphered(1);
  const Bytes other = enciphered(2);
  EXPECT_FALSE(std::ranges::equal(ByteView(one).subspan(wire::kPacketHeaderBytes, 16),
                                  ByteView(other).subspan(wire::kPacketHeaderBytes, 16)));
}

TEST_F(Packets, ThatAreDamagedStayDamaged) {
  Bytes datagram = enciphered(1);
  datagram[50] ^= 1U;
  EXPECT_EQ(std::get<wire::PacketFault>(wire::read_packet(cipher_.decipher(datagram).value())),
            wire::PacketFault::kDamaged);
}

TEST(KeyFrames, NeverUseAKeystreamTwice) {
  KeyFrame frame{.wraps = {{.count = 2}, {.count = 2}}};
  std::set<Secret> streams;
  for (std::size_t wrap = 0; wrap < 2; ++wrap) {
    frame.apply(kMaster, wrap);
    streams.insert(frame.wraps[wrap].secrets.begin(), frame.wraps[wrap].secrets.end());
  }
  EXPECT_EQ(streams.size(), 4U);
}

TEST(SeatFile, IsRefusedIfItIsDamagedOrCutShort) {
  Bytes seat = write_seat({kMaster, 17}, {});
  EXPECT_EQ(Keyring(1, {}, seat).seat(), 17U);
  EXPECT_THROW(Keyring(1, {}, ByteView(seat).first(9)), InputError);
  seat[100] ^= 1U;
  EXPECT_THROW(Keyring(1, {}, seat), InputError);
}

}  // namespace
}  // namespace kestrel::cipher
