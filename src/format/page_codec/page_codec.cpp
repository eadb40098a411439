#include "format/page_codec/page_codec.h"

#include <numeric>
#include <utility>

#include "format/page_codec/plain_page.h"
#include "format/page_codec/row_order.h"
#include "format/page_codec/segment.h"

namespace kestrel::page_codec {

struct PageCodec::Model : PageModel {};

namespace {

enum class PageForm : std::uint8_t {
  kPlain,
  kInOrder,    ///< Modelled, with a row for every slot in turn.
  kReordered,  ///< Modelled, with the order of its rows spelled out.
};

/// A header is the number of slots, then this bit, then the form. It marks one text column that ascends.
constexpr std::size_t kAscendingBit = 4;
constexpr std::size_t kHeadersPerSize = 2 * kAscendingBit;

Writer begin_page(Bytes& page, std::size_t slots, PageForm form, bool ascending = false) {
  Writer out(page);
  out.varint(kHeadersPerSize * slots + (ascending ? kAscendingBit : 0) + static_cast<std::size_t>(form));
  return out;
}

/// A model that does worse than this does not suit the page, which may be shorter in its plain form.
std::size_t modest_size(const ColumnRefs& columns) {
  std::size_t size = 0;
  for (const Column* column : columns) {
    size += column->textual ? column->characters.size() + column->size() : 3 * column->size();
  }
  return size;
}

/// The sizes of all but the last come first. Each is told as its excess over the mean, which mostly takes one
/// byte.
void write_segments(Writer& out, const std::vector<Bytes>& segments) {
  std::int64_t total = 0;
  for (const Bytes& segment : segments) total += std::ssize(segment);
  for (std::size_t at = 0; at + 1 < segments.size(); ++at)
    out.signed_varint(std::ssize(segments[at]) - total / std::ssize(segments));
  for (const Bytes& segment : segments) out.raw(segment);
}

/// The start of a coded page, which needs no model. A thread can have only one at a time.
class PageHead {
 public:
  explicit PageHead(ByteView page) : in(page) {
    const std::size_t header = in.bounded(kHeadersPerSize * (kSlotsPerPage + 1) - 1);
    slots = header / kHeadersPerSize;
    ascending = (header & kAscendingBit) != 0;
    form = static_cast<PageForm>(header % kAscendingBit);
    if (form > PageForm::kReordered) throw FormatError("a page has an unknown form");
    order = std::span(kEverySlot).first(slots);
    if (form == PageForm::kReordered) read_order();
  }

  Reader in;  ///< What follows.
  std::size_t slots = 0;
  PageForm form = PageForm::kPlain;
  bool ascending = false;
  RowSlots order;

 private:
  static constexpr auto kEverySlot = [] {
    std::array<std::uint8_t, kSlotsPerPage> every{};
    std::iota(every.begin(), every.end(), 0);
    return every;
  }();

  void read_order() {
    thread_local RowOrder spelled;
    const ByteView rest = in.rest();
    bits::BitReader bits(rest);
    read_row_order(bits, spelled, slots);
    order = spelled;
    in = Reader(rest.last(bits.bits_left() / 8));
  }
};

/// A coded page, cut into its segments.
class PageParts : public PageHead {
 public:
  PageParts(const PageModel& model, ByteView page) : PageHead(page) {
    if (form == PageForm::kPlain) return;
    if (model.columns.empty()) throw FormatError("a page was coded with another model");
    rows_in_each_ = rows_in_segment(order.size(), model.segment_rows);
    if (!order.empty()) read_segments((order.size() + rows_in_each_ - 1) / rows_in_each_);
  }

  [[nodiscard]] ByteView bytes(std::size_t segment) const { return bytes_[segment]; }
  [[nodiscard]] RowSlots rows(std::size_t segment) const { return segment_of(order, rows_in_each_, segment); }

  std::size_t segments = 0;

 private:
  void read_segments(std::size_t count) {
    std::array<std::uint64_t, kSlotsPerPage> excesses;
    for (std::size_t at = 0; at + 1 < count; ++at) excesses[at] = in.signed_varint();
    const ByteView all = in.rest();
    in = Reader(all);
    for (; segments + 1 < count; ++segments)
      bytes_[segments] = in.raw(all.size() / count + excesses[segments]);
    bytes_[segments++] = in.rest();
  }

