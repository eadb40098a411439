#include "lab/bench/run/feed_options.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "lab/workload/valuation.h"

namespace kestrel::lab::bench {

CommandLine workload_options(const std::filesystem::path& workload, const workload::LinkProfile& link) {
  CommandLine options = {"--records=" + (workload / "records.csv").string(),
                         "--date-format=nanoseconds",
                         "--overrule=multiplier",  // Made-up names may look like anything.
                         fmt::format("--rate={}", link.rate_bits_per_second),
                         fmt::format("--max-packet-bytes={}", link.max_packet_bytes),
                         fmt::format("--cache-bytes={}", link.terminal_cache_bytes)};
  if (const auto file = workload / "popularity.csv"; exists(file))
    options.push_back("--popularity=" + file.string());
  if (link.channels.count() == 1) return options;
  for (const workload::TerminalGroup& group : link.groups) {
    const auto& channels = group.channels.empty() ? link.channels.names : group.channels;
    options.push_back(fmt::format("--terminal={}={}", fmt::join(channels, ","), group.cache_bytes));
  }
  return options;
}

std::filesystem::path write_whole_schema(const std::filesystem::path& workload, const ChannelTable& table,
                                         std::filesystem::path file) {
  using Json = nlohmann::ordered_json;
  Json schema = Json::parse(std::ifstream(workload / "schema.json"));
  if (const std::filesystem::path rules = workload::valuation_file(workload); exists(rules))
    schema["valuation"] = Json::parse(std::ifstream(rules));
  if (table.count() > 1) {
    Json& channels = schema["channels"] = nullptr;
    for (const std::string& name : table.names) channels.push_back({{"name", name}});
    channels[kRestChannel]["prefixes"].push_back("");
    for (const KeyRoute& route : table.routes) channels[route.channel]["prefixes"].push_back(route.prefix);
  }
  std::ofstream(file) << schema;
  return file;
}

}  // namespace kestrel::lab::bench
