#include "lab/simulate/server_faults.h"

namespace kestrel::lab::simulate {

void ServerFaults::start_one(Time now) {
  if (!overlapping_ && now < over_at_ + 1s) return;
  const Duration length = dice_.span(50ms, 15s);
  const Time until = now + length;
  const std::size_t victim =
      dice_.chance(0.6) ? cluster_.broadcaster() : dice_.below(cluster_.servers.size());
  const std::size_t draw = dice_.below(10);
  const char* kind = nullptr;
  if (draw < 4) {
    kind = trouble_process(victim, now, until);
  } else if (draw < 8) {
    kind = trouble_links(victim, until);
  } else {
    kind = draw == 8 ? trouble_speed(victim, until) : trouble_clocks(victim, until);
  }
  over_at_ = std::max(over_at_, until);
  tell_(kind, fmt::format("{}, {:.2f} s", server_name(victim), seconds(length)));
}

const char* ServerFaults::trouble_process(std::size_t victim, Time now, Time until) {
  Troubles& troubles = cluster_.machines[victim];
  // A disk is emptied only while the others could replace it, as the promises assume.
  const auto ready = [&](const std::unique_ptr<SimulatedServer>& server) {
    return server && server->parts().node_status.get().ready();
  };
  const bool spare = std::ranges::all_of(cluster_.servers, ready) && !cluster_.troubled(now);
  switch (dice_.below(7)) {
    case 0:
      troubles.paused_until = until;
      return "server pauses";
    case 1:
      cluster_.pause_sender_midway(until - now);
      return "sender pauses between taking packets and sending them";
    case 2:
      for (Troubles& each : cluster_.machines) each.dead_until = now + 20ms + dice_.up_to(until - now);
      return "power losses at every server";
    case 3:
      if (const auto& sender = cluster_.servers[cluster_.broadcaster()])
        sender->parts().leader_inbox.ask_to_hand_over("");
      return "handovers asked for";
    case 4:
      if (!spare) break;
      cluster_.servers[victim].reset();
      cluster_.disks[victim].checkpoints.clear();
      cluster_.disks[victim].highest_air = {};
      troubles.dead_until = until;
      return "servers replaced with an empty disk";
    default:
      break;
  }
  troubles.dead_until = until;
  return "server restarts";
}

const char* ServerFaults::trouble_links(std::size_t victim, Time until) {
  Troubles& troubles = cluster_.machines[victim];
  const std::size_t other = (victim + 1 + dice_.below(cluster_.servers.size() - 1)) % cluster_.servers.size();
  switch (dice_.below(8)) {
    case 0:
      troubles.cut_from_log_until = until;
      return "cuts from the log";
    case 1:
      cluster_.machines.isolate(victim, until);
      return "servers cut off";
    case 2:
      cluster_.machines.cut(victim, other, until);
      return "links cut";
    case 3:
      troubles.unheard_by_until.at(other) = until;
      return "links cut one way";
    case 4:
      set(victim, &Troubles::uplink_loss, dice_.spread(0.02, 0.8), until);
      return "lossy uplinks";
    case 5:
      cluster_.storm(dice_.pick({0.2, 0.5, 0.8, 1.0}), until);
      return "storms at the monitors";
    default:
      troubles.cut_from_air_until = until;
      return "cuts from the air";
  }
}

const char* ServerFaults::trouble_speed(std::size_t victim, Time until) {
  switch (dice_.below(4)) {
    case 0:
      set(victim, &Troubles::disk, dice_.span(30ms, 900ms), until);
      return "slow disks";
    case 1:
      for (std::size_t each = 0; each < cluster_.servers.size(); ++each)
        set(each, &Troubles::disk, dice_.span(100ms, 450ms), until);
      return "spells in which every disk is slow";
    case 2:
      set(victim, &Troubles::work, dice_.span(10ms, 500ms), until);
      return "slow processors";
    default:
      cluster_.log.stall(until);
      return "stalls of the log";
  }
}

const char* ServerFaults::trouble_clocks(std::size_t victim, Time until) {
  if (dice_.chance(0.5)) {
    const Duration size = dice_.span(300ms, 10h);
    set(victim, &Troubles::wall_error, dice_.pick({1, -1}) * size, until);
    return "steps of one server's clock";
  }
  const Duration error = -dice_.span(300ms, 10h);
  for (std::size_t each = 0; each < cluster_.servers.size(); ++each)
    set(each, &Troubles::wall_error, error, until);
  return "spells with every server's clock set back";
}

template <typename Setting>
void ServerFaults::set(std::size_t victim, Setting Troubles::*setting, Setting value, Time until) {
  cluster_.machines[victim].*setting = value;
  endings_.emplace(until, [=, this] { cluster_.machines[victim].*setting = Troubles().*setting; });
}

void ServerFaults::kill_between_channels(Time now) {
  if (!overlapping_ && now < over_at_ + 1s) return;
  const std::size_t sender = cluster_.broadcaster();
  const Time death = now + dice_.span(25ms, 60ms);
  const Time until = death + dice_.span(50ms, 5s);
  const ChannelSet all = exchange_.chronicle().schema().channels.all();
  set(sender, &Troubles::cut_channels, ChannelSet::from_bits(1 + dice_.below(all.bits() - 1)), death);
  endings_.emplace(death, [=, this] { cluster_.machines[sender].dead_until = until; });
  over_at_ = std::max(over_at_, until);
  tell_("senders killed between two channels' reports", server_name(sender));
}

void ServerFaults::restore(Time now) {
  const Time back_at = now + dice_.span(1s, 5s);
  over_at_ = std::max(over_at_, back_at);
  exchange_.restore(back_at);
  tell_("new lineages", "");
}

void ServerFaults::start_long_storm(Time now) {
  const Duration length = dice_.span(100s, 600s);
  const double loss = dice_.pick({0.6, 0.8, 0.8, 1.0});
  over_at_ = std::max(over_at_, now + length);
  cluster_.storm(loss, now + length);
  tell_("long storms at the monitors", fmt::format("{:.0f} s, loss {}", seconds(length), loss));
}

void ServerFaults::start_fast_clocks(Time now) {
  const Duration error = dice_.span(1s, 60s);
  over_at_ = std::max(over_at_, now) + std::min<Duration>(now, sequencer::FeedClock::kMostTrial) + 10s;
  endings_.emplace(over_at_ - 1ms, [this] { tell_("fast clocks set back", ""); });
  for (std::size_t each = 0; each < cluster_.servers.size(); ++each)
    set(each, &Troubles::wall_error, error, over_at_);
  tell_("", fmt::format("every server's clock is {:.1f} s fast", seconds(error)));
}

void ServerFaults::step(Time now) {
  while (!endings_.empty() && endings_.begin()->first <= now) endings_.extract(endings_.begin()).mapped()();
}

}  // namespace kestrel::lab::simulate
