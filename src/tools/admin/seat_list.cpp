#include "tools/admin/seat_list.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <charconv>
#include <map>
#include <set>

#include "base/csv/column_name.h"
#include "base/csv/row_reader.h"
#include "base/record/text.h"
#include "base/record/time_spelling.h"

namespace kestrel::admin {
namespace {

using seats::Grant;

constexpr std::string_view kEveryChannel = "*";
constexpr std::string_view kLayoutColumn = "prefixes";

std::size_t seat_column(const csv::StoredRow& header, std::string_view name) {
  const std::vector<std::size_t> columns = csv::columns_called(header.cells, {&name, 1});
  if (columns.size() == 1) return columns.front();
  throw InputError(fmt::format("wanted the columns seat, channels and last_day, and found {} called {}",
                               columns.size(), in_quotes(name)));
}

seats::Seat seat_in(std::string_view cell) {
  seats::Seat seat = 0;
  if (std::from_chars(cell.begin(), cell.end(), seat).ptr != cell.end() || seat < 1 ||
      seat > cipher::kLastSeat)
    throw InputError(fmt::format("wanted a seat from 1 to {}, found {}", cipher::kLastSeat, in_quotes(cell)));
  return seat;
}

ChannelSet package_in(std::string_view cell, const ChannelTable& channels) {
  if (cell == kEveryChannel) return ChannelSet::every();
  ChannelSet package;
  const std::vector<std::string> names =
      absl::StrSplit(std::string(cell), absl::ByAnyChar(" ,;"), absl::SkipEmpty());
  for (const std::string& name : names) {
    const std::optional<ChannelIndex> channel = channels.find(name);
    if (!channel) {
      throw InputError(fmt::format("wanted {} or some of the channels {}, found {}", kEveryChannel,
                                   channels.names_of(channels.all()), in_quotes(name)));
    }
    package.add(*channel);
  }
  return package;
}

seats::Day last_day_in(std::string_view cell) {
  if (cell.empty()) return seats::kNoLastDay;
  std::tm date{};
  const std::string text(cell);
  const char* end = starts_with_iso_date(cell) ? strptime(text.c_str(), "%F", &date) : nullptr;
  const auto day = std::chrono::year(date.tm_year + 1900) / (date.tm_mon + 1) / date.tm_mday;
  if (end == nullptr || *end != '\0' || !day.ok() || day < std::chrono::sys_days())
    throw InputError("wanted a last day such as 2027-12-31, or none, found " + in_quotes(cell));
  return static_cast<seats::Day>(std::chrono::sys_days(day).time_since_epoch().count());
}

/// As in "rest options=O: options=P:", with a bare name for a channel that has no prefix.
std::string layout_text(const ChannelTable& channels) {
  std::map<std::string, ChannelIndex> latest;
  for (const KeyRoute& route : channels.routes) latest[route.prefix] = route.channel;
  std::vector<std::string> words;
  for (const ChannelIndex channel : channels.all()) {
    const std::size_t before = words.size();
    for (const auto& [prefix, holder] : latest) {
      if (holder != channel) continue;
      const std::string plain = absl::StrReplaceAll(
          absl::CEscape(prefix), {{" ", "\\040"}, {",", "\\054"}, {";", "\\073"}, {"\\\"", "\\042"}});
      words.push_back(fmt::format("{}={}", channels.name(channel), plain));
    }
    if (words.size() == before) words.emplace_back(channels.name(channel));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

/// Gives nothing for other text.
std::optional<ChannelTable> layout_in(const std::string& cell) {
  ChannelTable layout;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(cell, ' ', absl::SkipEmpty()))) {
    const std::string name = word.substr(0, word.find('='));
    if (layout.names.empty() || layout.names.back() != name) layout.names.push_back(name);
    if (name == word) continue;
    KeyRoute& route = layout.routes.emplace_back();
    route.channel = static_cast<ChannelIndex>(layout.names.size() - 1);
    if (!absl::CUnescape(word.substr(name.size() + 1), &route.prefix)) return std::nullopt;
  }
  if (layout.names.empty() || layout.names.size() > kMaxChannels || layout.routes.size() > kMaxKeyRoutes)
    return std::nullopt;
  return layout;
}

}  // namespace

SeatList read_seat_list(csv::TextSource text, const ChannelTable& channels) {
  csv::RowReader rows(std::move(text));
  const csv::TableRow* row = rows.next();
  const csv::StoredRow header = row != nullptr ? csv::StoredRow::copy_of(*row) : csv::StoredRow();
  const std::array columns{seat_column(header, "seat"), seat_column(header, "channels"),
                           seat_column(header, "last day")};
  const std::vector<std::size_t> layout_columns = csv::columns_called(header.cells, {&kLayoutColumn, 1});
  std::set<std::string> layouts;
  std::vector<Grant> grants;
  std::vector<bool> listed(cipher::kLastSeat + 1);
  std::set<std::uint16_t> packages;
  while ((row = rows.next()) != nullptr) {
    const csv::StoredRow line = csv::StoredRow::copy_of(*row);
    try {
      const auto beyond = std::span(line.cells).subspan(std::min(header.cells.size(), line.cells.size()));
      if (line.misquoted || line.cells.size() <= std::ranges::max(columns) ||
          std::ranges::any_of(beyond, csv::is_filled))
        throw InputError("its cells or quotes do not fit the header");
      const Grant& grant = grants.emplace_back(Grant{seat_in(line.cell(columns[0])),
                                                     package_in(line.cell(columns[1]), channels),
                                                     last_day_in(line.cell(columns[2]))});
      if (listed[grant.seat]) throw InputError(fmt::format("seat {} comes a second time", grant.seat));
      listed[grant.seat] = true;
      for (const std::size_t column : layout_columns) {
        if (column < line.cells.size()) layouts.emplace(line.cell(column));
      }
      packages.insert(grant.channels.bits());
      if (grants.size() > seats::kMostSeats || packages.size() > seats::kMostPackages) {
        throw InputError(fmt::format("a feed has at most {} seats, and {} different sets of channels",
                                     seats::kMostSeats, seats::kMostPackages));
      }
    } catch (const InputError& error) {
      throw InputError(fmt::format("line {}: {}", line.line, error.what()));
    }
  }
  std::ranges::sort(grants, {}, &Grant::seat);
  SeatList list{std::move(grants)};
  for (const std::string& cell : layouts) {
    // Channel 0 never changes its name, so this tells the column from one of the operator's own.
    const std::optional<ChannelTable> layout = layout_in(cell);
    if (layout && layout->name(kRestChannel) == channels.name(kRestChannel)) list.layouts.push_back(*layout);
  }
  return list;
}

std::string seat_list_text(const seats::SeatState& state, const ChannelTable& channels) {
  std::string text = fmt::format("seat,channels,last_day,state,{}\n", kLayoutColumn);
  std::string layout = layout_text(channels);
  for (const seats::SeatRow& row : state.rows()) {
    const Grant& grant = row.grant;
    std::vector<std::string_view> names;
    for (const ChannelIndex channel : grant.channels& channels.all()) names.push_back(channels.name(channel));
    if (grant.channels == ChannelSet::every()) names = {kEveryChannel};
    const std::time_t last = std::chrono::seconds(std::chrono::days(grant.last_day)).count();
    text += fmt::format("{},{},{},{},{}\n", grant.seat, fmt::join(names, " "),
                        grant.last_day == seats::kNoLastDay ? "" : fmt::format("{:%F}", fmt::gmtime(last)),
                        grant.channels.empty()         ? "cut off"
                        : grant.last_day < state.today ? "ended"
                                                       : "entitled",
                        std::exchange(layout, {}));
  }
  return text;
}

}  // namespace kestrel::admin
