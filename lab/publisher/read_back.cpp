#include "lab/publisher/read_back.h"

#include <thread>

#include "lab/publisher/resp_connection.h"

namespace kestrel::lab {
namespace {

constexpr Duration kQuiet = std::chrono::seconds(5);
constexpr std::size_t kKeysAtOnce = 4000;

Digest digest_fields(const redisReply& hash, const Layout& layout) {
  Digest digest = 0;
  for (std::size_t index = 0; index + 1 < hash.elements; index += 2) {
    const std::size_t field = layout.index_of(text_of(*hash.element[index]));
    digest += digest_field(field, layout.digest(field, text_of(*hash.element[index + 1])));
  }
  return digest;
}

/// Nothing if the server refuses or goes quiet.
std::optional<std::vector<Digest>> read_back(const UdpAddress& server, const Layout& layout,
                                             const std::vector<std::string>& keys) {
  RespConnection connection(server);
  std::vector<Digest> records;
  std::size_t replies = 0;
  bool refused = false;
  Time last_news = now();
  const auto take_reply = [&](const redisReply& reply) {
    last_news = now();
    refused = refused || reply.type == REDIS_REPLY_ERROR;
    if (replies++ % 2 == 1) {
      records.back() += digest_fields(reply, layout);
      return;
    }
    const Digest key = digest_text(keys.at(records.size()));
    records.push_back(reply.integer == 1 ? digest_listed(key) + digest_field(layout.key_field(), key)
                                         : digest_absent(key));
  };
  for (std::size_t asked = 0; replies < 2 * keys.size();) {
    std::string commands;
    for (; asked < std::min(keys.size(), records.size() + kKeysAtOnce); ++asked) {
      append_command(commands, {"EXISTS", keys[asked]});
      append_command(commands, {"HGETALL", keys[asked]});
    }
    connection.queue(commands);
    const bool open = connection.exchange(std::chrono::milliseconds(100), take_reply);
    if (!open || refused || now() - last_news > kQuiet) return std::nullopt;
  }
  return records;
}

}  // namespace

bool is_serving(const UdpAddress& server, const Layout& layout) {
  return read_back(server, layout, {"0"}).has_value();
}

std::vector<std::string> record_read_backs(const std::vector<UdpAddress>& servers, const Layout& layout,
                                           const std::vector<std::string>& keys, EventWriter& log) {
  std::vector<std::string> troubles;
  const Time deadline = now() + std::chrono::seconds(60);
  for (std::uint32_t server = 0; server < servers.size(); ++server) {
    auto records = read_back(servers[server], layout, keys);
    while (!records && now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
      records = read_back(servers[server], layout, keys);
    }
    if (!records)
      troubles.push_back("server " + std::to_string(server + 1) + " answered no reads at the end");
    for (std::size_t index = 0; records && index < keys.size(); ++index) {
      log.write(ReadBack{server, keys[index], (*records)[index]});
    }
  }
  return troubles;
}

}  // namespace kestrel::lab
