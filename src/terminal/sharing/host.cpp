#include "terminal/sharing/host.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <list>

#include "base/os/descriptor_limit.h"
#include "base/os/udp_receiver.h"
#include "terminal/sharing/daemon_claim.h"
#include "terminal/sharing/doors.h"
#include "terminal/sharing/guest_service.h"

namespace kestrel::sharing {
namespace {

constexpr Duration kBetweenMendings = 1s;
constexpr Duration kBetweenSignsOfLife = kBoardLife / 5;
/// A stand-in saves its cache before it lets go of the folder.
constexpr Duration kLongestGivingWay = 10s;

/// What a host has before its terminal starts and after that ends, so that guests wait for it meanwhile.
struct Grounds {
  std::optional<os::UninheritedDescriptor> claim;
  std::shared_ptr<runtime::StateFolder> folder;
  std::unique_ptr<OpenDoors> doors;
  os::Descriptor bulletin_file;
  std::shared_ptr<Mapping> bulletin = std::make_shared<Mapping>(sizeof(Bulletin), bulletin_file);
};

/// Takes guests in, and gives each connection a thread.
class Doorman {
 public:
  Doorman(runtime::OwnTerminal& terminal, const Grounds& grounds)
      : grounds_(grounds),
        premises_{terminal, grounds.bulletin->head<Bulletin>()},
        warning_(grounds.doors->mend()) {}

  void start() { thread_ = std::jthread(std::bind_front(&Doorman::attend, this)); }
  /// Ends every connection.
  void stop() { thread_ = {}; }

  bool hosts_pin_within(Timestamp from, Timestamp until) { return premises_.hosts_pin_within(from, until); }

  void describe(TerminalStatus& status) {
    status.readings.push_back(
        {"attached_programs", "Other programs that use this terminal", false, premises_.guests()});
    const std::lock_guard lock(mutex_);
    if (!warning_.empty()) status.warnings.push_back(warning_);
  }

 private:
  struct Visit {
    Visit(Connection accepted, Lease taken) : connection(std::move(accepted)), lease(std::move(taken)) {}

    Connection connection;
    Lease lease;
    std::atomic<bool> ended = false;
    std::jthread thread;
  };

  void attend(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "kestrel-host");
    const std::stop_callback on_stop(stop, [this] { eventfd_write(stopping_.get(), 1); });
    for (Instant mended = os::local_now(); !stop.stop_requested();) {
      const auto [in_folder, on_machine, for_path] = grounds_.doors->sockets();
      std::array<pollfd, 4> polled = {
          {{in_folder, POLLIN}, {on_machine, POLLIN}, {for_path, POLLIN}, {stopping_.get(), POLLIN}}};
      poll(polled.data(), polled.size(),
           static_cast<int>((visits_.empty() ? kBetweenMendings : kBetweenSignsOfLife) / 1ms));
      premises_.bulletin.alive_at = os::local_now();
      visits_.remove_if([](const Visit& visit) { return visit.ended.load(); });
      for (const pollfd& door : std::span(polled).first(3)) {
        if (door.revents != 0 && !admit(door.fd)) os::pause(stop, kHeartbeat);
      }
      if (os::local_now() < mended + kBetweenMendings) continue;
      mended = os::local_now();
      std::string warning = grounds_.doors->mend();
      const std::lock_guard lock(mutex_);
      warning_ = std::move(warning);
    }
    for (Visit& visit : visits_) visit.thread.request_stop();
    visits_.clear();
  }

  /// False if the process has run out of descriptors or threads.
  bool admit(int door) try {
    Connection connection(os::Descriptor(accept4(door, nullptr, nullptr, SOCK_CLOEXEC), "cannot accept"));
    const uid_t user = connection.peer();
    if (!grounds_.doors->is_daemon() && user != geteuid() && user != 0) return true;
    if (visits_.size() >= os::descriptor_limit() / 2) return true;
    Lease lease = premises_.connections.take(user);
    if (!lease) return true;
    std::list<Visit> one;
    Visit& visit = one.emplace_back(std::move(connection), std::move(lease));
    visit.thread = std::jthread([this, &visit](const std::stop_token& stop) { entertain(visit, stop); });
    visits_.splice(visits_.end(), one);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }

