#include "server/cluster/etcd_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <sstream>

#include "base/config/address.h"
#include "base/os/file.h"
#include "base/os/udp_address.h"
#include "base/record/text.h"
#include "server/cluster/clogged_links.h"
#include "server/etcd_log/etcd_log.h"

namespace kestrel::cluster {

namespace {

constexpr off_t kMostOutputBytes = 8'000'000;
constexpr std::string_view kRevokedName = "revoked.pem";
constexpr int kLockDescriptor = 3;
constexpr std::uint32_t kOldestMinor = 4;
constexpr std::uint32_t kNewestMinor = 5;
/// For each minor version. Earlier ones may apply an entry before their disk holds it.
constexpr std::array<std::uint64_t, 2> kOldestPatches{21, 5};

/// etcd reads its certificates from files in its working folder.
void write_certificates(const std::filesystem::path& folder, const PeerCertificates& certificates) {
  os::write_file(folder / "authority.pem", as_bytes(certificates.authority), os::kPrivateFile);
  os::write_file(folder / "own.pem", as_bytes(certificates.own.certificate + certificates.own.key),
                 os::kPrivateFile);
}

/// A new leader steps down unless a quorum answers within this. The supervisor has just called the others.
Duration election_timeout(const ClusterSettings& settings) {
  Duration farthest = settings.round_trip;
  for (const config::ServerAddress& server : settings.members)
    farthest = std::max(farthest, longest_round_trip(server.supervisor_port));
  return std::clamp<Duration>(2 * farthest, std::chrono::milliseconds(200), std::chrono::seconds(2));
}

std::vector<std::string> command_line(const ClusterSettings& settings, const EtcdLaunch& launch) {
  const config::ServerAddress& self = settings.members[settings.self];
  return {
      launch.program.path, "--name=" + self.name, "--data-dir=" + launch.folder.string(),
      fmt::format("--listen-client-urls=unix://{}", etcd_log::kEtcdSocketName),
      fmt::format("--advertise-client-urls=unix://{}", etcd_log::kEtcdSocketName),
      "--enable-grpc-gateway=false",
      "--listen-peer-urls=https://" + listen_address(settings, self.etcd_peer_port),
      "--peer-client-cert-auth", "--peer-trusted-ca-file=authority.pem", "--peer-cert-file=own.pem",
      "--peer-key-file=own.pem", fmt::format("--peer-crl-file={}", kRevokedName),
      // The authority is the feed's own. A peer may call from an address that it does not listen on.
      "--experimental-peer-skip-client-san-verification", "--initial-advertise-peer-urls=" + launch.own_urls,
      "--initial-cluster=" + launch.members,
      fmt::format("--initial-cluster-state={}", launch.seeds ? "new" : "existing"),
      fmt::format("--initial-cluster-token={:x}", etcd_log::unique_number()),
      // etcd's own check refuses a learner while any voter is down, and for 5 s after any start.
      "--strict-reconfig-check=false", "--heartbeat-interval=20",
      fmt::format("--election-timeout={}", election_timeout(settings) / std::chrono::milliseconds(1)),
      "--pre-vote",
      // etcd keeps this many entries in memory, and 5,000 more.
      "--snapshot-count=1000", "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", etcd_log::kEtcdQuotaBytes),
      fmt::format("--{}backend-bbolt-freelist-type=map", launch.program.minor == 4 ? "experimental-" : ""),
      "--logger=zap", "--log-level=warn", "--log-outputs=stderr"};
}

struct ChildSetUp {
  pid_t parent;
  const char* folder;
  int output;
  int lock;
  char* const* arguments;
};

/// Runs in the parent's memory, so it makes nothing but system calls. Our environment is withheld, since
/// etcd would take settings and proxies from it.
[[noreturn]] void become_etcd(const ChildSetUp& set_up) {
  sigset_t none;
  sigemptyset(&none);
  // By default Go lets garbage double the heap, which would take a fast feed's to kMostLogMemory.
  std::array<char, 8> collect_early{"GOGC=70"};
  const std::array<char*, 2> environment{collect_early.data()};
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == set_up.parent && chdir(set_up.folder) == 0 &&
      dup2(set_up.output, STDOUT_FILENO) >= 0 && dup2(set_up.output, STDERR_FILENO) >= 0 &&
      dup2(set_up.lock, kLockDescriptor) >= 0 && fcntl(kLockDescriptor, F_SETFD, 0) == 0) {
    closefrom(kLockDescriptor + 1);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
    execve(set_up.arguments[0], set_up.arguments, environment.data());
  }
  _exit(EXIT_FAILURE);
}

/// fork would stall the server while it copied gigabytes of page tables, and posix_spawn cannot tie the
/// child's life to ours.
[[gnu::noinline]] pid_t spawn(const ChildSetUp& set_up) {
  const pid_t child = vfork();          // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (child == 0) become_etcd(set_up);  // NOLINT(clang-analyzer-unix.Vfork)
  if (child < 0) os::throw_errno("cannot start etcd");
  return child;
}

pid_t spawn(std::vector<std::string> command, const std::filesystem::path& folder,
            const os::Descriptor& output, const os::Descriptor& lock) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  return spawn({getpid(), folder.c_str(), output.get(), lock.get(), arguments.data()});
}

void await_end(pid_t child) {
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
}

std::filesystem::path search_path() {
  const char* const path = secure_getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    const auto program = std::filesystem::path(folder) / "etcd";
    if (access(program.c_str(), X_OK) == 0) return absolute(program);
  }
  throw InputError("etcd is not on the PATH: install the package etcd-server");
}

