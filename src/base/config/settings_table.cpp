#include "base/config/settings_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <sstream>

namespace kestrel::config {

struct SettingsTable::Place {
  std::filesystem::path file;
  std::shared_ptr<const toml::table> root;
  const toml::table* table = nullptr;
  std::string prefix;  ///< Such as "air.".

  [[nodiscard]] std::shared_ptr<const Place> within(std::string_view key, const toml::table* inner) const {
    return std::make_shared<Place>(Place{file, root, inner, fmt::format("{}{}.", prefix, key)});
  }
};

namespace {
constexpr std::size_t kMaxSettingsBytes = 1 << 20;
}  // namespace

SettingsTable SettingsTable::load(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  std::string text(kMaxSettingsBytes + 1, '\0');
  if (stream) stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!stream.is_open() || stream.bad()) {
    throw InputError(
        fmt::format("cannot read {}: {}", file.string(), std::generic_category().message(errno)));
  }
  text.resize(static_cast<std::size_t>(stream.gcount()));
  return parse(text, file);
}

SettingsTable SettingsTable::parse(std::string_view text, const std::filesystem::path& file) {
  if (text.size() > kMaxSettingsBytes) {
    throw InputError(
        fmt::format("{}: a settings file may have {} bytes at most", file.string(), kMaxSettingsBytes));
  }
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw InputError(fmt::format("{}: the file is UTF-16. Save it as UTF-8", file.string()));
  }
  try {
    auto root = std::make_shared<const toml::table>(toml::parse(text));
    return SettingsTable(std::make_shared<Place>(Place{file, root, root.get(), ""}));
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

bool SettingsTable::has(std::string_view key) const { return place_->table->contains(key); }

std::string SettingsTable::text(std::string_view key, std::optional<std::string> fallback) const {
  if (!has(key) && fallback) return *fallback;
  const auto value = (*place_->table)[key].value_exact<std::string>();
  if (!value) refuse_value(key, "text in quotes");
  return *value;
}

std::vector<std::string> SettingsTable::texts(std::string_view key) const {
  if (!has(key)) return {};
  const toml::array* array = (*place_->table)[key].as_array();
  if (array == nullptr ||
      !std::all_of(array->begin(), array->end(), [](auto& item) { return item.is_string(); })) {
    refuse_value(key, R"(a list of texts, such as ["a", "b"])");
  }
  std::vector<std::string> items;
  for (const toml::node& item : *array) items.push_back(item.as_string()->get());
  return items;
}

std::int64_t SettingsTable::integer(std::string_view key, std::int64_t least, std::int64_t most,
                                    std::optional<std::int64_t> fallback) const {
  if (!has(key) && fallback) return *fallback;
  const auto value = (*place_->table)[key].value_exact<std::int64_t>();
  if (!value || *value < least || *value > most) {
    refuse_value(key, fmt::format("a whole number from {} to {}", least, most));
  }
  return *value;
}

double SettingsTable::real(std::string_view key, double least, double most, double fallback) const {
  if (!has(key)) return fallback;
  const auto value = (*place_->table)[key].value<double>();
  const bool in_range = value && *value >= least && *value <= most;
  if (!in_range) refuse_value(key, fmt::format("a number from {} to {}", least, most));
  return *value;
}

bool SettingsTable::flag(std::string_view key, bool fallback) const {
  if (!has(key)) return fallback;
  const auto value = (*place_->table)[key].value_exact<bool>();
  if (!value) refuse_value(key, "true or false");
  return *value;
}

Duration SettingsTable::milliseconds(std::string_view key, Duration most, Duration fallback) const {
  if (!has(key)) return fallback;
  const std::chrono::duration<double, std::milli> count(real(key, 0, seconds(most) * 1000, 0));
  return std::chrono::round<Duration>(count);
}

std::filesystem::path SettingsTable::path(std::string_view key, std::optional<std::string> fallback) const {
  const std::string spelled = text(key, std::move(fallback));
  if (spelled.empty()) refuse_value(key, "a path");
  return (std::filesystem::absolute(place_->file).parent_path() / spelled).lexically_normal();
}

HostPort SettingsTable::address(std::string_view key) const {
  const std::string spelled = text(key);
  try {
    return HostPort::parse(spelled);
  } catch (const InputError& error) {
    refuse(key, error.what());
  }
}

std::vector<HostPort> SettingsTable::addresses(std::string_view key) const {
  const std::vector<std::string> spelled = texts(key);
  std::vector<HostPort> parsed(spelled.size());
  try {
    std::ranges::transform(spelled, parsed.begin(), HostPort::parse);
  } catch (const InputError& error) {
    refuse(key, error.what());
  }
  return parsed;
}

void SettingsTable::hex(std::string_view key, std::span<std::uint8_t> bytes) const {
  const std::string digits = text(key);
  if (digits.size() != 2 * bytes.size()) {
    refuse(key, fmt::format("wanted {} hexadecimal digits, found {}", 2 * bytes.size(), digits.size()));
  }
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const char* pair = &digits[2 * index];
    if (std::from_chars(pair, pair + 2, bytes[index], 16).ptr != pair + 2) {
      refuse(key,
             fmt::format("wanted hexadecimal digits, found something else near position {}", 2 * index + 1));
    }
  }
}

