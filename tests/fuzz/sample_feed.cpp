#include "tests/fuzz/sample_feed.h"

#include "tests/fuzz/fuzz_target.h"

namespace kestrel::fuzz {

using namespace terminal_testing;

const store::Store& sample_store() {
  static const store::Store kStore = loaded_store(kLoadedSlotsPerPage + 10, 2);
  return kStore;
}

std::vector<Command> sample_commands(std::size_t step) {
  std::vector<Command> commands = {
      set_bid(numbered_key(2 * (step % 5)), static_cast<std::int64_t>(step) * 25),
      {Command::Kind::kSet, numbered_key(20), {{kName, std::to_string(step)}, {kAsk, {}}}},
      set_bid(numbered_key(2 * step + 1), 1),
      delete_key(numbered_key(100 + 2 * step))};
  for (std::size_t number = 1000; number < 1000 + kSlotsPerPage; ++number) {
    if (step == 3) commands.push_back(set_bid(numbered_key(number), 7));
    if (step == 6) commands.push_back(delete_key(numbered_key(number)));
  }
  return commands;
}

const SampleAir& sample_air() {
  static const SampleAir kAir = [] {
    Rig rig(sample_store(), 4'000'000, 200'000);
    rig.settings.clock_bound = 100ms;
    rig.loss = 0;
    rig.power_on();
    SampleAir air{rig.settings, rig.now, rig.wall(),
                  wire::certify(rig.root, Rig::kFeed, wire::KeySeed{2}, 1)};
    rig.tap = [&](ByteView datagram) {
      air.datagrams.emplace_back(rig.now, Bytes(datagram.begin(), datagram.end()));
    };
    insist(rig.read({.keys = {numbered_key(2), numbered_key(330)}}, 60s).has_value(),
           "the sample air gives no answer");
    // A listener has pinned its snapshot by now, so that has something to undo.
    for (std::size_t step = 1; step < 8; ++step) rig.commit_now(sample_commands(step));
    rig.run(2s);
    rig.terminal->save_cache([&](ByteView piece) { append_piece(air.saved_cache, piece); });
    return air;
  }();
  return kAir;
}

Listener::Listener(const core::Remembered& remembered)
    : core(sample_air().settings, remembered, sample_air().start, sample_air().wall) {}

void Listener::open_reads() {
  const std::vector<std::string> keys = {numbered_key(2), numbered_key(3), numbered_key(20),
                                         numbered_key(330)};
  const core::PinId pin = core.pin({}, sample_air().start);
  reads_ = {core.open({.keys = keys}), core.open({.keys = keys, .fields = {{"bid"}}}),
            core.open({.prefix = "K000000", .limit = 20}), core.open({.keys = keys, .pin = pin}),
            core.open({.prefix = "K000001", .limit = 20, .pin = pin})};
}

void Listener::advance(Instant now) {
  core.advance(now);
  const FeedTime wall = sample_air().wall + (now - sample_air().start);
  if (const auto due = core.to_remember(now, wall)) core.saved(*due);
  for (const core::ReadId read : reads_) static_cast<void>(core.answer(read, now));
  static_cast<void>(core.status(now));
}

void Listener::hear_sample_air(Version through) {
  open_reads();
  for (const auto& [arrival, datagram] : sample_air().datagrams) {
    if (core.status(arrival).version >= through) return;
    core.receive(datagram, arrival);
    advance(arrival);
  }
}

}  // namespace kestrel::fuzz
