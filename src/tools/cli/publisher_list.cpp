#include "tools/cli/publisher_list.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/status/feed_health.h"

namespace kestrel::cli {
namespace {

std::vector<publishers::Publisher> publishers_by_name(const publishers::PublisherTable& table) {
  std::vector<publishers::Publisher> all;
  for (const auto& [id, publisher] : table.rows) all.push_back(publisher);
  std::ranges::sort(all, {}, &publishers::Publisher::name);
  return all;
}

std::int64_t deadline_ms_of(const publishers::Publisher& publisher) {
  return publisher.silence_deadline.value_or(publishers::kDefaultDeadline) / std::chrono::milliseconds(1);
}

std::vector<std::string> heirs_of(const publishers::Publisher& publisher,
                                  const publishers::PublisherTable& table) {
  std::vector<std::string> names;
  for (const PublisherId id : publisher.heirs) {
    if (table.rows.contains(id)) names.push_back(table.rows.at(id).name);
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace

std::string publisher_line(const publishers::Publisher& publisher, const publishers::PublisherTable& table) {
  if (publisher.removed()) return publisher.name + ": removed, and named as silent\n";
  const auto& [prefixes, fields, may_list] = publisher.rights;
  std::vector<std::string> terms{
      prefixes.empty() ? "every key" : fmt::format("keys under {}", fmt::join(prefixes, ", ")),
      fields.empty() ? "every field" : fmt::format("fields {}", fmt::join(fields, ", ")),
      publisher.occasional ? "occasional" : fmt::format("silent after {} ms", deadline_ms_of(publisher))};
  if (!may_list) terms.emplace_back("lists no new key");
  if (const std::vector<std::string> heirs = heirs_of(publisher, table); !heirs.empty())
    terms.push_back(fmt::format("heirs {}", fmt::join(heirs, ", ")));
  if (publisher.credentials.size() > 1)
    terms.push_back(fmt::format("{} credentials", publisher.credentials.size()));
  return fmt::format("{}: {}\n", publisher.name, fmt::join(terms, "; "));
}

std::string publishers_lines(const publishers::PublisherTable& table) {
  if (table.is_open()) return "The feed has no publishers, so anybody on loopback may publish.\n";
  if (table.rows.empty()) return "The feed has no publishers left, so nobody may publish.\n";
  std::string text;
  for (const publishers::Publisher& publisher : publishers_by_name(table))
    text += publisher_line(publisher, table);
  return text;
}

std::string publishers_json(const publishers::PublisherTable& table) {
  status::Report list = status::Report::array();
  for (const publishers::Publisher& publisher : publishers_by_name(table)) {
    list.push_back({{"name", publisher.name},
                    {"removed", publisher.removed()},
                    {"credentials", publisher.credentials.size()},
                    {"key_prefixes", publisher.rights.key_prefixes},
                    {"fields", publisher.rights.fields},
                    {"may_list", publisher.rights.may_list},
                    {"heirs", heirs_of(publisher, table)},
                    {"occasional", publisher.occasional},
                    {"silence_deadline_ms",
                     publisher.occasional ? status::Report() : status::Report(deadline_ms_of(publisher))}});
  }
  return status::to_text(list, 2) + "\n";
}

}  // namespace kestrel::cli
