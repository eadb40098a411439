#include "lab/measure/peer/carousel.h"

#include <fmt/format.h>

#include <list>
#include <thread>

#include "lab/bench/link/delay_line.h"
#include "lab/bench/link/tap.h"
#include "lab/bench/run/stage.h"

namespace kestrel::lab::peer {
namespace {

using namespace std::chrono_literals;

constexpr const char* kGroup = "239.255.77.3";
constexpr std::size_t kUdpcastHeaderBytes = 16;
constexpr std::size_t kLargestBlockBytes = 1456;

bench::CommandLine udpcast(const char* program, const bench::CommandLine& options) {
  bench::CommandLine command = {program, "--nokbd", "--interface", "lo", "--mcast-rdv-address", kGroup};
  command.insert(command.end(), options.begin(), options.end());
  return command;
}

os::UdpAddress air() { return os::UdpAddress::parse(fmt::format("{}:9000", kGroup)); }

/// A receiver takes packets only from the sender's own port.
os::Descriptor open_as_sender() {
  os::Descriptor socket = os::open_udp_socket();
  const sockaddr_in address = os::UdpAddress::parse("127.0.0.1:9001").to_socket_address();
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    os::throw_errno("cannot bind udpcast's port");
  }
  os::set_option(socket, IPPROTO_IP, IP_MULTICAST_IF, os::find_interface("lo"), "multicast interface");
  return socket;
}

bool mentions(const std::filesystem::path& file, std::string_view words) {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    if (line.find(words) != std::string::npos) return true;
  }
  return false;
}

std::string first_word(const std::filesystem::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

}  // namespace

Carousel::Carousel(const workload::LinkProfile& link, const recording::RunFolder& run,
                   std::filesystem::path file, std::string parity)
    : link_(link),
      run_(run),
      file_(std::move(file)),
      parity_(std::move(parity)),
      network_(bench::Sites({run.terminals().size()}, {}), true, run.path / "network.out"),
      from_sender_({air(), "lo"}),
      limit_(link.rate_bits_per_second, link.max_packet_bytes) {
  for (const std::size_t terminal : run.terminals()) {
    network_.on_host(dishes_.size(), [&] {
      dishes_.push_back({terminal, workload::Weather(link, terminal), open_as_sender()});
    });
  }
  bench::run_to_end({"cksum", file_}, run.path / "checksum");
  checksum_ = first_word(run.path / "checksum");
}

Pass Carousel::send_once(recording::Time start) {
  std::list<bench::Process> receivers;
  for (const Dish& dish : dishes_) {
    const auto checksum = run_.terminal(dish.terminal, "checksum");
    remove(checksum);
    remove(run_.terminal(dish.terminal, "out"));
    network_.on_host(receivers.size(), [&] {
      receivers.emplace_back(
          udpcast("udp-receiver", {"--nosync", "--rcvbuf", "4194304", "--pipe", "cksum", "--file", checksum}),
          run_.terminal(dish.terminal, "out"));
    });
  }
  // A receiver that is not listening for the hello packets misses the pass. It says this once it is.
  for (const Dish& dish : dishes_) {
    const recording::Time deadline = recording::now() + 5s;
    while (!mentions(run_.terminal(dish.terminal, "out"), "UDP receiver for") && recording::now() < deadline)
      std::this_thread::sleep_for(1ms);
  }
  const std::size_t block =
      std::min(link_.max_packet_bytes - link::kIpAndUdpBytes - kUdpcastHeaderBytes, kLargestBlockBytes);
  Pass pass{{recording::now()}};
  bench::Process sender(
      udpcast("udp-sender",
              {"--async", "--mcast-data-address", kGroup, "--fec", parity_, "--max-bitrate",
               fmt::to_string(link_.rate_bits_per_second * 99 / 100), "-b", fmt::to_string(block / 4 * 4),
               "--autostart", "4", "--rexmit-hello-interval", "30", "--file", file_}),
      run_.path / "sender.out");
  {
    // Copying to every terminal is slow, and must not keep the sender's packets from being taken.
    link::DelayLine line(0ms, 2ms, [&](auto packets, auto arrivals) {
      for (std::size_t index = 0; index < packets.size(); ++index)
        repeat(packets[index], arrivals[index], start);
    });
    for (bool ended = false; !ended; from_sender_.wait(5ms)) {
      ended = sender.exit_status().has_value();
      from_sender_.drain([&](ByteView packet, Instant arrival) {
        pass.on_air.to = recording::run_time(arrival.time_since_epoch());
        line.push({packet.begin(), packet.end()}, pass.on_air.to);
      });
    }
  }
  if (sender.exit_status() != 0) throw InputError(sender.obituary());
  const auto heard_all = [this](const Dish& dish) {
    return first_word(run_.terminal(dish.terminal, "checksum")) == checksum_;
  };
  const recording::Time deadline = recording::now() + 1s;
  while (recording::now() < deadline && !std::ranges::all_of(dishes_, heard_all))
    std::this_thread::sleep_for(5ms);
  std::ranges::transform(dishes_, std::back_inserter(pass.received), heard_all);
  if (const auto lost = std::ranges::find(pass.received, false); lost != pass.received.end()) {
    bench::Process& receiver = *std::next(receivers.begin(), lost - pass.received.begin());
    receiver.exit_status();
    bench::tell(fmt::format("{} terminals lost a pass. One {}", std::ranges::count(pass.received, false),
                            receiver.obituary()));
  }
  return pass;
}

void Carousel::repeat(ByteView packet, recording::Time at, recording::Time start) {
  // udpcast keeps to its rate only on average, and one burst dropped would cost every terminal a pass.
  if (!limit_.admit(at, packet.size() + link::kIpAndUdpBytes)) ++over_rate_;
  static const sockaddr_in group = air().to_socket_address();
  for (Dish& dish : dishes_) {
    if (dish.weather.next(at - start).lost) continue;
    sendto(dish.socket.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&group),
           sizeof group);
  }
}

}  // namespace kestrel::lab::peer
