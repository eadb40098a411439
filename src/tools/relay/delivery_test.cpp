// A broadcaster's and a relay's cores, joined by links that misbehave.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "format/wire/packet.h"
#include "server/sequencer/entry.h"
#include "server/uplink/deliveries.h"
#include "server/uplink/owed_air.h"
#include "tools/relay/repeated_air.h"

namespace kestrel::relay {
namespace {

using namespace std::chrono_literals;
using wire::Flow;

constexpr Lineage kLineage = 7;
constexpr Duration kStep = 10ms;
constexpr Duration kCycle = 3s;
/// A report is a seal and two rows.
constexpr std::uint8_t kPartsOfReport = 3;

struct Weather {
  double loss = 0;
  double twice = 0;
  Duration delay{};
  Duration jitter{};
};

struct Way {
  Weather weather;
  std::multimap<Instant, Bytes> on_their_way;

  void send(const Bytes& datagram, Instant now, std::mt19937_64& random) {
    const auto chance = [&] { return static_cast<double>(random() % 1000) / 1000; };
    if (chance() < weather.loss) return;
    for (int copies = chance() < weather.twice ? 2 : 1; copies > 0; --copies)
      on_their_way.emplace(now + weather.delay + from_seconds(chance() * seconds(weather.jitter)), datagram);
  }
  std::optional<Bytes> take(Instant now) {
    if (on_their_way.empty() || on_their_way.begin()->first > now) return std::nullopt;
    return std::move(on_their_way.extract(on_their_way.begin()).mapped());
  }
};

/// A relay, the ways to it and back, and a terminal behind it that loses nothing, mends nothing and waits at
/// any hole. Pages are taken to reach it.
struct Site {
  Way out;
  Way back;
  std::optional<RepeatedAir> relay{1};
  uplink::OwedAir owed;
  std::map<Version, std::set<std::uint8_t>> parts;
  Version read = 0;  ///< It has every report up to this one, or pages have made up for them.
};

/// The monitors hear all that is sent, at once.
class Feed {
 public:
  explicit Feed(std::uint64_t seed) : random_(seed) {
    deliveries_.join({.lineage = kLineage, .is_new = true});
    review();
    take_over();
  }

  void run_for(Duration span) {
    for (const Instant end = now_ + span; now_ < end && !testing::Test::HasFailure(); now_ += kStep) {
      if (++steps_ % 4 == 0) commit();
      broadcast();
      for (Site& site : sites) carry(site);
      review();
      for (const Site& site : sites) ASSERT_LE(delivered(), site.read) << "at step " << steps_;
    }
  }
  /// A successor knows only what had been delivered, and numbers its packets afresh.
  void take_over() {
    ++sender_;
    numbers_.clear();
    for (Site& site : sites) site.owed = {};
    next_ = deliveries_.send_after(0, watermark_.heard) + 1;
  }
  void restart(Site& site) { site.relay.emplace(random_()); }
  void misbehave() {
    const auto among = [&]<typename T>(std::initializer_list<T> all) {
      return all.begin()[random_() % all.size()];
    };
    Site& site = sites[random_() % sites.size()];
    const Weather weather{among({0.0, 0.0, 0.02, 0.2, 0.45, 1.0}), among({0.0, 0.0, 1.0}),
                          among({0ms, 10ms, 300ms}), among({0ms, 0ms, 60ms, 400ms})};
    switch (random_() % 8) {
      case 0:
        return site.relay.reset();
      case 1:
      case 2:
        return restart(site);
      case 3:
        return take_over();
      default:
        (random_() % 2 == 0 ? site.out : site.back).weather = weather;
    }
  }
  void heal() {
    for (Site& site : sites) {
      site.out.weather = site.back.weather = {};
      if (!site.relay) restart(site);
    }
  }

  [[nodiscard]] Version delivered() const { return deliveries_.delivered(kLineage)[0]; }
  [[nodiscard]] Version lag() const { return committed_ - delivered(); }
  [[nodiscard]] bool has_given_up() const { return watermark_.given_up > 0; }

  std::array<Site, 2> sites;
  int replays = 0;
  std::size_t sent_again = 0;

