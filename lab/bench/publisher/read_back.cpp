#include "lab/bench/publisher/read_back.h"

#include <thread>

#include "lab/bench/publisher/resp_connection.h"

namespace kestrel::lab::publisher {
namespace {

constexpr Duration kQuiet = std::chrono::seconds(5);
constexpr std::size_t kKeysAtOnce = 4000;

workload::Digest digest_fields(const redisReply& hash, const workload::Layout& layout) {
  workload::Digest digest = 0;
  for (std::size_t index = 0; index + 1 < hash.elements; index += 2) {
    const std::size_t field = layout.index_of(text_of(*hash.element[index]));
    digest += workload::digest_field(field, layout.digest(field, text_of(*hash.element[index + 1])));
  }
  return digest;
}

/// Nothing if the server refuses or goes quiet.
std::optional<std::vector<workload::Digest>> read_back(const os::UdpAddress& server,
                                                       const workload::Layout& layout,
                                                       const std::vector<std::string>& keys) {
  RespConnection connection(server);
  std::vector<workload::Digest> records;
  std::size_t replies = 0;
  bool refused = false;
  recording::Time last_news = recording::now();
  const auto take_reply = [&](const redisReply& reply) {
    last_news = recording::now();
    refused = refused || reply.type == REDIS_REPLY_ERROR;
    if (replies++ % 2 == 1) {
      records.back() += digest_fields(reply, layout);
      return;
    }
    const workload::Digest key = workload::digest_text(keys.at(records.size()));
    records.push_back(reply.integer == 1
                          ? workload::digest_listed(key) + workload::digest_field(layout.key_field(), key)
                          : workload::digest_absent(key));
  };
  for (std::size_t asked = 0; replies < 2 * keys.size();) {
    std::string commands;
    for (; asked < std::min(keys.size(), records.size() + kKeysAtOnce); ++asked) {
      append_command(commands, {"EXISTS", keys[asked]});
      append_command(commands, {"HGETALL", keys[asked]});
    }
    connection.queue(commands);
    const bool open = connection.exchange(std::chrono::milliseconds(100), take_reply);
    if (!open || refused || recording::now() - last_news > kQuiet) return std::nullopt;
  }
  return records;
}

}  // namespace

bool is_serving(const os::UdpAddress& server, const workload::Layout& layout) {
  return read_back(server, layout, {"0"}).has_value();
}

std::vector<std::string> record_read_backs(const std::map<std::size_t, os::UdpAddress>& servers,
                                           const workload::Layout& layout,
                                           const std::vector<std::string>& keys,
                                           recording::EventWriter& log) {
  std::vector<std::string> troubles;
  const recording::Time deadline = recording::now() + std::chrono::seconds(60);
  for (const auto& [server, address] : servers) {
    auto records = read_back(address, layout, keys);
    while (!records && recording::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
      records = read_back(address, layout, keys);
    }
    if (!records)
      troubles.push_back("server " + std::to_string(server + 1) + " answered no reads at the end");
    for (std::size_t index = 0; records && index < keys.size(); ++index) {
      log.write(recording::ReadBack{static_cast<std::uint32_t>(server), keys[index], (*records)[index]});
    }
  }
  return troubles;
}

}  // namespace kestrel::lab::publisher
