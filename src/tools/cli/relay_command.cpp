// kestrel relay: repeats the air for a site or network that multicast does not reach.
#include <spdlog/spdlog.h>

#include "base/config/address.h"
#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "base/record/text.h"
#include "tools/cli/channel_sockets.h"
#include "tools/cli/subcommand.h"
#include "tools/relay/relay_outputs.h"
#include "tools/relay/relay_queue.h"

namespace kestrel::cli {
namespace {

using namespace std::chrono_literals;

/// Gathers datagrams into batches, which cost the sender and every receiver much less.
constexpr Duration kGathering = 2ms;
constexpr Duration kReportInterval = 10s;

std::string describe_losses(const ChannelSockets& receiver, const relay::RelayQueue& queue,
                            const relay::RelayOutputs& outputs) {
  const os::SocketCounters socket = receiver.counters();
  std::string text;
  const auto add = [&](std::uint64_t count, std::string_view cause) {
    if (count > 0) text += fmt::format("; {} {}", count, cause);
  };
  add(queue.counters().over_rate, "above --rate");
  add(queue.counters().late + socket.untimed, "too old to repeat");
  add(queue.counters().damaged, "damaged");
  add(socket.kernel_drops, "dropped by the kernel");
  add(outputs.failed_sends(), "not sent");
  return text;
}

void repeat_until_stopped(ChannelSockets& receiver, relay::RelayQueue& queue, relay::RelayOutputs& outputs) {
  std::string reported;
  std::optional<std::string> silence;
  Instant next_report = os::local_now();
  Instant next_answer = next_report;
  while (!os::stop_requested()) {
    if (queue.empty()) receiver.wait(wire::kRelayAnswerInterval);
    receiver.drain(
        [&](ByteView datagram, Instant arrival) { queue.add(datagram, arrival, os::local_now()); });
    if (silence != receiver.first().silence_warning()) {
      silence = receiver.first().silence_warning();
      if (silence) spdlog::warn("{}", *silence);
    }
    const Instant now = os::local_now();
    outputs.send(queue.take(now), now);
    if (now >= next_answer) {
      receiver.first().reply(outputs.answer(now));
      next_answer = now + wire::kRelayAnswerInterval;
    }
    if (const std::string losses = describe_losses(receiver, queue, outputs);
        now >= next_report && losses != reported) {
      spdlog::warn("so far {} packets repeated{}", queue.counters().forwarded, losses);
      reported = losses;
      next_report = now + kReportInterval;
    }
    os::sleep_until(now + kGathering);
  }
}

struct RelayOptions {
  std::string listen;
  std::string listen_interface;
  std::vector<std::string> sources;
  std::vector<std::string> destinations;
  os::SenderSettings sending{.channel_step = config::kUsualChannelStep};
  std::optional<std::uint64_t> rate;
  std::vector<std::string> channels;
  std::filesystem::path terminal_file;

  void declare(CLI::App& app) {
    app.add_option("--listen", listen, "The local address:port that the air is sent to, or a group")
        ->required();
    app.add_option("--listen-interface", listen_interface, "The interface on which to join a group");
    app.add_option("--source", sources, "Join that group for this sender alone. May be repeated");
    app.add_option("--to", destinations, "A group:port or host:port to repeat it to. May be repeated")
        ->required();
    app.add_option("--interface", sending.interface, "The interface for outgoing multicast");
    app.add_option("--hops", sending.hops, "The multicast time to live")
        ->check(CLI::Range(0, 255))
        ->capture_default_str();
    app.add_option("--dscp", sending.dscp, "The differentiated services code point of what it sends")
        ->check(CLI::Range(0, os::kHighestDscp))
        ->capture_default_str();
    app.add_option("--rate", rate,
                   "The most bits in any second, IP and UDP headers included. By default, the feed's")
        ->check(CLI::Range(100'000.0, 1e10));
    app.add_option("--channels", channels,
                   "Repeat only these, with commas between: numbers, or names with --config")
        ->delimiter(',');
    app.add_option("--config", terminal_file, "The feed's terminal.toml, for its channels' names");
    app.add_option("--channel-step", sending.channel_step, "From each channel's group to the next one's")
        ->check(CLI::Range(std::size_t{1}, UINT16_MAX / kMaxChannels))
        ->capture_default_str();
  }

  [[nodiscard]] std::vector<uplink::Destination> outputs_from(os::UdpAddress source) const {
    std::vector<uplink::Destination> outputs;
    const bool crosses =
        source.is_multicast() && !listen_interface.empty() && !sending.interface.empty() &&
        os::find_interface(listen_interface).imr_ifindex != os::find_interface(sending.interface).imr_ifindex;
    for (const std::string& text : destinations) {
      const os::UdpAddress destination = os::UdpAddress::parse(text);
      const bool itself = destination == source ||
                          (source.is_multicast() && destination == source.for_reports()) ||
                          (source.is_multicast() && destination.for_reports() == source) ||
                          (source.host == INADDR_ANY && destination.port == source.port &&
                           destination.host >> 24U == IN_LOOPBACKNET);
      if (itself && !crosses) throw InputError("--to " + text + " would feed the relay its own output");
      outputs.emplace_back(text, sending);
    }
    return outputs;
  }

  [[nodiscard]] int run() const {
    os::catch_stop_signals();
    const os::UdpAddress source = os::UdpAddress::parse(listen);
    const ChannelSet chosen =
        channels.empty() ? ChannelSet::every() : chosen_channels(channels, terminal_file);
    relay::RelayOutputs outputs(outputs_from(source), chosen);
    ChannelSockets receiver({.address = source, .interface = listen_interface, .sources = sources},
                            sending.channel_step, chosen);
    spdlog::info("repeating {} to {}", receiver.first().address().text(), fmt::join(destinations, ", "));
    relay::RelayQueue queue(rate, chosen);
    repeat_until_stopped(receiver, queue, outputs);
    spdlog::info("{} packets repeated{}", queue.counters().forwarded,
                 describe_losses(receiver, queue, outputs));
    return 0;
  }
};

const Subcommand<RelayOptions> kRelay("relay", "Repeat the air from a unicast address to a local group");

}  // namespace
}  // namespace kestrel::cli
