#include "lab/bench/run/faults.h"

#include <fmt/format.h>

#include <csignal>
#include <numeric>

namespace kestrel::lab::bench {
namespace {

namespace fs = std::filesystem;

void replace_folder(const fs::path& folder, const fs::path& source) {
  fs::remove_all(folder);
  if (exists(source)) run_to_end({"cp", "-a", source, folder}, folder.parent_path() / "copy.out");
}

}  // namespace

const std::map<std::string, Faults::Maker>& Faults::makers() {
  static const std::map<std::string, Maker> all = {
      {"kill-broadcaster", &Faults::kill_broadcaster},
      {"kill", &Faults::kill_minority},
      {"kill-all", &Faults::kill_all},
      {"kill-etcd", &Faults::kill_etcd},
      {"pause-broadcaster", &Faults::pause_broadcaster},
      {"pause", &Faults::pause_minority},
      {"partition", &Faults::partition},
      {"partition-one-way", &Faults::partition_one_way},
      {"cut-from-peers", &Faults::cut_from_peers},
      {"cut-from-air", &Faults::cut_from_air},
      {"cut-all-from-air", &Faults::cut_all_from_air},
      {"deafen-monitor", &Faults::deafen_monitor},
      {"silence-channel", &Faults::silence_channel},
      {"cut-one-link", &Faults::cut_one_link},
      {"distant-monitors", &Faults::distant_monitors},
      {"slow-disk", &Faults::slow_disk},
      {"roll-back-disk", &Faults::roll_back_disk},
      {"empty-disk", &Faults::empty_disk},
      {"restart-terminal", &Faults::restart_terminal},
      {"pause-terminal", &Faults::pause_terminal},
  };
  return all;
}

std::vector<std::string> Faults::names() {
  std::vector<std::string> names;
  for (const auto& entry : makers()) names.push_back(entry.first);
  return names;
}

void Faults::make_until(recording::Time end, std::vector<std::string> kinds) {
  if (stage_.channels().count() == 1 && kinds.size() > 1) std::erase(kinds, "silence-channel");
  std::vector<std::string> deck;
  if (std::ranges::count(kinds, "kill-broadcaster") > 0) deck = {"kill-broadcaster"};
  while (recording::now() < end && !stage_.over()) {
    if (deck.empty()) {
      std::ranges::shuffle(kinds, random_);
      deck = kinds;
    }
    if (!make(deck.back())) return;
    deck.pop_back();
    stage_.pass(draw_span(1, 5));
  }
}

bool Faults::make(const std::string& kind) {
  (this->*makers().at(kind))();
  return await_servers_after(kind);
}

void Faults::lose_site() {
  const Sites& sites = stage_.network().sites();
  const Group group = sites.servers_in(sites.site_of(broadcaster()));
  announce("lost with their site", group, Effect::kStops);
  for (const std::size_t server : group) stage_.servers().process(server)->signal_group(SIGSTOP);
  for (const std::size_t server : group) stage_.network().unplug(server);
  for (const std::size_t server : group) stage_.servers().kill(server);
  await_servers_after("lose-site");
}

bool Faults::await_servers_after(const std::string& kind) {
  const recording::Time undone = recording::now();
  if (!stage_.await_servers()) {
    stage_.record_trouble("the servers had not all come back two minutes after " + kind);
    return false;
  }
  stage_.record(recording::ServersBack{recording::now(), kind, recording::now() - undone});
  return true;
}

Faults::Group Faults::minority() {
  Group group(stage_.servers().size());
  std::iota(group.begin(), group.end(), 0);
  std::ranges::shuffle(group, random_);
  group.resize(1 + draw(group.size() / 2));
  return group;
}

Duration Faults::draw_span(double least_seconds, double most_seconds) {
  const double exponent = std::generate_canonical<double, 53>(random_);
  return from_seconds(least_seconds * std::pow(most_seconds / least_seconds, exponent));
}

void Faults::announce(const std::string& what, const Group& group, Effect effect) {
  const bool all = group.size() == stage_.servers().size();
  const bool on_air = recording::now() - stage_.link().last_carried() < std::chrono::milliseconds(300);
  std::vector<std::string> names;
  for (const std::size_t server : group) {
    names.push_back(fmt::format("server {}{}", server + 1, server == broadcaster() ? " (broadcaster)" : ""));
  }
  const bool hits_broadcaster =
      effect != Effect::kNone && on_air && !all && std::ranges::count(group, broadcaster()) > 0;
  stage_.record(recording::FaultMade{recording::now(), fmt::format("{}: {}", what, fmt::join(names, ", ")),
                                     hits_broadcaster, all && effect == Effect::kStops});
}

void Faults::kill(const Group& group) {
  const Duration down = draw_span(0.2, 8);
  announce(fmt::format("killed for {:.1f} s", seconds(down)), group, Effect::kStops);
  for (const std::size_t server : group) stage_.servers().process(server)->signal_group(SIGKILL);
  for (const std::size_t server : group) stage_.servers().kill(server);
  stage_.pass(down);
  for (const std::size_t server : group) stage_.servers().start(server);
}

void Faults::kill_all() {
  Group all(stage_.servers().size());
  std::iota(all.begin(), all.end(), 0);
  kill(all);
}

void Faults::kill_etcd() {
  const std::size_t server = draw(2) == 0 ? broadcaster() : draw(stage_.servers().size());
  const auto members = stage_.servers().process(server)->children();
  announce("etcd member killed", {server}, Effect::kStops);
  for (const pid_t member : members) ::kill(member, SIGKILL);
  stage_.pass(std::chrono::seconds(2));
}

void Faults::pause(const Group& group) {
  const Duration span = draw_span(0.2, 15);
  const bool with_etcd = draw(3) > 0;
  announce(fmt::format("paused for {:.1f} s, {} etcd", seconds(span), with_etcd ? "with" : "without"), group);
  for (const std::size_t server : group) {
    const Process& process = *stage_.servers().process(server);
    with_etcd ? process.signal_group(SIGSTOP) : process.signal(SIGSTOP);
  }
  stage_.pass(span);
  for (const std::size_t server : group) stage_.servers().process(server)->signal_group(SIGCONT);
}

void Faults::partition_one_way() {
  const Group group = draw(2) == 0 ? Group{broadcaster()} : minority();
  const bool outward = draw(2) == 0;
  cut(group, outward, !outward);
}

void Faults::cut(const Group& group, bool outward, bool inward) {
  const auto set_blocked = [&](bool blocked) {
    for (const std::size_t inside : group) {
      for (std::size_t outside = 0; outside < stage_.servers().size(); ++outside) {
        if (std::ranges::count(group, outside) > 0) continue;
        if (outward) stage_.network().set_blocked(inside, outside, blocked);
        if (inward) stage_.network().set_blocked(outside, inside, blocked);
      }
    }
  };
  const Duration span = draw_span(0.5, 15);
  const char* way = outward == inward ? "both ways" : outward ? "outward" : "inward";
  set_blocked(true);
  announce(fmt::format("cut from its peers {} for {:.1f} s", way, seconds(span)), group);
  stage_.pass(span);
  set_blocked(false);
}

void Faults::cut_from_air() {
  const Duration span = draw_span(1, 15);
  const std::size_t server = broadcaster();
  const bool deaf_too = draw(2) == 0;
  announce(fmt::format("cut from the air{} for {:.1f} s", deaf_too ? " both ways" : "", seconds(span)),
           {server});
  stage_.link().cut(1U << server, deaf_too ? 1U << server : 0);
  stage_.pass(span);
  stage_.link().cut(0, 0);
}

void Faults::cut_all_from_air() { lose_bunch(draw_span(4, 30)); }

void Faults::lose_bunch(Duration span) {
  if (stage_.over()) return;
  stage_.record(recording::FaultMade{
      recording::now(), fmt::format("every server cut from the air for {:.1f} s", seconds(span))});
  stage_.link().cut(~0U, 0);
  stage_.pass(span);
  stage_.link().cut(0, 0);
}

void Faults::silence_channel() {
  // The checker takes every batch to touch every channel, so each must air it within the deadline.
  const Duration span = draw_span(1, 5);
  const auto channel = static_cast<ChannelIndex>(draw(stage_.channels().count()));
  stage_.record(recording::FaultMade{
      recording::now(),
      fmt::format("channel {} silent for {:.1f} s", stage_.channels().name(channel), seconds(span))});
  stage_.link().mute(ChannelSet::only(channel));
  stage_.pass(span);
  stage_.link().mute({});
}

void Faults::deafen_monitor() {
  const Duration span = draw_span(1, 10);
  const Group group = minority();
  announce(fmt::format("monitor deaf for {:.1f} s", seconds(span)), group, Effect::kNone);
  unsigned deaf = 0;
  for (const std::size_t server : group) deaf |= 1U << server;
  stage_.link().cut(0, deaf);
  stage_.pass(span);
  stage_.link().cut(0, 0);
}

void Faults::cut_one_link() {
  const std::size_t servers = stage_.servers().size();
  const std::size_t one = draw(2) == 0 ? broadcaster() : draw(servers);
  const std::size_t other = (one + 1 + draw(servers - 1)) % servers;
  const auto set_blocked = [&](bool blocked) {
    stage_.network().set_blocked(one, other, blocked);
    stage_.network().set_blocked(other, one, blocked);
  };
  const Duration span = draw_span(3, 20);
  set_blocked(true);
  announce(fmt::format("cut from each other for {:.1f} s", seconds(span)), {one, other});
  stage_.pass(span);
  set_blocked(false);
}

void Faults::distant_monitors() {
  const std::size_t fades = 1 + draw(4);
  stage_.record(recording::FaultMade{
      recording::now(), fmt::format("every monitor behind a lossy downlink, with {} fades", fades)});
  stage_.link().move_monitors(true);
  for (std::size_t fade = 0; fade < fades; ++fade) {
    stage_.pass(draw_span(3, 5));
    stage_.link().cut(0, ~0U);
    stage_.pass(draw_span(0.1, 1.5));
    stage_.link().cut(0, 0);
  }
  stage_.pass(std::chrono::seconds(2));
  stage_.link().move_monitors(false);
}

void Faults::slow_disk() {
  const std::size_t server = draw(3) > 0 ? broadcaster() : draw(stage_.servers().size());
  const auto delay = std::chrono::round<std::chrono::milliseconds>(draw_span(0.04, 0.4)).count();
  const Duration span = draw_span(4, 15);
  CommandLine command{"strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync",
                      fmt::format("--inject=fsync,fdatasync:delay_exit={}ms", delay)};
  for (const pid_t member : stage_.servers().process(server)->children())
    command.push_back(fmt::format("--attach={}", member));
  Process tracer(command, stage_.servers().data_folder(server).parent_path() / "strace.out");
  announce(fmt::format("{} ms on each sync of its log for {:.1f} s", delay, seconds(span)), {server});
  stage_.pass(span);
  if (tracer.exit_status().value_or(0) != 0)
    stage_.record_trouble("no disk was slowed: " + tracer.obituary());
}

// The dangerous order: one server falls behind, the other two acknowledge, and then one of those returns with
// an old disk while the other is paused. The laggard and the old disk must not make a majority.
void Faults::roll_back_disk() {
  Servers& servers = stage_.servers();
  const std::size_t victim = draw(servers.size());
  const fs::path data = servers.data_folder(victim);
  const fs::path old = data.parent_path() / "old-data";
  announce("paused to copy its disk", {victim});
  servers.process(victim)->signal_group(SIGSTOP);
  replace_folder(old, data);
  servers.process(victim)->signal_group(SIGCONT);
  stage_.pass(draw_span(3, 8));

  const bool with_laggard = servers.size() == 3 && draw(2) == 0;
  const std::size_t laggard = (victim + 1) % servers.size();
  const std::size_t witness = (victim + 2) % servers.size();
  if (with_laggard) {
    announce("paused, to fall behind", {laggard});
    servers.process(laggard)->signal_group(SIGSTOP);
    stage_.pass(std::chrono::seconds(4));
    announce("paused, as the last with every write", {witness}, Effect::kNone);
    servers.process(witness)->signal_group(SIGSTOP);
  }
  announce("killed, and its disk rolled back", {victim}, with_laggard ? Effect::kNone : Effect::kStops);
  servers.kill(victim);
  fs::remove_all(data);
  fs::rename(old, data);
  servers.start(victim);
  if (!with_laggard) return;
  servers.process(laggard)->signal_group(SIGCONT);
  stage_.pass(draw_span(4, 10));
  servers.process(witness)->signal_group(SIGCONT);
}

void Faults::empty_disk() {
  const std::size_t victim = draw(stage_.servers().size());
  announce("killed, and its disk emptied", {victim}, Effect::kStops);
  stage_.servers().kill(victim);
  fs::remove_all(stage_.servers().data_folder(victim));
  stage_.servers().start(victim);
}

void Faults::restart_terminal() {
  const Group terminals = stage_.desks().running();
  if (terminals.empty()) return;
  const std::size_t terminal = terminals[draw(terminals.size())];
  const fs::path state = stage_.run().terminal(terminal, "state");
  const fs::path old = stage_.run().terminal(terminal, "old-state");
  const auto restart = [&](int signal, std::string_view how, const std::function<void()>& meanwhile) {
    stage_.record(recording::FaultMade{recording::now(), fmt::format("terminal {} {}", terminal, how)});
    stage_.desks().stop(terminal, signal);
    meanwhile();
    stage_.desks().restart(terminal);
  };
  restart(SIGINT, "closed and restarted", [&] { replace_folder(old, state); });
  stage_.pass(draw_span(3, 8));
  const std::size_t choice = draw(3);
  if (choice == 0) restart(SIGKILL, "killed and restarted", [] {});
  if (choice == 1) restart(SIGKILL, "killed and given an old disk", [&] { replace_folder(state, old); });
  if (choice == 2) restart(SIGKILL, "killed and given an empty disk", [&] { fs::remove_all(state); });
  fs::remove_all(old);
}

void Faults::pause_terminal() {
  const Group terminals = stage_.desks().running();
  if (terminals.empty()) return;
  const std::size_t terminal = terminals[draw(terminals.size())];
  pause_terminals({terminal}, draw_span(0.3, 20));
}

void Faults::pause_terminals(const Group& terminals, Duration span) {
  const std::string who = terminals.size() == 1 ? fmt::format("terminal {}", terminals.front())
                                                : fmt::format("{} terminals", terminals.size());
  stage_.record(
      recording::FaultMade{recording::now(), fmt::format("{} paused for {:.1f} s", who, seconds(span))});
  for (const std::size_t terminal : terminals) stage_.desks().signal(terminal, SIGSTOP);
  stage_.pass(span);
  for (const std::size_t terminal : terminals) stage_.desks().signal(terminal, SIGCONT);
}

}  // namespace kestrel::lab::bench
