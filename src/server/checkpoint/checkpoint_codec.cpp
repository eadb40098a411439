#include "server/checkpoint/checkpoint_codec.h"

#include <algorithm>
#include <utility>

#include "base/record/limits.h"

namespace kestrel::checkpoint {
namespace {

constexpr PageNumber kPagesWrittenTogether = 512;
constexpr std::size_t kBytesReadTogether = std::size_t{4} << 20U;

enum Presence : std::uint8_t { kNoRow, kEveryRow, kBitmap };

void write_presence(Writer& out, const std::vector<std::uint8_t>& present) {
  const auto count = static_cast<std::size_t>(std::ranges::count(present, 1));
  if (count == 0 || count == present.size()) {
    out.varint(count == 0 ? kNoRow : kEveryRow);
    return;
  }
  std::array<std::uint8_t, kSlotsPerPage / 8> bitmap{};
  for (std::size_t row = 0; row < present.size(); ++row) bitmap[row / 8] |= present[row] << (row % 8);
  out.varint(kBitmap);
  out.raw(std::span(bitmap).first((present.size() + 7) / 8));
}

void read_presence(Reader& in, std::vector<std::uint8_t>& present) {
  const auto presence = in.bounded(kBitmap);
  if (presence != kBitmap) {
    std::ranges::fill(present, presence == kEveryRow ? 1 : 0);
    return;
  }
  const ByteView bitmap = in.raw((present.size() + 7) / 8);
  for (std::size_t row = 0; row < present.size(); ++row) present[row] = (bitmap[row / 8] >> (row % 8)) & 1;
}

/// Numbers go as differences. For text, where each number is the end of a row, those are the lengths.
void write_column(Writer& out, const Column& column) {
  write_presence(out, column.present);
  constexpr std::size_t kMostBytesInNumber = 10;
  std::array<std::uint8_t, kSlotsPerPage * kMostBytesInNumber>
      numbers;  // NOLINT(*-member-init): it is read up to `end`
  std::uint8_t* end = numbers.data();
  std::int64_t previous = 0;
  for (std::size_t row = 0; row < column.size(); ++row) {
    if (column.present[row] == 0) continue;
    end = put_varint(end, zigzag(wrapping_subtract(column.numbers[row], previous)));
    previous = column.numbers[row];
  }
  out.raw({numbers.data(), end});
  out.raw(as_bytes(column.characters));
}

Column read_column(Reader& in, bool textual, std::size_t rows) {
  Column column(textual);
  column.grow(rows);
  read_presence(in, column.present);
  std::int64_t previous = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    const bool present = column.present[row] != 0;
    const std::int64_t step = present ? in.signed_varint() : 0;
    if (textual && static_cast<std::uint64_t>(step) > kMaxRecordBytes)
      throw FormatError("a text is too long");
    previous = wrapping_add(previous, step);
    if (present || textual) column.numbers[row] = previous;
  }
  if (textual) column.characters = as_text(in.raw(static_cast<std::size_t>(previous)));
  return column;
}

void write_page(Writer& out, const store::Page& page) {
  out.text(page.range.lower);
  out.text(page.range.upper.value_or(""));
  for (const Version version : page.changed_at) out.varint(version);
  out.varint(page.slot_count());
  for (std::size_t field = 0; field < page.field_count(); ++field) write_column(out, *page.column(field));
}

void check_empty_slots(const std::vector<Column>& columns) {
  const std::vector<std::uint8_t>& listed = columns[kKeyField].present;
  const auto only_where_listed = [&](const Column& column) {
    return std::ranges::equal(column.present, listed, std::less_equal<>());
  };
  if ((!listed.empty() && listed.back() == 0) || !std::ranges::all_of(columns, only_where_listed)) {
    throw FormatError("an empty slot holds a value, or ends a page");
  }
}

std::shared_ptr<store::Page> read_page(Reader in, const Schema& schema, Version version) {
  KeyRange range{std::string(in.text())};
  if (const std::string_view upper = in.text(); !upper.empty()) range.upper = upper;
  std::vector<Version> changed_at(schema.groups.size());
  for (Version& changed : changed_at) changed = in.bounded<Version>(version + 1);
  const std::size_t rows = in.bounded(kSlotsPerPage);
  std::vector<Column> columns;
  columns.reserve(schema.fields.size());
  for (std::size_t field = 0; field < schema.fields.size(); ++field)
    columns.push_back(read_column(in, store::holds_text(schema, field), rows));
  if (!in.done()) throw FormatError("a page goes on past its end");
  check_empty_slots(columns);
  auto page = std::make_shared<store::Page>(std::move(columns));
  page->range = std::move(range);
  page->changed_at = std::move(changed_at);
  return page;
}

std::vector<std::shared_ptr<store::Page>> read_pages(
    std::size_t count, const std::function<Bytes()>& stored,
    const std::function<std::shared_ptr<store::Page>(const Bytes&)>& decode, const ForEach& for_each) {
  std::vector<std::shared_ptr<store::Page>> pages;
  while (pages.size() < count) {
    std::vector<Bytes> pieces;
    for (std::size_t bytes = 0; bytes < kBytesReadTogether && pages.size() < count; pages.emplace_back())
      bytes += pieces.emplace_back(stored()).size();
    const auto fresh = std::span(pages).last(pieces.size());
    share_out(for_each, pieces.size() * kLoadedSlotsPerPage, pieces.size(),
              [&](std::size_t index) { fresh[index] = decode(pieces[index]); });
  }
  return pages;
}

}  // namespace