std::string first_line_of_version(const std::filesystem::path& program) {
  const os::Descriptor output(memfd_create("etcd version", MFD_CLOEXEC), "cannot ask etcd for its version");
  await_end(spawn({program, "--version"}, "/", output, output));
  std::string text(200, '\0');
  text.resize(std::max<ssize_t>(pread(output.get(), text.data(), text.size(), 0), 0));
  return text.substr(0, text.find('\n'));
}

}  // namespace

EtcdProcess::EtcdProcess(const ClusterSettings& settings, const LogFolder& home, const EtcdLaunch& launch)
    : command_(command_line(settings, launch)),
      folder_(launch.folder),
      lock_(home.lock()),
      output_(open((home.path() / "etcd.log").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600),
              "cannot open etcd.log in " + home.path().string()) {
  write_certificates(launch.folder, settings.certificates);
  refuse(settings.revoked());
  id_ = spawn(command_, folder_, output_, lock_);
}

void EtcdProcess::refuse(const Serials& revoked) {
  // etcd reads the file at each handshake.
  os::write_file(folder_ / kRevokedName, as_bytes(make_revocation_list(revoked)), os::kPrivateFile);
  refused_ = revoked;
}

bool EtcdProcess::has_taken_snapshot() const {
  bool noted = false;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(folder_ / "member" / "snap", absent)) {
    if (file.path().string().ends_with(".snap.db")) return false;
    noted = noted || file.path().extension() == ".snap";
  }
  return noted;
}

EtcdProcess::Copy EtcdProcess::copy() const {
  Copy copy;
  std::error_code gone;
  for (const auto& file : std::filesystem::directory_iterator(folder_ / "member" / "snap", gone)) {
    if (const std::uintmax_t bytes = file.file_size(gone); !gone) copy.bytes += bytes;
    copy.receives_snapshot = copy.receives_snapshot || file.path().filename().string().starts_with("tmp");
  }
  return copy;
}

void EtcdProcess::restart() {
  end();
  remove(folder_ / etcd_log::kEtcdSocketName);
  id_ = spawn(command_, folder_, output_, lock_);
}

std::uint64_t EtcdProcess::memory_bytes() const {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::uint64_t of_files = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/statm", id_)) >> mapped >> resident >> of_files)) return 0;
  return (resident - std::min(resident, of_files)) * static_cast<std::uint64_t>(getpagesize());
}

EtcdProcess::~EtcdProcess() { end(); }

void EtcdProcess::end() {
  if (id_ == 0) return;
  kill(id_, SIGKILL);
  await_end(std::exchange(id_, 0));
}

bool EtcdProcess::is_running() {
  if (lseek(output_.get(), 0, SEEK_END) > kMostOutputBytes && ftruncate(output_.get(), 0) != 0) {
    os::throw_errno("cannot shorten etcd.log");
  }
  if (id_ != 0 && waitpid(id_, nullptr, WNOHANG) != 0) id_ = 0;
  return id_ != 0;
}

EtcdProgram find_etcd() {
  EtcdProgram program{search_path()};
  const std::string heading = first_line_of_version(program.path);
  for (program.minor = kOldestMinor; program.minor <= kNewestMinor; ++program.minor) {
    const std::string start = fmt::format("etcd Version: 3.{}.", program.minor);
    if (heading.starts_with(start) && std::strtoull(heading.c_str() + start.size(), nullptr, 10) >=
                                          kOldestPatches.at(program.minor - kOldestMinor))
      return program;
  }
  throw InputError(
      fmt::format("{0} --version says {1}. A server reads etcd's files, and knows only those of 3.{2} and "
                  "3.{3}. It relies on their syncs from 3.{2}.{4} and 3.{3}.{5} on: "
                  "put one of these first on the PATH",
                  program.path.string(), in_quotes(heading), kOldestMinor, kNewestMinor,
                  kOldestPatches.front(), kOldestPatches.back()));
}

void require_reachable_name(const ClusterSettings& settings) {
  const auto address_of = [](const std::string& host) -> std::string {
    try {
      return os::UdpAddress::parse(host + ":1").host_text();
    } catch (const InputError&) {
      return "";
    }
  };
  const std::string& host = settings.members[settings.self].host;
  if (settings.listen_host != host || config::is_loopback(host)) return;
  const std::string own = address_of(host);
  const auto is_elsewhere = [&](const config::ServerAddress& other) {
    const std::string address = address_of(other.host);
    return !address.empty() && !config::is_loopback(address);
  };
  if (!config::is_loopback(own) || std::ranges::none_of(settings.members, is_elsewhere)) return;
  throw InputError(
      fmt::format("this machine resolves {} to the loopback address {}, where no other server could reach "
                  "it. Give that name "
                  "its real address in /etc/hosts, or set listen_host = \"0.0.0.0\"",
                  host, own));
}

std::string peer_url(const ClusterSettings& settings, std::size_t server) {
  const config::ServerAddress& member = settings.members[server];
  return fmt::format("https://{}:{}", member.host, member.etcd_peer_port);
}

std::vector<std::string> spell_for_joining(const std::string& url,
                                           const etcdserverpb::MemberListResponse& members) {
  std::vector<std::string> urls{url};
  while (std::ranges::count(members.members(), std::ssize(urls), &etcdserverpb::Member::peer_urls_size) > 0)
    urls.push_back(std::string(url).insert(url.find("//") + 2, fmt::format("{}@", urls.size())));
  return urls;
}

std::string listen_address(const ClusterSettings& settings, std::uint16_t port) {
  const std::string& host =
      settings.listen_host.empty() ? settings.members[settings.self].host : settings.listen_host;
  return os::UdpAddress::parse(fmt::format("{}:{}", host, port)).text();
}

}  // namespace kestrel::cluster
