#include "format/page_codec/page_codec.h"

#include "format/page_codec/page_layout.h"
#include "format/page_codec/page_reading.h"
#include "format/page_codec/page_writing.h"

namespace kestrel::page_codec {

struct PageCodec::Model : PageModel {};

PageCodec PageCodec::parse(const std::vector<Field>& fields, ByteView model) {
  return PageCodec(std::make_shared<Model>(Model{read_page_model(fields, model)}));
}

Bytes PageCodec::serialize() const { return write_page_model(*model_); }

std::vector<Bytes> PageCodec::encode_all(std::span<const PageToCode> pages) const {
  return write_pages(*model_, pages, vectors_);
}

Bytes PageCodec::encode(const ColumnRefs& columns, const Column* keys) const {
  const PageToCode page{columns, keys};
  return std::move(encode_all({&page, 1}).front());
}

void PageCodec::decode(std::span<const ByteView> pages, std::span<std::vector<Column>> columns,
                       std::size_t most_text) const {
  for (std::size_t done = 0; done < pages.size();)
    done += read_pages(*model_, pages.subspan(done), columns.subspan(done), most_text, vectors_);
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
  const RowOrder order = model_->columns.empty() ? RowOrder() : order_rows(columns, keys);
  for (const RowSlots slots : segments_of(order, model_->segment_rows)) {
    SymbolWriter symbols;
    write_segment(symbols, *model_, columns, slots, bits);
  }
  return bits;
}

std::size_t PageCodec::memory_bytes() const { return sizeof(Model) + model_->heap_bytes(); }

}  // namespace kestrel::page_codec
