#include "base/config/server_list.h"

#include <algorithm>

#include "base/os/checked_file.h"

namespace kestrel::config {
namespace {

constexpr os::FileFormat kServerListFormat{"server list", 1};

}  // namespace

std::optional<ServerAddress> find_server(const std::vector<ServerAddress>& servers, std::string_view name) {
  const auto found = std::ranges::find(servers, name, &ServerAddress::name);
  return found == servers.end() ? std::nullopt : std::optional(*found);
}

std::optional<std::size_t> ServerList::place_of(std::string_view name) const {
  const auto found = std::ranges::find(servers, name, &ServerAddress::name);
  return found == servers.end() ? std::nullopt : std::optional<std::size_t>(found - servers.begin());
}

std::vector<std::string> ServerList::names() const {
  std::vector<std::string> all;
  std::ranges::transform(servers, std::back_inserter(all), &ServerAddress::name);
  return all;
}

std::string encode_server_list(const ServerList& list) {
  Bytes bytes;
  Writer out(bytes);
  out.varint(list.revision);
  out.varint(list.servers.size());
  for (const ServerAddress& server : list.servers) {
    out.text(server.name);
    out.text(server.host);
    out.text(server.site);
    for (const auto& [key, port] : kServerPorts) out.fixed(server.*port);
  }
  return std::string(as_text(bytes));
}

ServerList decode_server_list(std::string_view bytes) {
  if (bytes.empty()) return {};
  Reader in(as_bytes(bytes));
  ServerList list{in.varint()};
  list.servers.resize(in.bounded(kMostServers));
  for (ServerAddress& server : list.servers) {
    server.name = in.text();
    server.host = in.text();
    server.site = in.text();
    for (const auto& [key, port] : kServerPorts) server.*port = in.fixed<std::uint16_t>();
  }
  return list;
}

ServerList read_server_list(const std::filesystem::path& file) {
  try {
    return decode_server_list(as_text(os::read_checked_file(file, kServerListFormat)));
  } catch (const std::runtime_error&) {
    return {};
  }
}

void write_server_list(const std::filesystem::path& file, const ServerList& list) {
  os::write_checked_file(file, kServerListFormat, as_bytes(encode_server_list(list)));
}

}  // namespace kestrel::config
