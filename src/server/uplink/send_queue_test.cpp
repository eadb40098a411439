#include "server/uplink/send_queue.h"

#include <gtest/gtest.h>

#include <random>

#include "format/wire/last_second.h"
#include "format/wire/packet.h"
#include "server/broadcast/pacer.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

/// A sender that always has more to send, into a shaper that is 2.5% faster than the link.
class ShapedLink {
 public:
  explicit ShapedLink(broadcast::AirSettings settings) : settings_(std::move(settings)), pacer_(settings_) {
    queue_.configure(settings_);
    queue_.lease_until(Instant::max());
  }

  void change_packet_bytes(std::size_t bytes) {
    settings_.max_packet_bytes = bytes;
    pacer_.change(settings_);
    queue_.configure(settings_);
  }

  void poll(Duration ahead) {
    pacer_.left_at(queue_.free_at(now, ahead));
    unused_bytes += pacer_.refill(now);
    for (; pacer_.allows_packet(); pacer_.spend(settings_.max_packet_bytes))
      queue_.add({Bytes(settings_.max_packet_bytes - wire::kIpAndUdpHeaderBytes)}, now);
  }

  /// Sends after being held up for `delay`, and sleeps until the next take.
  void send(Duration delay = {}) {
    const std::vector<Bytes> packets = queue_.take(now);
    now += delay;
    for (const Bytes& packet : packets) carry(static_cast<double>(wire::air_bytes(packet)));
    if (!packets.empty()) queue_.sent(now);
    now = queue_.next_take(now).value_or(now + SendQueue::kTick);
  }

  [[nodiscard]] double share_used() const { return sent_bytes_ / (seconds(now - kStart) * pacer_.rate()); }
  [[nodiscard]] Duration backlog() const { return queue_.free_at(now, {}) - now; }

  static constexpr Instant kStart{1h};
  Instant now = kStart;
  double unused_bytes = 0;
  double deepest_queue_bytes = 0;
  double busiest_second_bits = 0;

 private:
  void carry(double packet_bytes) {
    const double bytes = packet_bytes * (1 + settings_.encapsulation_overhead);
    const double rate = static_cast<double>(settings_.rate_bits_per_second) / 8 * 1.025;
    shaper_free_ = std::max(shaper_free_, now) + from_seconds(bytes / rate);
    deepest_queue_bytes = std::max(deepest_queue_bytes, seconds(shaper_free_ - now) * rate);
    second_.add(now, static_cast<std::size_t>(bytes));
    busiest_second_bits = std::max(busiest_second_bits, 8 * static_cast<double>(second_.bytes(now)));
    sent_bytes_ += packet_bytes;
  }

  broadcast::AirSettings settings_;
  broadcast::Pacer pacer_;
  SendQueue queue_;
  Instant shaper_free_;
  wire::LastSecond second_;
  double sent_bytes_ = 0;
};