 private:
  void commit() {
    deliveries_.applied(
        {.commit = {.version = ++committed_, .time = FeedTime(kStep * steps_)}, .channels = {{}}});
  }
  void send(Flow flow, Version version = 0, std::uint8_t part = 0) {
    Bytes body;
    Writer(body).fixed(version);
    body.push_back(part);
    const Bytes datagram = wire::write_packet({{flow, sender_, numbers_[flow]++}, body});
    const auto parcel = std::make_shared<uplink::Parcel>(uplink::Parcel{*wire::name_of(datagram), datagram});
    for (Site& site : sites) {
      site.owed.sent(parcel, false, now_);
      site.out.send(datagram, now_, random_);
    }
  }
  void broadcast() {
    if (deliveries_.wanting_replay().has(0)) {
      ++replays;
      next_ = deliveries_.send_after(0, watermark_.heard) + 1;
    }
    for (int reports = 0; reports < 2 && next_ <= committed_; ++reports, ++next_) {
      for (std::uint8_t part = 0; part < kPartsOfReport; ++part)
        send(part == 0 ? Flow::kSeals : Flow::kReportRows, next_, part);
      watermark_.heard = std::max(watermark_.heard, next_);
    }
    send(Flow::kBulk);
    if (const auto lost = deliveries_.beyond_replay(kLineage)) {
      watermark_.merge((*lost)[0]);
      pages_aired_ = now_ + kCycle;
    }
    if (!watermark_.awaits_pages() || now_ < pages_aired_) return;
    watermark_.reaired = watermark_.given_up;
    for (Site& site : sites) site.read = std::max(site.read, watermark_.reaired);
  }
  void carry(Site& site) {
    while (const std::optional<Bytes> datagram = site.out.take(now_)) {
      if (!site.relay) continue;
      site.relay->add(wire::name_of(*datagram).value());
      Reader body(wire::peek_packet(*datagram).value().body);
      const auto version = body.fixed<Version>();
      site.parts[version].insert(body.fixed<std::uint8_t>());
    }
    while (site.parts[site.read + 1].size() == kPartsOfReport) ++site.read;
    if (site.relay && steps_ % 2 == 0) site.back.send(site.relay->write({}, now_), now_, random_);
    while (const std::optional<Bytes> datagram = site.back.take(now_)) {
      const wire::RelayAnswer answer = wire::read_relay_answer(*datagram).value();
      if (site.owed.is_news(answer)) site.owed.answered(answer, now_);
    }
    for (const Bytes& datagram : site.owed.take_due(1000, now_)) {
      ++sent_again;
      site.out.send(datagram, now_, random_);
    }
  }
  void review() {
    deliveries_.heard(kLineage, {watermark_});
    const auto vouch = [&](Lineage, const uplink::HeardVersions& heard) {
      std::vector<uplink::Evidence> all;
      for (const Site& site : sites) all.push_back({{site.owed.vouch(0, heard, now_)}, ChannelSet::every()});
      return all;
    };
    deliveries_.review(vouch, {}, now_);
  }

  std::mt19937_64 random_;
  Instant now_{1h};
  std::int64_t steps_ = 0;
  uplink::Deliveries deliveries_;
  sequencer::DeliveryWatermark watermark_;
  Instant pages_aired_;
  Version committed_ = 0;
  Version next_ = 1;
  std::uint8_t sender_ = 0;
  std::map<Flow, std::uint32_t> numbers_;
};

TEST(TwoRelays, VouchForNothingThatTheirTerminalsLackAndRecoverFromAnyWeather) {
  const char* asked = std::getenv("KESTREL_DELIVERY_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (std::uint64_t seed = 1; seed <= (asked != nullptr ? std::stoull(asked) : 30); ++seed) {
    SCOPED_TRACE(seed);
    Feed feed(seed);
    for (std::uint64_t spell = 0; spell < 16; ++spell) {
      spell % 4 == 3 ? feed.heal() : feed.misbehave();
      feed.run_for(kStep * (std::mt19937_64(seed * 16 + spell)() % 300));
    }
    feed.run_for(9s);
    ASSERT_LE(feed.lag(), 2);
  }
}

TEST(TwoRelays, AreSentNothingTwiceOnSoundLinksHoweverLong) {
  Feed feed(1);
  feed.sites[1].out.weather = feed.sites[1].back.weather = {.twice = 0.3, .delay = 300ms};
  feed.run_for(10s);
  EXPECT_EQ(feed.sent_again, 0);
  EXPECT_EQ(feed.replays, 0);
  EXPECT_LE(feed.lag(), 17);
}

TEST(TwoRelays, NeedNoReplayThroughOrdinaryLossAtADistance) {
  Feed feed(1);
  feed.sites[1].out.weather = feed.sites[1].back.weather = {.loss = 0.05, .delay = 250ms};
  feed.run_for(30s);
  EXPECT_GT(feed.sent_again, 0);
  EXPECT_EQ(feed.replays, 0);
  EXPECT_LE(feed.lag(), 40);
}

TEST(TwoRelays, GetPacketsAgainAfterAFadeAReplayAfterARestartAndPagesAfterALongOutage) {
  for (const Duration outage : {500ms, 3000ms, 8000ms}) {
    Feed feed(1);
    feed.run_for(1s);
    feed.sites[1].relay.reset();
    feed.run_for(outage);
    feed.restart(feed.sites[1]);
    feed.run_for(kCycle + 2s);
    EXPECT_EQ(feed.replays, outage == 3s ? 1 : 0);
    EXPECT_EQ(feed.has_given_up(), outage == 8s);
    EXPECT_LE(feed.lag(), 2);
  }
}

TEST(TwoRelays, VouchForNothingThatRepeatedFadesHaveTaken) {
  for (const Duration apart : {2000ms, 1200ms}) {
    Feed feed(1);
    for (Duration passed{}; passed < 30s; passed += apart) {
      feed.sites[1].out.weather.loss = 1;
      feed.run_for(apart * 2 / 5);
      feed.heal();
      feed.run_for(apart * 3 / 5);
      EXPECT_LE(feed.lag(), 2);
    }
  }
}

TEST(RepeatedAir, NamesTheLatestPacketsThatFitInAnAnswer) {
  RepeatedAir repeated(1);
  Instant now(1h);
  wire::PacketName name = 0;
  for (int answers = 0; answers < 30; ++answers, now += wire::kRelayAnswerInterval) {
    for (int packets = 0; packets < 100; ++packets) repeated.add(name += 2);
    const Bytes datagram = repeated.write({}, now);
    const wire::RelayAnswer answer = wire::read_relay_answer(datagram).value();
    EXPECT_LE(datagram.size(), wire::kMostRelayAnswerBytes);
    EXPECT_TRUE(answer.names(name) && answer.names(name - 198) && !answer.names(name - 1));
  }
  EXPECT_TRUE(wire::read_relay_answer(repeated.write({}, now + 1s)).value().repeated.empty());
}

}  // namespace
}  // namespace kestrel::relay
