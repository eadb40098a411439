#include "tools/admin/operator_calls.h"

#include <algorithm>

#include "base/os/clock.h"
#include "server/sequencer/controls.h"
#include "server/status/server_reports.h"
#include "tools/admin/seat_changes.h"

namespace kestrel::admin {
namespace {

using peers::PeerClient;
using peers::PeerError;
using peers::PeerRequest;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr Duration kChangeTimeout = std::chrono::seconds(10);

status::Report gather(const settings::ServerConfig& config) {
  return status::feed_status(status::seek_broadcaster(config));
}

PeerClient broadcaster_in(const status::Report& feed, const settings::ServerConfig& config) {
  if (feed["broadcaster"].is_null()) throw PeerError("no server is broadcasting: see `kestrel status`");
  const auto name = feed["broadcaster"].get<std::string>();
  const auto server = std::ranges::find(config.servers, name, &settings::ServerAddress::name);
  if (server == config.servers.end())
    throw PeerError("the broadcaster, " + name + ", is not in these settings");
  return {config, *server};
}

bool comes_true(const std::function<bool()>& done, Duration timeout = kChangeTimeout) {
  for (const Instant deadline = os::local_now() + timeout; !done();) {
    if (os::local_now() > deadline) return false;
    os::sleep_until(os::local_now() + kPollInterval);
  }
  return true;
}

void wait_until(const std::function<bool()>& done, const std::string& failure) {
  if (!comes_true(done)) throw PeerError(failure);
}

/// Waits out a takeover.
status::Report gather_with_broadcaster(const settings::ServerConfig& config) {
  status::Report feed;
  comes_true([&] { return !(feed = gather(config))["broadcaster"].is_null(); });
  return feed;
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

/// Gives what `call` makes of the broadcaster. After a failure it calls again for a while, since the same
/// server or another may take over.
template <typename Call>
auto call_broadcaster(const settings::ServerConfig& config, const Call& call) {
  for (std::optional<Instant> deadline;; os::sleep_until(os::local_now() + kPollInterval)) {
    try {
      PeerClient broadcaster = broadcaster_in(gather(config), config);
      return call(broadcaster);
    } catch (const PeerError&) {
      if (!deadline) deadline = os::local_now() + kChangeTimeout;
      if (os::local_now() > *deadline) throw;
    }
  }
}

/// A change passes the same gate as a publisher's batch: none is offered while too few servers follow the
/// log, and none is confirmed before enough of them hold it.
void make_saved_change(const settings::ServerConfig& config, const std::function<void()>& commit) {
  const auto await_saved = [](PeerClient& server) {
    return server.ask(PeerRequest::kAwaitSaved, {}, kChangeTimeout);
  };
  const Bytes origin = call_broadcaster(config, await_saved);
  commit();
  try {
    if (call_broadcaster(config, await_saved) == origin) return;
  } catch (const PeerError& error) {
    throw PeerError(std::string("the change has been made, but may yet be lost: ") + error.what());
  }
  throw PeerError("the feed has been restored meanwhile, which may have undone the change: run this again");
}

bool is_frozen_on(PeerClient& server) {
  return status::Report::parse(server.ask(PeerRequest::kStatus, {}, kCallTimeout)).value("frozen", false);
}

/// The broadcaster would drop the change without a word.
void make_change(const settings::ServerConfig& config, const std::function<void()>& commit) {
  make_saved_change(config, [&] {
    if (call_broadcaster(config, is_frozen_on)) throw InputError(std::string(sequencer::kFrozenForRebuild));
    commit();
  });
}

/// Gives the table once it has the revision of `wanted`, by this change or by another. Only one offer of a
/// revision can commit, so it is safe to make one again.
publishers::PublisherTable offer_publishers(PeerClient& broadcaster, const publishers::PublisherTable& basis,
                                            const publishers::PublisherTable& wanted) {
  Bytes bytes;
  Writer out(bytes);
  publishers::write_table(out, wanted);
  publishers::write_table(out, basis);
  const Bytes objection = broadcaster.ask(PeerRequest::kChangePublishers, bytes, kChangeTimeout);
  if (!objection.empty()) throw InputError(std::string(as_text(objection)));
  publishers::PublisherTable present;
  const auto is_decided = [&] {
    return (present = publishers_of(broadcaster, kChangeTimeout)).revision >= wanted.revision;
  };
  if (comes_true(is_decided, kCallTimeout)) return present;
  throw PeerError(
      "the change has not committed yet: see `kestrel publisher list`, and run the command again");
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

LiveSeats seats_of(PeerClient& server, bool with_rows) {
  const Bytes bytes = server.ask(PeerRequest::kSeats, Bytes(with_rows ? 0 : 1), kChangeTimeout);
  Reader in(bytes);
  return {seats::read_seat_state(in), {in.varint(), in.varint()}};
}

Schema commit_schema(const settings::ServerConfig& config,
                     const std::function<Schema(const Schema&)>& change) {
  PeerClient broadcaster = broadcaster_in(gather_with_broadcaster(config), config);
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
  return present;
}

void commit_publishers(const settings::ServerConfig& config,
                       const std::function<void(publishers::PublisherTable&)>& change) {
  call_broadcaster(config, [&](PeerClient& broadcaster) {
    for (publishers::PublisherTable present = publishers_of(broadcaster, kChangeTimeout);;) {
      publishers::PublisherTable wanted = present;
      change(wanted);
      if (wanted == present) return;
      ++wanted.revision;
      if ((present = offer_publishers(broadcaster, present, wanted)) == wanted) return;
    }
  });
}

seats::SeatState commit_seats(const settings::ServerConfig& config,
                              const std::function<void(const seats::SeatState&, seats::SeatChange&)>& fill) {
  return call_broadcaster(config, [&](PeerClient& broadcaster) {
    for (seats::SeatState present = seats_of(broadcaster, true).state;;) {
      seats::SeatChange change = new_seat_change(config);
      change.number = present.changes + 1;
      fill(present, change);
      if (!present.can_grant() && std::ranges::any_of(change.grants, [&](const seats::Grant& grant) {
            return !present.package_of(grant.seat).covers(grant.channels);
          })) {
        if (!comes_true([&] { return seats_of(broadcaster, false).state.can_grant(); },
                        10 * seats::kKeyNotice))
          throw InputError("so many grants in a row must wait for a new key: run the command again");
        present = seats_of(broadcaster, true).state;
        continue;
      }
      broadcaster.ask(PeerRequest::kChangeSeats, seats::encode_seat_change(change), kChangeTimeout);
      if (!comes_true([&] { return seats_of(broadcaster, false).state.changes >= change.number; },
                      3 * kCallTimeout))
        throw PeerError("the change has not committed yet: run the command again");
      present = seats_of(broadcaster, true).state;
      if (present.last_change == cipher::name_of(change.seed)) return present;
    }
  });
}

}  // namespace

PeerClient present_broadcaster(const settings::ServerConfig& config) {
  return broadcaster_in(gather(config), config);
}

std::string hand_over(const settings::ServerConfig& config, const std::string& successor) {
  const status::Report before = gather_with_broadcaster(config);
  if (before["broadcaster"] == successor) return successor;
  broadcaster_in(before, config).ask(PeerRequest::kHandOver, as_bytes(successor), kCallTimeout);
  status::Report after;
  wait_until([&] { return (after = gather(config))["epoch"] > before["epoch"]; },
             "no server has taken over: see `kestrel status`");
  auto name = after["broadcaster"].get<std::string>();
  if (!successor.empty() && name != successor) throw PeerError(name + " took over, and not " + successor);
  return name;
}

Schema live_schema(const settings::ServerConfig& config) { return call_broadcaster(config, schema_of); }

Schema change_schema(const settings::ServerConfig& config,
                     const std::function<Schema(const Schema&)>& change) {
  Schema schema;
  make_change(config, [&] { schema = commit_schema(config, change); });
  wait_for_standbys(config, schema);
  return schema;
}

void await_filling(const settings::ServerConfig& config, ChannelIndex channel) {
  const auto is_filling = [&] {
    const ChannelTable channels = live_schema(config).channels;
    if (channel >= channels.names.size())
      throw PeerError("a restore has taken the channel away: run this again");
    return channels.filling().has(channel);
  };
  while (is_filling()) os::sleep_until(os::local_now() + std::chrono::milliseconds(250));
}

publishers::PublisherTable live_publishers(const settings::ServerConfig& config) {
  return call_broadcaster(config, [](PeerClient& server) { return publishers_of(server, kChangeTimeout); });
}

void change_publishers(const settings::ServerConfig& config,
                       const std::function<void(publishers::PublisherTable&)>& change) {
  make_change(config, [&] { commit_publishers(config, change); });
  wait_for_logins(config);
}

bool is_feed_frozen(const settings::ServerConfig& config) { return call_broadcaster(config, is_frozen_on); }

bool set_frozen(const settings::ServerConfig& config, bool is_frozen) {
  bool was_frozen = false;
  make_saved_change(config, [&] {
    was_frozen = call_broadcaster(config, is_frozen_on);
    call_broadcaster(config, [&](PeerClient& broadcaster) {
      broadcaster.ask(PeerRequest::kFreeze, Bytes{is_frozen ? std::uint8_t{1} : std::uint8_t{0}},
                      kCallTimeout);
      if (!comes_true([&] { return is_frozen_on(broadcaster) == is_frozen; }, kCallTimeout))
        throw PeerError("the change has not committed yet: run the command again");
    });
  });
  return was_frozen;
}

LiveSeats live_seats(const settings::ServerConfig& config) {
  return call_broadcaster(config, [](PeerClient& server) { return seats_of(server, true); });
}

seats::SeatState change_seats(const settings::ServerConfig& config,
                              const std::function<void(const seats::SeatState&, seats::SeatChange&)>& fill) {
  seats::SeatState state;
  make_change(config, [&] { state = commit_seats(config, fill); });
  return state;
}

void await_seats(const settings::ServerConfig& config, const seats::SeatState& state) {
  const auto is_in_force = [&](seats::SeatState later) {
    later.lost_at = state.lost_at;
    return later.is_settled();
  };
  while (!is_in_force(
      call_broadcaster(config, [](PeerClient& server) { return seats_of(server, false).state; })))
    os::sleep_until(os::local_now() + std::chrono::milliseconds(250));
}

}  // namespace kestrel::admin
