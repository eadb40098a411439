#include "tools/admin/operator_calls.h"

#include <algorithm>

#include "base/os/clock.h"
#include "server/peers/peer_calls.h"
#include "server/status/server_reports.h"

namespace kestrel::admin {
namespace {

using peers::PeerClient;
using peers::PeerError;
using peers::PeerRequest;

constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr Duration kChangeTimeout = std::chrono::seconds(10);

status::Report gather(const settings::ServerConfig& config) {
  return status::feed_status(status::gather_reports(config));
}

PeerClient broadcaster_in(const status::Report& feed, const settings::ServerConfig& config) {
  if (feed["broadcaster"].is_null()) throw PeerError("no server is broadcasting: see `kestrel status`");
  const auto name = feed["broadcaster"].get<std::string>();
  const auto server = std::ranges::find(config.servers, name, &settings::ServerAddress::name);
  if (server == config.servers.end())
    throw PeerError("the broadcaster, " + name + ", is not in these settings");
  return {config, *server};
}

bool comes_true(const std::function<bool()>& done) {
  for (const Instant deadline = os::local_now() + kChangeTimeout; !done();) {
    if (os::local_now() > deadline) return false;
    os::sleep_until(os::local_now() + std::chrono::milliseconds(50));
  }
  return true;
}

void wait_until(const std::function<bool()>& done, const std::string& failure) {
  if (!comes_true(done)) throw PeerError(failure);
}

Schema schema_of(PeerClient& server) {
  const Bytes bytes = server.ask(PeerRequest::kSchema, {}, kCallTimeout);
  Reader in(bytes);
  return read_schema(in);
}

/// Each server checks writes against its own copy of the schema. The change stands even if one lags.
void wait_for_standbys(const settings::ServerConfig& config, const Schema& schema) {
  const auto has_it = [&](const settings::ServerAddress& address) {
    try {
      PeerClient server(config, address);
      return schema_of(server).version >= schema.version;
    } catch (const PeerError&) {
      return true;  // It will catch up before it takes a write.
    }
  };
  comes_true([&] { return std::ranges::all_of(config.servers, has_it); });
}

publishers::PublisherTable publishers_of(PeerClient& server, Duration timeout) {
  const Bytes bytes = server.ask(PeerRequest::kPublishers, {}, timeout);
  Reader in(bytes);
  return publishers::read_table(in);
}

struct BroadcastersTable {
  std::unique_ptr<PeerClient> server;
  status::Report epoch;
  publishers::PublisherTable table;
};

BroadcastersTable broadcasters_table(const settings::ServerConfig& config, Duration timeout) {
  const status::Report feed = gather(config);
  auto server = std::make_unique<PeerClient>(broadcaster_in(feed, config));
  publishers::PublisherTable table = publishers_of(*server, timeout);
  return {std::move(server), feed["epoch"], std::move(table)};
}

bool find_broadcaster_again(const settings::ServerConfig& config, BroadcastersTable& live) {
  return comes_true([&] {
    try {
      live = broadcasters_table(config, kCallTimeout);
      return true;
    } catch (const PeerError&) {
      return false;
    }
  });
}

/// Gives the table once it has the revision of `wanted`, by this change or by another.
publishers::PublisherTable offer_publishers(PeerClient& broadcaster,
                                            const publishers::PublisherTable& wanted) {
  Bytes bytes;
  Writer out(bytes);
  publishers::write_table(out, wanted);
  broadcaster.ask(PeerRequest::kChangePublishers, bytes, kChangeTimeout);
  publishers::PublisherTable present;
  wait_until(
      [&] { return (present = publishers_of(broadcaster, kChangeTimeout)).revision >= wanted.revision; },
      "the change has not committed yet: see `kestrel publisher list`, and run the command again");
  return present;
}

/// A server answers once it has applied what is committed, and so knows every new credential.
void wait_for_logins(const settings::ServerConfig& config) {
  for (const settings::ServerAddress& address : config.servers) {
    try {
      PeerClient server(config, address);
      publishers_of(server, kCallTimeout);
    } catch (const PeerError&) {
      continue;  // The change stands, and the broadcaster holds this one's writes to it.
    }
  }
}

}  // namespace

std::string hand_over(const settings::ServerConfig& config, const std::string& successor) {
  const status::Report before = gather(config);
  if (before["broadcaster"] == successor) return successor;
  broadcaster_in(before, config).ask(PeerRequest::kHandOver, as_bytes(successor), kCallTimeout);
  status::Report after;
  wait_until([&] { return (after = gather(config))["epoch"] > before["epoch"]; },
             "no server has taken over: see `kestrel status`");
  auto name = after["broadcaster"].get<std::string>();
  if (!successor.empty() && name != successor) throw PeerError(name + " took over, and not " + successor);
  return name;
}

Schema live_schema(const settings::ServerConfig& config) {
  PeerClient broadcaster = broadcaster_in(gather(config), config);
  return schema_of(broadcaster);
}

Schema change_schema(const settings::ServerConfig& config,
                     const std::function<Schema(const Schema&)>& change) {
  PeerClient broadcaster = broadcaster_in(gather(config), config);
  Schema present = schema_of(broadcaster);
  Schema wanted = change(present);
  if (wanted == present) return present;
  ++wanted.version;
  Bytes bytes;
  Writer out(bytes);
  write_schema(out, wanted);
  broadcaster.ask(PeerRequest::kExtendSchema, bytes, kCallTimeout);
  wait_until([&] { return (present = schema_of(broadcaster)).version >= wanted.version; },
             "the change has not committed: run the command again");
  if (present != wanted) throw PeerError("another change came at the same time: see `kestrel schema`");
  wait_for_standbys(config, present);
  return present;
}

publishers::PublisherTable live_publishers(const settings::ServerConfig& config) {
  return broadcasters_table(config, kChangeTimeout).table;
}

void change_publishers(const settings::ServerConfig& config,
                       const std::function<void(publishers::PublisherTable&)>& change) {
  BroadcastersTable live = broadcasters_table(config, kChangeTimeout);
  for (bool offered = false;; offered = true) {
    publishers::PublisherTable wanted = live.table;
    change(wanted);
    if (wanted == live.table && !offered) return;
    if (wanted == live.table) break;
    ++wanted.revision;
    try {
      live.table = offer_publishers(*live.server, wanted);
    } catch (const PeerError&) {
      // In a later epoch the offer has either committed or lapsed, and the table shows which.
      const status::Report epoch = live.epoch;
      if (!find_broadcaster_again(config, live) || live.epoch == epoch) throw;
    }
    if (live.table == wanted) break;
  }
  wait_for_logins(config);
}

}  // namespace kestrel::admin
