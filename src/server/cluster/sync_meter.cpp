#include "server/cluster/sync_meter.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "base/os/file.h"
#include "server/etcd_log/etcd_client.h"

namespace kestrel::cluster {
namespace {

/// With HTTP/1.0 the reply is plain text that ends with the connection.
std::string fetch_metrics(const std::filesystem::path& member_folder) {
  constexpr std::string_view kRequest = "GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n";
  const timeval patience{.tv_usec = 500'000};
  const os::Descriptor folder = os::open_for_reading(member_folder);
  const os::Descriptor member(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0),
                              "cannot ask etcd for its figures");
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", folder.get(), etcd_log::kEtcdSocketName);
  for (const int wait : {SO_SNDTIMEO, SO_RCVTIMEO})
    setsockopt(member.get(), SOL_SOCKET, wait, &patience, sizeof patience);
  std::string text;
  if (connect(member.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      send(member.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) < 0)
    return text;
  std::array<char, 16384> part{};
  for (ssize_t got = 0; (got = recv(member.get(), part.data(), part.size(), 0)) > 0;)
    text.append(part.data(), got);
  return text;
}

double sync_figure(const std::string& metrics, std::string_view suffix) {
  const std::string label = fmt::format("\netcd_disk_wal_fsync_duration_seconds_{} ", suffix);
  const std::size_t at = metrics.find(label);
  return at == std::string::npos ? 0 : std::strtod(metrics.c_str() + at + label.size(), nullptr);
}

}  // namespace

std::optional<Duration> SyncMeter::measure() {
  const std::string metrics = fetch_metrics(folder_);
  const double syncs = sync_figure(metrics, "count");
  if (syncs <= syncs_) return std::nullopt;
  const double total = sync_figure(metrics, "sum");
  const double spent = total - std::exchange(seconds_, total);
  return from_seconds(spent / (syncs - std::exchange(syncs_, syncs)));
}

}  // namespace kestrel::cluster