  void entertain(Visit& visit, const std::stop_token& stop) try {
    pthread_setname_np(pthread_self(), "kestrel-guest");
    const std::stop_callback on_stop(stop, [&] { visit.connection.shut(); });
    const Welcome welcome{identity_, os::local_now(), grounds_.doors->is_daemon()};
    visit.connection.send(
        make_frame(ReplyKind::kResult, 0, welcome), [](Duration) { throw Broken(); },
        grounds_.bulletin_file.get());
    serve_guest(premises_, visit.connection, stop);
  } catch (const std::exception&) {
    visit.connection.shut();
    visit.ended = true;
  }

  const Grounds& grounds_;
  std::uint64_t identity_ = random_secret();
  Premises premises_;
  std::mutex mutex_;  ///< Guards `warning_`.
  std::string warning_;
  os::Descriptor stopping_{eventfd(0, EFD_CLOEXEC), "cannot make an event"};
  std::list<Visit> visits_;
  std::jthread thread_;
};

class HostingTerminal final : public runtime::OwnTerminal {
 public:
  /// It takes the grounds only once its terminal has started.
  HostingTerminal(const config::TerminalConfig& config, const TerminalOptions& options, Grounds& grounds)
      : OwnTerminal(config, options, grounds.folder,
                    {grounds.bulletin, &grounds.bulletin->head<Bulletin>().editions}),
        grounds_(std::move(grounds)),
        doorman_(*this, grounds_) {
    doorman_.start();
  }
  ~HostingTerminal() override { close(); }

  void close() override {
    const std::lock_guard lock(closing_);
    doorman_.stop();
    state()->editions->revoke(ChannelSet::every());
    OwnTerminal::close();
    grounds_.doors.reset();
    grounds_.folder.reset();
    grounds_.claim.reset();
  }

  bool hosts_pin_within(Timestamp from, Timestamp until) override {
    return doorman_.hosts_pin_within(from, until);
  }

  TerminalStatus status() override {
    TerminalStatus status = OwnTerminal::status();
    doorman_.describe(status);
    return status;
  }

 private:
  std::mutex closing_;
  Grounds grounds_;
  Doorman doorman_;
};

std::shared_ptr<runtime::StateFolder> take_folder(const config::TerminalConfig& config) try {
  auto folder = std::make_shared<runtime::StateFolder>(config.state_folder, config.feed);
  if (is_any_attended(path_doors(config)) || program_door(config).knock())
    throw InputError(config.state_folder.string() + " was deleted, but a terminal still runs on it");
  return folder;
} catch (const InputError& error) {
  throw FolderTaken(error.what());
}

/// Calls `take` again while it throws Taken, until the deadline.
template <class Taken>
auto take_by(Instant deadline, const auto& take) {
  for (;; std::this_thread::sleep_for(kHeartbeat / 2)) {
    try {
      return take();
    } catch (const Taken&) {
      if (os::local_now() >= deadline) throw;
    }
  }
}

}  // namespace

std::shared_ptr<runtime::OwnTerminal> run_terminal(const config::TerminalConfig& config,
                                                   const TerminalOptions& options) {
  if (options.sharing == Sharing::kPrivate)
    return std::make_shared<runtime::OwnTerminal>(config, options, take_folder(config),
                                                  std::make_shared<runtime::Editions>());
  const bool is_daemon = options.sharing == Sharing::kMachine;
  Grounds grounds{.claim = is_daemon ? claim_for_daemon(config) : std::nullopt};
  // A stand-in may have the folder or a unicast line. It leaves once it sees the claim or the doors.
  const Instant deadline = os::local_now() + (grounds.claim ? kLongestGivingWay : 0s);
  grounds.folder = take_by<FolderTaken>(deadline, [&] { return take_folder(config); });
  grounds.doors = std::make_unique<OpenDoors>(config, is_daemon);
  return take_by<os::PortTaken>(deadline,
                                [&] { return std::make_shared<HostingTerminal>(config, options, grounds); });
}

}  // namespace kestrel::sharing
