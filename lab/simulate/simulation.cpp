#include "lab/simulate/simulation.h"

#include "lab/simulate/exchange.h"
#include "lab/simulate/site.h"

namespace kestrel::lab::simulate {
namespace {

std::size_t draw_records(Dice& dice, bool bulky) {
  if (bulky) return dice.count(500, 1000);
  return dice.chance(0.05) ? dice.below(3) : dice.count(30, 12'000);
}

/// The link is sized to the data, so that a cycle takes from a few seconds to about a minute.
broadcast::AirSettings draw_air(Dice& dice, const Traffic& traffic, std::size_t records, bool bulky) {
  const std::size_t data_bytes = records * traffic.record_bytes();
  broadcast::AirSettings air{
      .rate_bits_per_second = static_cast<std::uint64_t>(
          std::max(dice.spread(4e5, 2e6), static_cast<double>(data_bytes) * 8 / dice.spread(4, 15))),
      .max_packet_bytes = dice.pick<std::size_t>({576, 1200, 1500, 1500, 1500, 9000}),
      .terminal_cache_bytes = dice.chance(0.3) ? kAmpleCacheBytes : dice.count(150'000, 2'000'000),
      .history_share = dice.pick({0.05, 0.05, 0.15}),
      .repair_window = dice.pick<Duration>({17s, 17s, 3s, 40s}),
      .repair_share = dice.pick({0.15, 0.15, 0.03}),
      .other_repair_speed = dice.pick({1.8, 1.8, 0.5}),
      .hot_records = dice.pick<std::size_t>({0, 20, 300, 10'000})};
  // Far more than fits, so that records air as rows.
  if (bulky) air.terminal_cache_bytes = records * 300;
  if (air.max_packet_bytes == 9000) air.rate_bits_per_second += 2'000'000;
  for (std::size_t left = dice.below(200); left > 0; --left)
    air.popular_keys.push_back(traffic.key(traffic.any_number(dice)));
  return air;
}

class Run {
 public:
  Run(std::uint64_t seed, bool trace, RunResult& result)
      : result_(result),
        trace_(trace),
        dice_(seed, 0),
        bulky_(Dice(seed, 1).chance(0.1)),
        records_(draw_records(dice_, bulky_)),
        traffic_(dice_.fork(), records_, bulky_),
        air_(draw_air(dice_, traffic_, records_, bulky_)),
        updates_per_version_(dice_.count(2, 120)),
        run_chance_(dice_.maybe(0.002, 0.05)),
        between_faults_(dice_.span(2s, 100s)),
        exchange_(dice_.fork(), air_, traffic_.first_schema(), traffic_.first_rows(),
                  [this](const Chronicle& chronicle) { return publish(chronicle); }) {
    // The second terminal's cache may not be what the schedule counts on.
    for (const std::size_t cache : {air_.terminal_cache_bytes, dice_.count(100'000, 5'000'000)}) {
      sites_.push_back(
          std::make_unique<Site>(dice_.fork(), exchange_.truth(), traffic_, cache, result_.tally));
      tell("", fmt::format("a terminal with a cache of {} bytes", cache));
    }
    tell("",
         fmt::format("{} records of {} bytes, {} groups, {} bit/s, packets of {}, up to {} updates a version",
                     records_, traffic_.record_bytes(), traffic_.first_schema().groups.size(),
                     air_.rate_bits_per_second, air_.max_packet_bytes, updates_per_version_));
  }

  void play() {
    for (const Time end = dice_.span(25s, 70s); now_ < end;) stir(step());
    tell("", "healing");
    for (auto& site : sites_) site->heal(air_.design_loss, now_);
    demand_progress();
    for (auto& site : sites_) site->finish(now_);
    result_.tally["models retrained"] += exchange_.tap().retrainings();
    if (exchange_.tap().heard_row_disk()) ++result_.tally["runs in which a group airs as rows"];
    result_.tally["takeovers"] += exchange_.takeovers() - 1;
    result_.tally["simulated seconds"] += static_cast<std::uint64_t>(seconds(now_));
  }

  [[nodiscard]] std::string whereabouts() const {
    return fmt::format("at {:.3f} s, {}", seconds(now_), acting_);
  }

 private:
  Batch publish(const Chronicle& chronicle) {
    Batch batch;
    if (now_ < quiet_until_) return batch;
    traffic_.add_updates(chronicle, dice_.below(updates_per_version_) * (now_ < burst_until_ ? 10 : 1),
                         batch);
    if (dice_.chance(run_chance_)) traffic_.add_run(chronicle.schema(), 1200, batch);
    return batch;
  }

  Duration step() {
    const Duration length = 2ms + dice_.up_to(6ms);
    now_ += length;
    acting_ = "the servers";
    std::vector<Bytes> air = exchange_.step(now_);
    for (Bytes& stray : std::exchange(strays_, {})) air.push_back(std::move(stray));
    for (const Bytes& datagram : air)
      result_.air_digest =
          wire::digest_of({result_.air_digest, ByteView(datagram).first(wire::kPacketHeaderBytes)});
    for (std::size_t index = 0; index < sites_.size(); ++index) {
      acting_ = index == 0 ? "terminal 0" : "terminal 1";
      sites_[index]->step(air, now_);
    }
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
    if (!dice_.happens(length, between_faults_)) return;
    if (dice_.chance(0.4)) {
      change_feed();
    } else if (now_ >= troubled_until_) {
      trouble_server();
    }
  }

  /// One server at a time, as the promises assume.
  void trouble_server() {
    const Duration length = dice_.span(50ms, 15s);
    const std::string lasting = fmt::format("{:.2f} s", seconds(length));
    const Time until = now_ + length;
    troubled_until_ = until + 1s;
    const std::size_t draw = dice_.below(11);
    if (draw < 2) {
      exchange_.senders_troubles().paused_until = until;
    } else if (draw < 4) {
      exchange_.pause_sender_midway(length);
    } else if (draw < 6) {
      exchange_.senders_troubles().cut_from_log_until = until;
    } else if (draw < 8) {
      exchange_.senders_troubles().cut_from_air_until = until;
    } else {
      exchange_.restart(draw < 10, until);
    }
    tell(std::array{"sender pauses", "sender pauses", "cuts from the log", "cuts from the air",
                    "server restarts", "server restarts"}
             .at(draw / 2),
         lasting);
  }

  void change_feed() {
    const std::size_t draw = dice_.below(12);
    if (draw < 2) {
      exchange_.extend_schema(traffic_.extended(exchange_.chronicle().schema()));
      tell("fields added", "");
    } else if (draw == 2) {
      troubled_until_ = now_ + dice_.span(1s, 5s);
      exchange_.restore(troubled_until_);
      tell("new lineages", "");
    } else if (draw == 3) {
      exchange_.rotate_key();
      tell("keys rotated", "");
    } else if (draw == 8) {
      const std::uint64_t rate = air_.rate_bits_per_second * (4 + dice_.below(3)) / 4;
      exchange_.change_rate(rate, now_);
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
    const Time start = std::max(now_, troubled_until_);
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
      cycle = std::max(cycle, exchange_.tap().cycle());
      if (!waiting || now_ - start > 60s + 6 * std::min<Duration>(cycle, 200s)) return waiting;
    }
  }

  /// Reads must finish under any load. Pins may abort while old versions outgrow their share of the air.
  void demand_progress() {
    std::optional<Unfinished> left = await_answers();
    if (left && left->pinned) {
      tell(kPinsNeedLighterLoad, left->description);
      updates_per_version_ = 2;
      run_chance_ = 0;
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
  bool bulky_;
  std::size_t records_;
  Traffic traffic_;
  broadcast::AirSettings air_;
  std::size_t updates_per_version_;
  double run_chance_;
  Duration between_faults_;
  Exchange exchange_;
  std::vector<std::unique_ptr<Site>> sites_;
  std::vector<Bytes> strays_;
  Time now_{};
  Time troubled_until_{};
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
