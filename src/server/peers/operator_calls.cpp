#include "server/peers/operator_calls.h"

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "base/os/clock.h"
#include "server/peers/peer_calls.h"

namespace kestrel::peers {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr Duration kChangeTimeout = std::chrono::seconds(10);

Json status_of(const settings::ServerConfig& config, const settings::ServerAddress& server) {
  try {
    return Json::parse(PeerClient(config, server).ask(PeerRequest::kStatus, {}, kCallTimeout));
  } catch (const PeerError& error) {
    return {{"name", server.name},
            {"reachable", false},
            {"ready", false},
            {"role", nullptr},
            {"error", error.what()}};
  }
}

Json gather(const settings::ServerConfig& config) {
  std::vector<std::future<Json>> calls;
  calls.reserve(config.servers.size());
  for (const settings::ServerAddress& server : config.servers) {
    calls.push_back(std::async(std::launch::async, [&] { return status_of(config, server); }));
  }
  Json feed{{"broadcaster", nullptr}, {"epoch", 0}, {"healthy", false}, {"servers", Json::array()}};
  for (std::future<Json>& call : calls) feed["servers"].push_back(call.get());
  for (const Json& server : feed["servers"]) {
    if (server["role"] != "broadcaster" || server["broadcaster"] != server["name"]) continue;
    if (server["epoch"] < feed["epoch"]) continue;
    feed["broadcaster"] = server["name"];
    feed["epoch"] = server["epoch"];
    const bool all_ready = std::ranges::all_of(feed["servers"], [&](const Json& at) {
      return at["ready"] == true && at["lineage"] == server["lineage"];
    });
    feed["healthy"] = all_ready && server["on_air"] == true && server["refusing"].get<std::string>().empty();
  }
  return feed;
}

PeerClient broadcaster_in(const Json& feed, const settings::ServerConfig& config) {
  if (feed["broadcaster"].is_null()) throw PeerError("no server is broadcasting: see `kestrel status`");
  const auto name = feed["broadcaster"].get<std::string>();
  const auto server = std::ranges::find(config.servers, name, &settings::ServerAddress::name);
  if (server == config.servers.end())
    throw PeerError("the broadcaster, " + name + ", is not in these settings");
  return {config, *server};
}

void wait_until(const std::function<bool()>& done, const std::string& failure) {
  for (const Instant deadline = os::local_now() + kChangeTimeout; !done();) {
    if (os::local_now() > deadline) throw PeerError(failure);
    os::sleep_until(os::local_now() + std::chrono::milliseconds(50));
  }
}

Schema schema_of(PeerClient& server) {
  const Bytes bytes = server.ask(PeerRequest::kSchema, {}, kCallTimeout);
  Reader in(bytes);
  return read_schema(in);
}

}  // namespace

std::string feed_status(const settings::ServerConfig& config) { return gather(config).dump(2); }

std::string hand_over(const settings::ServerConfig& config, const std::string& successor) {
  const Json before = gather(config);
  if (before["broadcaster"] == successor) return successor;
  broadcaster_in(before, config).ask(PeerRequest::kHandOver, as_bytes(successor), kCallTimeout);
  Json after;
  wait_until([&] { return (after = gather(config))["epoch"] > before["epoch"]; },
             "no server has taken over: see `kestrel status`");
  auto name = after["broadcaster"].get<std::string>();
  if (!successor.empty() && name != successor) throw PeerError(name + " took over, and not " + successor);
  return name;
}

Schema add_fields(const settings::ServerConfig& config, const std::vector<Field>& fields) {
  PeerClient broadcaster = broadcaster_in(gather(config), config);
  Schema schema = schema_of(broadcaster);
  ++schema.version;
  std::vector<FieldIndex>& group = schema.groups.emplace_back();
  for (const Field& field : fields) {
    group.push_back(static_cast<FieldIndex>(schema.fields.size()));
    schema.fields.push_back(field);
  }
  check_schema(schema);
  Bytes bytes;
  Writer out(bytes);
  write_schema(out, schema);
  broadcaster.ask(PeerRequest::kExtendSchema, bytes, kCallTimeout);
  Schema present;
  wait_until([&] { return (present = schema_of(broadcaster)).version >= schema.version; },
             "the change has not committed: run the command again");
  present.fields.resize(std::min(present.fields.size(), schema.fields.size()));
  if (present.fields != schema.fields) throw PeerError("another change came first: run the command again");
  return schema;
}

}  // namespace kestrel::peers
