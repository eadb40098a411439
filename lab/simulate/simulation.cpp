#include "lab/simulate/simulation.h"

#include "lab/simulate/server_faults.h"
#include "lab/simulate/site.h"

namespace kestrel::lab::simulate {
namespace {

enum class Market : std::uint8_t {
  kUsual,
  kBulky,  ///< A few long records, which every update rewrites.
  kVast,   ///< Hundreds of pages, so that filters of ids are inexact, and series of keys that come and go.
};

Market draw_market(Dice dice) {
  if (dice.chance(0.1)) return Market::kBulky;
  return dice.chance(0.04) ? Market::kVast : Market::kUsual;
}

std::size_t draw_records(Dice& dice, Market market) {
  if (market == Market::kBulky) return dice.count(500, 1000);
  if (market == Market::kVast) return dice.count(60'000, 120'000);
  return dice.chance(0.05) ? dice.below(3) : dice.count(30, 12'000);
}

/// The link is sized to the data, so that a cycle takes from a few seconds to about a minute.
broadcast::AirSettings draw_air(Dice& dice, const Traffic& traffic, std::size_t records, Market market) {
  const std::size_t data_bytes = records * traffic.record_bytes();
  const double cycle_seconds = dice.spread(4, 15);
  broadcast::AirSettings air{
      .rate_bits_per_second = static_cast<std::uint64_t>(
          std::max(dice.spread(4e5, 2e6), static_cast<double>(data_bytes) * 8 / cycle_seconds)),
      .max_packet_bytes = dice.pick<std::size_t>({576, 1200, 1500, 1500, 1500, 9000}),
      .terminal_cache_bytes = dice.chance(0.3) ? kAmpleCacheBytes : dice.count(150'000, 2'000'000),
      .history_share = dice.pick({0.05, 0.05, 0.15}),
      .repair_window = dice.pick<Duration>({17s, 17s, 3s, 40s}),
      .repair_share = dice.pick({0.15, 0.15, 0.03}),
      .other_repair_speed = dice.pick({1.8, 1.8, 0.5}),
      .hot_records = dice.pick<std::size_t>({0, 20, 300, 10'000})};
  // Far more than fits, so that records air as rows.
  if (market == Market::kBulky) air.terminal_cache_bytes = records * 300;
  if (market == Market::kVast) air.terminal_cache_bytes *= 4;
  if (air.max_packet_bytes == 9000) air.rate_bits_per_second += 2'000'000;
  for (std::size_t left = dice.below(200); left > 0; --left)
    air.popular_keys.push_back(traffic.key(traffic.any_number(dice)));
  return air;
}

/// Half of the feeds have declared what a new one does.
broadcast::AirSettings with_bursts(Dice dice, broadcast::AirSettings air) {
  if (dice.chance(0.5)) air.design_burst = broadcast::kUsualBurst;
  return air;
}

ClusterSettings draw_cluster(Dice dice) {
  const bool distant = dice.chance(0.25);
  return {.servers = dice.pick<std::size_t>({3, 3, 3, 3, 5}),
          .checkpoint_interval = dice.pick<Duration>({3s, 12s, 12s}),
          .monitor_delay = distant ? 270ms : 0ms,
          .monitor_loss = distant ? 0.01 : 0,
          .overlap = dice.chance(0.25) ? engine::Overlap::kAlways : engine::Overlap::kNever};
}

class Run {
 public:
  Run(std::uint64_t seed, bool trace, RunResult& result)
      : result_(result),
        trace_(trace),
        dice_(seed, 0),
        market_(draw_market(Dice(seed, 1))),
        masked_(market_ != Market::kBulky && Dice(seed, 48).chance(0.2)),
        records_(draw_records(dice_, market_)),
        traffic_(dice_.fork(), records_, market_ == Market::kBulky, masked_),
        channels_(Dice(seed, 2), traffic_),
        air_(channels_.widened(with_bursts(Dice(seed, 75), draw_air(dice_, traffic_, records_, market_)))),
        updates_per_version_(dice_.count(2, 120)),
        run_chance_(dice_.maybe(0.002, 0.05)),
        series_chance_(market_ == Market::kVast ? dice_.spread(0.1, 0.8) : 0),
        between_faults_(dice_.span(2s, 100s)),
        between_hostile_batches_(dice_.pick<Duration>({10s, 40s, 1000h, 1000h})),
        cluster_(draw_cluster(dice_.fork())),
        connections_(cluster_.servers + dice_.below(3)),
        exchange_(
            dice_.fork(), air_, channels_.first_schema(), traffic_.first_rows(),
            [this](const Chronicle& chronicle) { return publish(chronicle); }, cluster_, connections_),
        faults_(dice_.fork(), exchange_, std::bind_front(&Run::tell, this)) {
    exchange_.cluster().on_warning = [this](std::size_t server, const std::string& warning) {
      tell("", fmt::format("{}: {}", server_name(server), warning));
    };
    tell("", fmt::format("{} servers, with monitors {:.2f} s away", cluster_.servers,
                         seconds(cluster_.monitor_delay)));
    // The second terminal's cache may not be what the schedule counts on.
    for (const std::size_t cache :
         {air_.terminal_cache_bytes, dice_.count(100'000, 5'000'000) + channels_.further_cache_bytes()}) {
      const Dish dish = channels_.draw_dish();
      sites_.push_back(std::make_unique<Site>(dice_.fork(), Dice(seed, 49 + sites_.size()),
                                              masked_ && (seed + sites_.size()) % 2 == 0, exchange_.truth(),
                                              traffic_, cache, dish, result_.tally));
      tell("", fmt::format("a terminal with a cache of {} bytes, {}", cache, dish.describe()));
    }
    add_searcher(Dice(seed, 89));
    tell("",
         fmt::format("{} records of {} bytes, {} groups, {} bit/s, packets of {}, up to {} updates a version",
                     records_, traffic_.record_bytes(), traffic_.first_schema().groups.size(),
                     air_.rate_bits_per_second, air_.max_packet_bytes, updates_per_version_));
  }

  void play() {
    for (const Time end = dice_.span(25s, 70s); now_ < end;) stir(step());
    if (dice_.chance(0.02)) faults_.start_long_storm(now_);
    while (now_ < faults_.over_at()) step();
    // Terminals start no new mishap meanwhile, since P3 and P4 do not cover fast clocks with a late link.
    if (dice_.chance(0.04)) faults_.start_fast_clocks(now_);
    while (now_ < faults_.over_at()) step();
    tell("", "healing");
    exchange_.cluster().heal();
    exchange_.publishing().insist();
    for (auto& site : sites_) site->heal(air_.design_loss, now_);
    if (searcher_) searcher_->heal(air_.design_loss, now_);
    demand_acknowledgements();
    demand_answers();
    exchange_.check_stores();
    acting_ = "looking back";
    for (const auto& site : sites_)
      exchange_.cycles().check_ages(site->auditor().answer_times(), exchange_.truth());
    exchange_.cycles().check_announcements();
    for (const auto& [name, count] : exchange_.publishing().tally()) result_.tally[name] += count;
    for (auto& site : sites_) site->finish(now_);
    if (searcher_) demand_searches();
    result_.tally["models retrained"] += exchange_.tap().retrainings();
    result_.tally["rows of large reports"] += exchange_.tap().report_rows();
    if (exchange_.tap().heard_row_disk()) ++result_.tally["runs in which a group airs as rows"];
    if (exchange_.chronicle().schema().channels.count() > 1) ++result_.tally["runs with several channels"];
    if (market_ == Market::kVast) ++result_.tally["runs on a vast market"];
    result_.tally["takeovers"] += exchange_.takeovers() - 1;
    result_.tally["simulated seconds"] += static_cast<std::uint64_t>(seconds(now_));
  }

  [[nodiscard]] std::string whereabouts() const {
    return fmt::format("at {:.3f} s, {}", seconds(now_), acting_);
  }

 private:
  /// One run in four has a third terminal, which only searches. It has no part in the others' story.
  void add_searcher(Dice dice) {
    if (dice.chance(0.75)) return;
    const std::size_t cache = dice.pick({kAmpleCacheBytes, air_.terminal_cache_bytes});
    const Dish dish = ChannelPlan(channels_).draw_dish();
    const Dice flow_dice = dice.fork();
    searcher_.emplace(dice.fork(), flow_dice, false, exchange_.truth(), traffic_, cache, dish, result_.tally);
    searcher_->trader().search_in(exchange_.truth());
    searches_must_end_ = cache == kAmpleCacheBytes;
    tell("", fmt::format("a searching terminal with a cache of {} bytes, {}", cache, dish.describe()));
  }

  /// Beyond the cache a search may never end, and one of a group that airs as rows takes many turns.
  void demand_searches() {
    const Time deadline = now_ + 60s + 6 * std::min<Duration>(searcher_->status(now_).cycle, 200s);
    while (searches_must_end_ && !has_row_disk()) {
      const std::optional<Unfinished> left = searcher_->trader().unfinished(now_);
      if (!left || left->pinned) break;
      require(now_ < deadline, "the searching terminal is {}", left->description);
      for (const Time until = now_ + 1s; now_ < until;) step();
    }
    searcher_->finish(now_);
  }

  [[nodiscard]] bool has_row_disk() const {
    for (const ChannelIndex channel : exchange_.chronicle().schema().channels.all()) {
      if (exchange_.tap(channel).heard_row_disk()) return true;
    }
    return false;
  }

  Batch publish(const Chronicle& chronicle) {
    Batch batch;
    if (now_ < quiet_until_) return batch;
    if (series_chance_ > 0 && dice_.chance(series_chance_)) {
      traffic_.add_series(chronicle, batch);
      return batch;
    }
    const std::size_t parts = dice_.count(1, 4);
    for (std::size_t part = 0; part < parts; ++part) {
      if (!batch.commands.empty()) exchange_.publishing().publish(std::exchange(batch, {}), now_);
      const std::size_t updates = dice_.below(updates_per_version_) * (now_ < burst_until_ ? 10 : 1);
      traffic_.add_updates(chronicle, (updates + part) / parts, batch);
    }
    // A feed with no records has nothing to update, and must acknowledge all the same.
    if (batch.commands.empty()) batch.commands.push_back({Command::Kind::kDelete, "absent"});
    if (dice_.chance(run_chance_)) traffic_.add_run(chronicle.schema(), 1200, batch);
    return batch;
  }

  Duration step() {
    const Duration length = 2ms + dice_.up_to(6ms);
    now_ += length;
    acting_ = "the servers";
    faults_.step(now_);
    std::vector<Bytes> air = exchange_.step(now_);
    for (Bytes& stray : std::exchange(strays_, {})) air.push_back(std::move(stray));
    for (const Bytes& datagram : air)
      result_.air_digest =
          wire::digest_of({result_.air_digest, ByteView(datagram).first(wire::kPacketHeaderBytes)});
    for (std::size_t index = 0; index < sites_.size(); ++index) {
      acting_ = index == 0 ? "terminal 0" : "terminal 1";
      sites_[index]->step(air, now_);
    }
    acting_ = "the searching terminal";
    if (searcher_) searcher_->step(air, now_);
    if (trace_ && now_ / 1s != (now_ - length) / 1s) trace_state();
    return length;
  }

  void stir(Duration length) {
    for (std::size_t index = 0; index < sites_.size(); ++index) {
      sites_[index]->stir(exchange_.chronicle().schema(), now_, length,
                          [&](const std::string& kind, const std::string& detail) {
                            tell(kind, fmt::format("terminal {}: {}", index, detail));
                          });
    }
    if (searcher_) {
      searcher_->stir(exchange_.chronicle().schema(), now_, length,
                      [&](const std::string& kind, const std::string& detail) {
                        tell(kind, "the searching terminal: " + detail);
                      });
    }
    if (dice_.happens(length, between_hostile_batches_)) {
      Batch batch = traffic_.hostile_batch(exchange_.chronicle().schema());
      tell("hostile batches",
           fmt::format("{} commands, weighing {}", batch.commands.size(), sequencer::weight_of(batch)));
      exchange_.publishing().publish(std::move(batch), now_);
    }
    stir_channels(length);
    if (!dice_.happens(length, between_faults_)) return;
    if (dice_.chance(0.4)) {
      change_feed();
    } else {
      faults_.start_one(now_);
    }
  }

  void stir_channels(Duration length) {
    const Schema& schema = exchange_.chronicle().schema();
    if (schema.channels.count() > 1 && dice_.happens(length, 40s)) faults_.kill_between_channels(now_);
    if (std::optional<Schema> split = channels_.draw_split(schema, length)) {
      exchange_.extend_schema(std::move(*split));
      tell("channels split off", "");
    }
  }

  [[nodiscard]] std::size_t report_bytes() const {
    std::size_t bytes = 0;
    for (const ChannelIndex channel : exchange_.chronicle().schema().channels.all())
      bytes += exchange_.tap(channel).report_bytes();
    return bytes;
  }

  void change_feed() {
    const std::size_t draw = dice_.below(12);
    if (draw < 2) {
      exchange_.extend_schema(traffic_.extended(exchange_.chronicle().schema()));
      tell("fields added", "");
    } else if (draw == 2) {
      faults_.restore(now_);
    } else if (draw == 3) {
      exchange_.rotate_key();
      tell("keys rotated", "");
    } else if (draw == 8) {
      const std::uint64_t rate = air_.rate_bits_per_second * (4 + dice_.below(3)) / 4;
      exchange_.change_rate(rate);
      tell("rates changed", fmt::format("{} bit/s", rate));
    } else if (draw == 9) {
      exchange_.change_packet_bytes(dice_.pick<std::size_t>({576, 1200, 1500}));
      tell("packet sizes changed", "");
    } else if (draw == 10) {
      strays_ = exchange_.frames_of_a_later_release();
      tell("blocks of a later release", "");
    } else if (draw == 11) {
      traffic_.drift();
      tell("changes in the data's style", "");
    } else {
      (draw < 6 ? burst_until_ : quiet_until_) = now_ + dice_.span(500ms, 10s);
      tell(draw < 6 ? "bursts of updates" : "quiet spells", "");
    }
  }

  /// Runs until every read is answered, or gives the one that has used up its time or its retries.
  std::optional<Unfinished> await_answers() {
    // Every pin that was open may abort for what came before, and so may the next two.
    constexpr std::size_t kMostAborts = 7;
    const Time start = now_;
    std::vector<std::size_t> aborts(sites_.size());
    std::optional<Unfinished> hopeless;
    for (Duration cycle{};;) {
      for (const Time until = now_ + 1s; now_ < until;) step();
      std::optional<Unfinished> waiting;
      for (std::size_t index = 0; index < sites_.size(); ++index) {
        for (const std::string& reason : sites_[index]->trader().take_late_aborts()) {
          if (++aborts[index] > kMostAborts)
            hopeless = {true, fmt::format("terminal {}'s pins keep aborting: {}", index, reason)};
        }
        const auto unfinished = sites_[index]->trader().unfinished(now_);
        if (!unfinished || (waiting && unfinished->pinned)) continue;
        waiting = {unfinished->pinned, fmt::format("terminal {} is {}", index, unfinished->description)};
      }
      if (hopeless && (!waiting || waiting->pinned)) return hopeless;
      // A pin may wait for its time, and may have to start again.
      for (const ChannelIndex channel : exchange_.chronicle().schema().channels.all())
        cycle = std::max(cycle, exchange_.tap(channel).cycle());
      if (!waiting || now_ - start > 60s + 6 * std::min<Duration>(cycle, 200s)) return waiting;
    }
  }

  /// Every publisher must get through, by way of every server, while the load goes on.
  void demand_acknowledgements() {
    // After the clocks have been wrong, the right time must first stand its trial.
    const Time deadline = now_ + sequencer::FeedClock::kMostTrial + 30s;
    while (const std::optional<std::string> waiting = exchange_.publishing().unacknowledged()) {
      acting_ = "after healing";
      require(now_ < deadline, "{}", *waiting);
      for (const Time until = now_ + 100ms; now_ < until;) step();
    }
  }

  /// Reads must finish under any load, and so must a snapshot that is tried again with the same steps. Pins
  /// that ask for other keys each time may abort while old values outgrow their share of the air.
  void demand_answers() {
    const Time start = now_;
    const std::size_t reported = report_bytes();
    std::optional<Unfinished> left = await_answers();
    if (left && left->pinned) {
      // The values that reports replace take about as many bytes as those reports.
      const double share = static_cast<double>(report_bytes() - reported) * 8 / seconds(now_ - start) /
                           static_cast<double>(air_.rate_bits_per_second);
      tell(share > air_.history_share.value() ? kPinsOutgrowTheirShare : kPinsNeedLighterLoad,
           left->description);
      for (auto& site : sites_) site->trader().retry_same_steps();
      left = await_answers();
      acting_ = "with snapshots that are tried again";
      if (left) throw Violation(left->description);
      for (auto& site : sites_) site->trader().start_pins_afresh(now_);
      updates_per_version_ = 2;
      run_chance_ = series_chance_ = 0;
      left = await_answers();
    }
    acting_ = "after healing";
    if (left) throw Violation(left->description);
  }

  void tell(const std::string& kind, const std::string& detail) {
    if (!kind.empty()) ++result_.tally[kind];
    if (trace_) fmt::print("{:8.3f} {} {}\n", seconds(now_), kind, detail);
  }

  void trace_state() {
    std::string line = fmt::format("version {}, aired {}, pages {} behind, cycle {:.1f} s",
                                   exchange_.chronicle().head(), exchange_.tap().newest_report(),
                                   exchange_.tap().page_lag(), seconds(exchange_.tap().cycle()));
    for (const auto& site : sites_) {
      const core::CoreStatus status = site->status(now_);
      line += fmt::format(" | at {}, {}+{} of {} pages, {} bytes {}", status.version, status.pages_held,
                          status.pages_suspect, status.pages_on_air, status.cache_bytes,
                          status.reason.substr(0, 30));
    }
    tell("", line);
  }

  RunResult& result_;
  bool trace_;
  Dice dice_;
  Market market_;
  bool masked_;  ///< Most texts keep their length, so that reports carry masks.
  std::size_t records_;
  Traffic traffic_;
  ChannelPlan channels_;
  broadcast::AirSettings air_;
  std::size_t updates_per_version_;
  double run_chance_;
  double series_chance_;
  Duration between_faults_;
  Duration between_hostile_batches_;
  ClusterSettings cluster_;
  std::size_t connections_;
  Exchange exchange_;
  ServerFaults faults_;
  std::vector<std::unique_ptr<Site>> sites_;
  std::optional<Site> searcher_;
  bool searches_must_end_ = false;
  std::vector<Bytes> strays_;
  Time now_{};
  Time burst_until_{};
  Time quiet_until_{};
  const char* acting_ = "";
};

}  // namespace

RunResult simulate(std::uint64_t seed, bool trace) {
  RunResult result;
  Run run(seed, trace, result);
  try {
    run.play();
  } catch (const std::exception& error) {
    result.failure = fmt::format("{}: {}", run.whereabouts(), error.what());
  }
  return result;
}

}  // namespace kestrel::lab::simulate