FeedId SettingsTable::feed_id(std::string_view key) const {
  std::array<std::uint8_t, sizeof(FeedId)> bytes{};
  hex(key, bytes);
  std::ranges::reverse(bytes);
  return std::bit_cast<FeedId>(bytes);
}

SettingsTable SettingsTable::table(std::string_view key) const {
  static const toml::table kEmpty;
  const toml::table* inner = has(key) ? (*place_->table)[key].as_table() : &kEmpty;
  if (inner == nullptr) refuse_value(key, fmt::format("a section headed [{}{}]", place_->prefix, key));
  return SettingsTable(place_->within(key, inner));
}

std::vector<SettingsTable> SettingsTable::tables(std::string_view key) const {
  if (!has(key)) return {};
  const toml::array* array = (*place_->table)[key].as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    refuse_value(key, fmt::format("sections headed [[{}{}]]", place_->prefix, key));
  }
  std::vector<SettingsTable> inner;
  for (const toml::node& item : *array) inner.push_back(SettingsTable(place_->within(key, item.as_table())));
  return inner;
}

void SettingsTable::allow_only(std::initializer_list<std::string_view> keys) const {
  for (const auto& [key, value] : *place_->table) {
    if (std::ranges::find(keys, key.str()) == keys.end()) {
      refuse(key.str(), fmt::format("no such setting. The settings here are: {}", fmt::join(keys, ", ")));
    }
  }
}

void SettingsTable::require_format(std::int64_t format) const {
  const std::int64_t found = integer("format", 1, INT32_MAX, 1);
  if (found != format) refuse("format", fmt::format("this release reads format {}, found {}", format, found));
}

void SettingsTable::refuse(std::string_view key, std::string_view problem) const {
  const toml::node* node = has(key) ? place_->table->get(key) : place_->table;
  const auto line = node == place_->root.get() ? 0 : node->source().begin.line;
  std::string where = place_->file.string();
  if (!where.empty()) where += line == 0 ? ": " : fmt::format(":{}: ", line);
  throw InputError(fmt::format("{}{}{}: {}", where, place_->prefix, key, problem));
}

void SettingsTable::refuse_value(std::string_view key, std::string_view wanted) const {
  if (!has(key)) refuse(key, fmt::format("is missing. Set it to {}", wanted));
  std::ostringstream found;
  if (const auto value = (*place_->table)[key]; value.is_table()) {
    found << "a section";
  } else {
    found << value;
  }
  refuse(key, fmt::format("wanted {}, found {}", wanted, found.str()));
}

std::string feed_id_text(FeedId feed) { return fmt::format("{:016x}", feed); }

}  // namespace kestrel::config