  static thread_local inline std::array<ByteView, kSlotsPerPage> bytes_;
  std::size_t rows_in_each_ = 0;
};

Bytes encode_modelled(const PageModel& model, const ColumnRefs& columns, const RowOrder& order,
                      std::span<double> bits_by_column = {}) {
  const Column& first = *columns.front();
  const bool in_order = order.size() == first.size() && std::ranges::is_sorted(order);
  const bool ascending =
      columns.size() == 1 && first.textual &&
      std::ranges::is_sorted(order, {}, [&](std::uint8_t slot) { return first.text(slot); });
  Bytes page;
  Writer out =
      begin_page(page, first.size(), in_order ? PageForm::kInOrder : PageForm::kReordered, ascending);
  if (!in_order) {
    bits::BitWriter spelled;
    write_row_order(spelled, order, first.size());
    out.raw(spelled.bytes());
  }
  const std::size_t rows_in_each = rows_in_segment(order.size(), model.segment_rows);
  std::vector<Bytes> segments;
  for (std::size_t index = 0; index * rows_in_each < order.size(); ++index) {
    SymbolWriter symbols;
    write_segment(symbols, model, columns, segment_of(order, rows_in_each, index), bits_by_column);
    segments.push_back(symbols.finish());
  }
  write_segments(out, segments);
  return page;
}

/// Moves text from the order of the rows to that of the slots.
void sort_characters(Column& column, RowSlots order) {
  thread_local std::string unsorted;
  unsorted.assign(column.characters);
  std::array<std::uint32_t, kSlotsPerPage> begins;
  for (std::uint32_t begin = 0; const std::uint8_t slot : order) {
    if (slot < column.size() && column.present[slot] != 0)
      begins[slot] = std::exchange(begin, static_cast<std::uint32_t>(column.numbers[slot]));
  }
  column.characters.clear();
  for (std::size_t slot = 0; slot < column.size(); ++slot) {
    if (column.present[slot] == 0) continue;
    column.characters.append(unsorted, begins[slot], column.numbers[slot] - begins[slot]);
    column.numbers[slot] = std::ssize(column.characters);
  }
}

/// A slot without text ends where the one before it does.
void fill_ends(Column& column) {
  for (std::int64_t end = 0; std::int64_t & own_end : column.numbers) own_end = end = std::max(end, own_end);
}

void clear(Column& column, bool textual, std::size_t rows) {
  column.textual = textual;
  column.present.assign(rows, 0);
  column.numbers.assign(rows, 0);
  column.characters.clear();
}

}  // namespace

PageCodec PageCodec::parse(const std::vector<Field>& fields, ByteView model) {
  return PageCodec(std::make_shared<Model>(Model{read_page_model(fields, model)}));
}

Bytes PageCodec::serialize() const { return write_page_model(*model_); }

Bytes PageCodec::encode(const ColumnRefs& columns, const Column* keys) const {
  Bytes modelled =
      model_->columns.empty() ? Bytes() : encode_modelled(*model_, columns, order_rows(columns, keys));
  if (!modelled.empty() && modelled.size() <= modest_size(columns)) return modelled;
  Bytes plain;
  Writer out = begin_page(plain, columns.empty() ? 0 : columns.front()->size(), PageForm::kPlain);
  write_plain_rows(out, columns);
  return !modelled.empty() && modelled.size() < plain.size() ? modelled : plain;
}

Bytes PageCodec::encode_again(const ColumnRefs& columns, ByteView earlier) const {
  Bytes by_slot = encode(columns);
  if (earlier.empty() || model_->columns.empty()) return by_slot;
  const RowOrder order = order_rows_like(columns, PageHead(earlier).order);
  if (std::ranges::is_sorted(order)) return by_slot;
  Bytes as_before = encode_modelled(*model_, columns, order);
  return as_before.size() < by_slot.size() ? as_before : by_slot;
}

void PageCodec::decode(ByteView page, std::vector<Column>& columns, std::size_t rows,
                       std::size_t first) const {
  PageParts parts(*model_, page);
  columns.resize(model_->textual.size());
  for (std::size_t at = 0; at < columns.size(); ++at)
    clear(columns[at], model_->textual[at], std::min(rows, parts.slots));
  if (parts.form == PageForm::kPlain) {
    read_plain_rows(parts.in, columns);
    return;
  }
  for (std::size_t segment = 0; segment < parts.segments; ++segment)
    read_segment(*model_, parts.bytes(segment), parts.rows(segment), first, columns);
  for (Column& column : columns) {
    if (!column.textual) continue;
    if (parts.form == PageForm::kReordered) sort_characters(column, parts.order);
    fill_ends(column);
  }
}

std::optional<std::size_t> PageCodec::find(ByteView page, std::string_view text) const {
  if (model_->textual.size() != 1 || !model_->textual.front())
    throw std::logic_error("only a page of one text column can be searched");
  PageParts parts(*model_, page);
  if (parts.form == PageForm::kPlain) return search_plain_rows(parts.in, parts.slots, text);
  std::size_t begin = 0;
  std::size_t end = parts.segments;
  while (parts.ascending && end - begin > 1) {
    const std::size_t middle = (begin + end) / 2;
    (begins_after(*model_, parts.bytes(middle), parts.rows(middle), text) ? end : begin) = middle;
  }
  for (std::size_t segment = begin; segment < end; ++segment) {
    if (const auto slot = search_segment(*model_, parts.bytes(segment), parts.rows(segment), text))
      return slot;
  }
  return std::nullopt;
}

std::vector<double> PageCodec::bits_by_column(const ColumnRefs& columns, const Column* keys) const {
  std::vector<double> bits(columns.size());
  if (!model_->columns.empty()) encode_modelled(*model_, columns, order_rows(columns, keys), bits);
  return bits;
}

std::size_t PageCodec::memory_bytes() const { return sizeof(Model) + model_->heap_bytes(); }

}  // namespace kestrel::page_codec
