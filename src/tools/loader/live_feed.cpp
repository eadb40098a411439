#include "tools/loader/live_feed.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/limits.h"
#include "base/record/tape.h"
#include "base/record/text.h"
#include "server/resp/request_parser.h"
#include "server/resp/resp_limits.h"
#include "server/resp/resp_writer.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kKeysInRequest = 256;
constexpr std::size_t kRequestsInFlight = 16;
constexpr std::size_t kMostRequestBytes = 64 * std::size_t{1024};

/// The reply has the key, and then the fields.
std::optional<Row> values_in(const Reply& reply, const Schema& schema,
                             const std::vector<FieldIndex>& fields) {
  if (!reply[0].text()) return std::nullopt;
  Row values;
  values.reserve(fields.size());
  for (const FieldIndex field : fields)
    values.push_back(parse_value(schema.fields[field], reply[1 + values.size()].text().value_or("")));
  return values;
}

std::vector<std::string> texts_in(const Reply& list) {
  std::vector<std::string> texts(list.size());
  for (std::size_t at = 0; at < list.size(); ++at) texts[at] = list[at].text().value_or("");
  return texts;
}

}  // namespace

LiveFeed::LiveFeed(const FeedAccess& access, const Notes& on_note)
    : access_(access),
      link_(access, [on_note](std::string_view cause) { on_note(fmt::format("Trying again: {}", cause)); }) {}

std::string LiveFeed::ask_text(const std::vector<std::string_view>& words) {
  std::string text;
  link_.ask(words, [&](ReplyReader& replies) { text = replies.next().text().value_or(""); });
  return text;
}

std::string LiveFeed::ask_info(std::string_view name) {
  const std::string info = ask_text({"INFO"});
  const std::size_t at = info.find(fmt::format("\n{}:", name));
  if (at == std::string::npos) throw FormatError(fmt::format("the server does not state its {}", name));
  const std::size_t start = at + name.size() + 2;
  return info.substr(start, info.find('\r', start) - start);
}

double LiveFeed::air_bytes_per_second() {
  return static_cast<double>(resp::parse_count(ask_info("air_bits_per_second"), "the air's rate")) / 8;
}

FeedView LiveFeed::view(Ledger ledger) {
  FeedView view{*this};
  try {
    const std::string sources = ask_text({"KESTREL.LEDGER", "SOURCES"});
    Reader in(as_bytes(sources));
    view.state = loads::read_dated_sources(in);
    const std::string streams = ask_text({"KESTREL.LEDGER", "STREAMS"});
    Reader streams_in(as_bytes(streams));
    view.streams = loads::read_streams(streams_in);
    view.state.streams.predate_record = streams_in.bounded(1) == 1;
    view.state.streams.keys = loads::WrittenKeys::read(streams_in);
    view.other_writers = loads::read_other_writers(streams_in);
  } catch (const Refusal& refusal) {
    throw InputError(fmt::format(
        "nothing was changed: the servers run release {}, and did not give their sources ({}). If that is an "
        "earlier release than this program's, restart them on the new one",
        in_quotes(ask_info("kestrel_version")), refusal.what()));
  }
  view.schema = schema_ = schema_from_json(ask_text({"KESTREL.SCHEMA"}));
  link_.ask({"KESTREL.LEDGER", "PREFIXES"},
            [&](ReplyReader& replies) { view.prefixes = texts_in(replies.next()); });
  for (std::size_t piece = 0; ledger == Ledger::kWhole && piece < loads::KeyLedger::kPieces; ++piece) {
    const std::string bytes = ask_text({"KESTREL.LEDGER", "PIECE", std::to_string(piece)});
    Reader in(as_bytes(bytes));
    if (!in.done()) view.state.ledger.read_piece(in);
  }
  return view;
}

std::vector<std::string> LiveFeed::keys() {
  std::vector<std::string> keys;
  std::string cursor = "0";
  do {
    link_.ask({"SCAN", cursor, "COUNT", std::to_string(resp::kMaxScanCount)}, [&](ReplyReader& replies) {
      const Reply page = replies.next();
      for (std::size_t at = 0; at < page[1].size(); ++at) keys.emplace_back(page[1][at].text().value_or(""));
      cursor = page[0].text().value_or("0");
    });
  } while (cursor != "0");
  std::erase_if(keys, is_tape_key);
  if (!std::ranges::is_sorted(keys)) std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

void LiveFeed::read(std::span<const std::string_view> keys, const std::vector<FieldIndex>& fields,
                    const Visit& visit) {
  std::string names;
  resp::RespWriter(names).bulk(schema_.fields[kKeyField].name);
  for (const FieldIndex field : fields) resp::RespWriter(names).bulk(schema_.fields[field].name);
  const std::size_t in_request =
      std::clamp<std::size_t>(kMostRequestBytes / (names.size() + kMaxKeyBytes), 1, kKeysInRequest);
  std::size_t asked = 0;
  std::size_t visited = 0;
  const auto next = [&]() -> std::optional<std::string> {
    if (asked == keys.size()) return std::nullopt;
    std::string text;
    resp::RespWriter out(text);
    for (const std::size_t end = std::min(asked + in_request, keys.size()); asked < end; ++asked) {
      out.array(3 + fields.size());
      out.bulk("HMGET");
      out.bulk(keys[asked]);
      out.raw(names);
    }
    return text;
  };
  const auto take = [&](ReplyReader& replies) {
    // None is visited until all have come, since a request that is cut short is sent again.
    std::vector<std::optional<Row>> records(std::min(in_request, keys.size() - visited));
    for (std::optional<Row>& record : records) record = values_in(replies.next(), schema_, fields);
    for (const std::optional<Row>& record : records) visit(visited++, record);
  };
  link_.run({kRequestsInFlight, next, take});
}

}  // namespace kestrel::loader