void encode_checkpoint(Snapshot snapshot, const std::function<void(ByteView)>& write,
                       const Compress& compress, const ForEach& for_each) {
  const auto stored = [&compress](const Bytes& plain) { return compress ? compress(plain) : plain; };
  Bytes piece;
  Writer out(piece);
  out.fixed(snapshot.feed);
  out.varint(snapshot.lineage);
  out.varint(snapshot.version());
  out.fixed(snapshot.time.time_since_epoch().count());
  out.varint(snapshot.pages.front()->page_count());
  write_schema(out, snapshot.pages.front()->schema());
  for (const auto& pages : std::span(snapshot.pages).subspan(1)) out.varint(pages->page_count());
  loads::write_load_state(out, std::exchange(snapshot.loads, {}));
  write(stored(std::exchange(piece, {})));
  write(stored(std::exchange(snapshot.encode_server_state, nullptr)()));
  const PageNumber together = for_each ? kPagesWrittenTogether : 1;
  for (const auto& pages : snapshot.pages) {
    for (PageNumber first = 0; first < pages->page_count(); first += together) {
      std::vector<store::PagePointer> taken(std::min(together, pages->page_count() - first));
      std::ranges::generate(taken, [&] { return pages->take_page(); });
      std::vector<Bytes> pieces(taken.size());
      share_out(for_each, taken.size() * kLoadedSlotsPerPage, taken.size(), [&](std::size_t index) {
        Writer page_out(pieces[index]);
        if (const store::PagePointer page = std::move(taken[index])) write_page(page_out, *page);
        pieces[index] = stored(pieces[index]);
      });
      for (const Bytes& page : pieces) write(page);
    }
  }
  if (snapshot.name == 0 && snapshot.servers.empty() && snapshot.revoked.empty()) return;
  out.fixed(snapshot.name);
  out.text(snapshot.servers);
  for (const std::string& serial : snapshot.revoked) out.text(serial);
  write(stored(piece));
}

Checkpoint decode_checkpoint(const std::function<std::optional<ByteView>()>& next, const Expand& expand,
                             const ForEach& for_each) {
  const auto stored = [&next] {
    const auto piece = next();
    if (!piece) throw FormatError("the checkpoint ends early");
    return Bytes(piece->begin(), piece->end());
  };
  const auto expanded = [&expand](const Bytes& piece) { return expand ? expand(piece) : piece; };
  const Bytes first = expanded(stored());
  Reader heading(first);
  const auto feed = heading.fixed<FeedId>();
  const Lineage lineage = heading.varint();
  const Version version = heading.varint();
  const FeedTime time(Duration(heading.fixed<std::int64_t>()));
  std::vector<std::size_t> page_counts{heading.bounded(kMaxPages)};
  const Schema schema = read_schema(heading);
  while (page_counts.size() < schema.channels.count()) page_counts.push_back(heading.bounded(kMaxPages));
  // Format 1 ends with the schema.
  loads::LoadState loads = heading.done() ? loads::LoadState() : loads::read_load_state(heading);

  Bytes server_state = expanded(stored());
  const auto decode = [&](const Bytes& compressed) {
    const Bytes piece = expanded(compressed);
    return piece.empty() ? nullptr : read_page(Reader(piece), schema, version);
  };
  std::vector<std::vector<std::shared_ptr<store::Page>>> pages;
  pages.reserve(page_counts.size());
  for (const std::size_t count : page_counts) pages.push_back(read_pages(count, stored, decode, for_each));
  std::deque<store::Store> stores(pages.size(), store::Store(schema));
  share_out(for_each, std::ranges::max(page_counts) * kLoadedSlotsPerPage, pages.size(),
            [&](std::size_t channel) {
              stores[channel] = {schema, version, std::move(pages[channel])};
            });
  LineageName name = 0;
  std::string servers;
  std::set<std::string> revoked;
  if (const std::optional<ByteView> last = next()) {
    const Bytes piece = expanded({last->begin(), last->end()});
    Reader in(piece);
    name = in.fixed<LineageName>();
    servers = in.text();
    while (!in.done()) revoked.emplace(in.text());
    if ((name == 0 && servers.empty() && revoked.empty()) || next())
      throw FormatError("the checkpoint goes on past its end");
  }
  return {feed,
          lineage,
          time,
          store::ChannelStores(std::move(stores)),
          std::move(server_state),
          std::move(loads),
          std::move(servers),
          name,
          std::move(revoked)};
}

}  // namespace kestrel::checkpoint
