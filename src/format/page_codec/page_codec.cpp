#include "format/page_codec/page_codec.h"

#include "format/page_codec/page_layout.h"
#include "format/page_codec/page_reading.h"
#include "format/page_codec/plain_page.h"

namespace kestrel::page_codec {

struct PageCodec::Model : PageModel {};

namespace {

/// Whole pages are decoded until they have so many cells, which bounds the memory that those take.
constexpr std::size_t kMostCellsAtOnce = 40'000;

/// A model that does worse than this does not suit the page, which may be shorter in its plain form.
std::size_t modest_size(const ColumnRefs& columns) {
  std::size_t size = 0;
  for (const Column* column : columns) {
    size += column->textual ? column->characters.size() + column->size() : 3 * column->size();
  }
  return size;
}

Bytes encode_modelled(const PageModel& model, const ColumnRefs& columns, const RowOrder& order,
                      std::span<double> bits_by_column = {}) {
  const Column& first = *columns.front();
  const bool in_order = order.size() == first.size() && std::ranges::is_sorted(order);
  const bool ascending =
      columns.size() == 1 && first.textual &&
      std::ranges::is_sorted(order, {}, [&](std::uint8_t slot) { return first.text(slot); });
  Bytes page;
  Writer out(page);
  write_page_head(out, first.size(), in_order ? PageForm::kInOrder : PageForm::kReordered, ascending);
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
    segments.push_back(symbols.finish(columns.size()));
  }
  write_segments(out, segments);
  return page;
}

/// Takes every `stride`th cell from `first` on, for as many rows as the column has.
void fill_column(Column& column, const FlatValues& values, std::size_t first, std::size_t stride) {
  column.numbers.resize(column.size());
  column.characters.clear();
  for (std::size_t slot = 0, cell = first; slot < column.size(); ++slot, cell += stride) {
    column.present[slot] = values.has_value(cell) ? 1 : 0;
    if (column.textual) column.characters += values.text(cell);
    column.numbers[slot] = column.textual ? std::ssize(column.characters) : values.number(cell);
  }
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
  Writer out(plain);
  write_page_head(out, columns.empty() ? 0 : columns.front()->size(), PageForm::kPlain);
  write_plain_rows(out, columns);
  return !modelled.empty() && modelled.size() < plain.size() ? modelled : plain;
}

Bytes PageCodec::encode_again(const ColumnRefs& columns, ByteView earlier) const {
  Bytes by_slot = encode(columns);
  if (earlier.empty() || model_->columns.empty()) return by_slot;
  PageLayout layout;
  layout.read_head(earlier);
  const RowOrder order = order_rows_like(columns, layout.order());
  if (std::ranges::is_sorted(order)) return by_slot;
  Bytes as_before = encode_modelled(*model_, columns, order);
  return as_before.size() < by_slot.size() ? as_before : by_slot;
}

void PageCodec::decode(std::span<const ByteView> pages, std::span<std::vector<Column>> columns) const {
  for (std::size_t done = 0; done < pages.size();)
    done += decode_some(pages.subspan(done), columns.subspan(done));
}

std::size_t PageCodec::decode_some(std::span<const ByteView> pages,
                                   std::span<std::vector<Column>> columns) const {
  const std::size_t fields = model_->textual.size();
  std::vector<WantedRow> wanted;
  std::vector<std::size_t> sizes;
  wanted.reserve(std::min(pages.size() * kSlotsPerPage, kMostCellsAtOnce));
  for (PageLayout layout; const ByteView page : pages) {
    if (wanted.size() * fields >= kMostCellsAtOnce) break;
    layout.read_head(page);
    for (std::size_t slot = 0; slot < layout.slots; ++slot)
      wanted.push_back({page, slot, wanted.size() * fields});
    sizes.push_back(layout.slots);
  }
  FlatValues values;
  values.add(wanted.size() * fields);
  read_rows(wanted, values);
  for (std::size_t page = 0, first = 0; page < sizes.size(); first += sizes[page++] * fields) {
    columns[page].resize(fields);
    for (std::size_t at = 0; Column & column : columns[page]) {
      column.textual = model_->textual[at];
      column.present.resize(sizes[page]);
      fill_column(column, values, first + at++, fields);
    }
  }
  return sizes.size();
}

void PageCodec::read_rows(std::span<const WantedRow> wanted, FlatValues& values) const {
  page_codec::read_rows(*model_, wanted, values, vectors_);
}

void PageCodec::find_texts(std::span<WantedText> wanted) const {
  if (model_->textual.size() != 1 || !model_->textual.front())
    throw std::logic_error("only a page of one text column can be searched");
  page_codec::find_texts(*model_, wanted, vectors_);
}

PageCodec PageCodec::with(Vectors vectors) const {
  PageCodec other = *this;
  other.vectors_ = std::min(vectors, best_vectors());
  return other;
}

std::size_t PageCodec::segment_rows() const { return model_->segment_rows; }

PageCodec PageCodec::with_segment_rows(std::size_t rows) const {
  auto model = std::make_shared<Model>(*model_);
  model->segment_rows = rows;
  return PageCodec(std::move(model));
}

std::vector<double> PageCodec::bits_by_column(const ColumnRefs& columns, const Column* keys) const {
  std::vector<double> bits(columns.size());
  if (!model_->columns.empty()) encode_modelled(*model_, columns, order_rows(columns, keys), bits);
  return bits;
}

std::size_t PageCodec::memory_bytes() const { return sizeof(Model) + model_->heap_bytes(); }

}  // namespace kestrel::page_codec