TEST(SendQueue, NeverPassesTheRateOrA16KbQueueHoweverItIsHeldUp) {
  for (const broadcast::AirSettings& settings :
       std::initializer_list<broadcast::AirSettings>{{},
                                                     {.max_packet_bytes = 9000},
                                                     {.encapsulation_overhead = 0.1},
                                                     {.rate_bits_per_second = 64'000}}) {
    ShapedLink link(settings);
    std::mt19937 dice(1);  // NOLINT(cert-msc*)
    const auto hold_up = [&] { return dice() % 2000 == 0 ? 1us * static_cast<int>(dice() % 20'000) : 0us; };
    while (link.now < ShapedLink::kStart + 60s) {
      link.poll(1ms + hold_up());
      link.now += hold_up();
      link.send(hold_up());
    }
    EXPECT_LE(link.deepest_queue_bytes, 16'000);
    EXPECT_LE(link.busiest_second_bits, settings.rate_bits_per_second);
    EXPECT_GT(link.share_used(), 0.95);
  }
}

TEST(SendQueue, NeverPassesTheRateWhileTheSizeOfPacketsChanges) {
  constexpr std::uint64_t kRate = 2'000'000;
  ShapedLink link({.rate_bits_per_second = kRate});
  std::mt19937 dice(1);  // NOLINT(cert-msc*)
  while (link.now < ShapedLink::kStart + 10min) {
    if (dice() % 100 == 0) link.now += 1ms * static_cast<int>(dice() % 100);
    link.poll(1ms);
    if (dice() % 200 == 0) link.change_packet_bytes(std::array{576U, 1200U, 1500U, 9000U}.at(dice() % 4));
    link.send();
  }
  EXPECT_LE(link.busiest_second_bits, kRate);
}

TEST(SendQueue, NeverPassesTheRateWhenTheSizeOfPacketsChangesJustAfterABurst) {
  constexpr std::uint64_t kRate = 2'000'000;
  ShapedLink link({.rate_bits_per_second = kRate});
  for (const std::size_t bytes : {9000, 576, 1500, 1200, 9000, 1500, 576, 9000}) {
    link.now += 100ms;  // The last of the former packets leave in a burst.
    link.poll(1ms);
    link.send();
    link.poll(1ms);
    link.change_packet_bytes(bytes);
    for (const Instant end = link.now + 3s; link.now < end; link.send()) link.poll(1ms);
  }
  EXPECT_LE(link.busiest_second_bits, kRate);
}

TEST(SendQueue, LosesNoAirWhileItHasPacketsAhead) {
  ShapedLink link({});
  link.poll(1ms);
  link.unused_bytes = 0;
  while (link.now < ShapedLink::kStart + 10s) {
    link.poll(1ms + 6ms);
    for (const Instant end = link.now + 6ms; link.now < end;) link.send();
    EXPECT_LE(link.backlog(), 1ms);
    for (const Instant end = link.now + 19ms; link.now < end; link.send()) link.poll(1ms);
  }
  EXPECT_GT(link.share_used(), 0.999);
  EXPECT_LT(link.unused_bytes, 1500);
}

Bytes packet_on(wire::Flow flow) { return wire::write_packet({{flow}, Bytes(1400)}); }

TEST(SendQueue, LetsReportsOvertakeAPageButNotForEver) {
  SendQueue queue;
  queue.configure({});
  queue.lease_until(Instant::max());
  Instant now = ShapedLink::kStart;
  queue.start_afresh(now);
  queue.add({packet_on(wire::Flow::kBulk)}, now);
  const auto is_page = std::not_fn(wire::is_report_packet);
  for (bool sent = false; !sent && now < ShapedLink::kStart + 1s; queue.sent(now)) {
    // Reports alone would more than fill the link.
    queue.add({4, packet_on(wire::Flow::kSeals)}, now);
    sent = std::ranges::any_of(queue.take(now += 1ms), is_page);
  }
  EXPECT_GT(now, ShapedLink::kStart + 50ms);
  EXPECT_LT(now, ShapedLink::kStart + kTakeoverTimeout / 2);
}

TEST(SendQueue, OfAStarvedSenderDropsNoPageThatTheCycleHasCounted) {
  SendQueue queue;
  queue.configure({});
  queue.lease_until(Instant::max());
  queue.start_afresh(ShapedLink::kStart);
  queue.add({packet_on(wire::Flow::kBulk), packet_on(wire::Flow::kSeals)}, ShapedLink::kStart);
  EXPECT_EQ(queue.take(ShapedLink::kStart + 2 * kTakeoverTimeout),
            std::vector<Bytes>{packet_on(wire::Flow::kBulk)});
  EXPECT_TRUE(queue.take_news_of_drop()) << "no destination may vouch for that seal";
  EXPECT_FALSE(queue.take_news_of_drop());
}

TEST(SendQueue, LeavesUnusedNoMoreThanOneBurstASecondAndAThousandth) {
  ShapedLink link({});
  for (; link.now < ShapedLink::kStart + 3s; link.send()) link.poll(1ms);
  const auto rate = static_cast<double>(broadcast::AirSettings().rate_bits_per_second);
  EXPECT_GT(link.busiest_second_bits, 0.999 * rate - 8 * 16'000);
}

TEST(SendQueue, TellsThePacerOfAirThatALateSenderLost) {
  ShapedLink link({});
  link.poll(1ms);
  link.send();
  link.unused_bytes = 0;
  link.now += 10ms;
  link.poll(1ms);
  EXPECT_NEAR(link.unused_bytes, 40'000, 3000);
}

}  // namespace
}  // namespace kestrel::uplink
