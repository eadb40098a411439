#include "codec/page_codec.h"

#include "codec/modelled_page.h"
#include "codec/page_trainer.h"
#include "codec/plain_page.h"

namespace kestrel {

struct PageCodec::Model : codec::PageModel {};

namespace {

enum class PageForm : std::uint8_t { kPlain, kModelled };

Writer begin_page(Bytes& page, std::size_t slots, PageForm form) {
  Writer out(page);
  out.varint(2 * slots + static_cast<std::size_t>(form));
  return out;
}

/// No plain page of these columns can be shorter.
std::size_t least_plain_size(const ColumnRefs& columns) {
  std::size_t size = 0;
  for (const Column* column : columns)
    size += column->characters.size() + std::ranges::count(column->present, 1);
  return size;
}

void clear(Column& column, bool textual, std::size_t rows) {
  column.textual = textual;
  column.present.assign(rows, 0);
  column.numbers.assign(rows, 0);
  column.characters.clear();
}

}  // namespace

PageCodec PageCodec::train(const std::vector<Field>& fields, const std::vector<ColumnRefs>& sample,
                           DecodeBudget budget, std::size_t max_model_bytes) {
  return parse(fields,
               codec::write_page_model(codec::train_page_model(fields, sample, budget, max_model_bytes)));
}

PageCodec PageCodec::parse(const std::vector<Field>& fields, ByteView model) {
  return PageCodec(std::make_shared<Model>(Model{codec::read_page_model(fields, model)}));
}

Bytes PageCodec::serialize() const { return codec::write_page_model(*model_); }

Bytes PageCodec::encode(const ColumnRefs& columns) const {
  const std::size_t slots = columns.empty() ? 0 : columns.front()->size();
  Bytes modelled;
  if (!model_->columns.empty()) {
    Writer out = begin_page(modelled, slots, PageForm::kModelled);
    codec::write_modelled_rows(out, *model_, columns);
    if (modelled.size() <= least_plain_size(columns)) return modelled;
  }
  Bytes plain;
  Writer out = begin_page(plain, slots, PageForm::kPlain);
  codec::write_plain_rows(out, columns);
  return !modelled.empty() && modelled.size() < plain.size() ? modelled : plain;
}

void PageCodec::decode(ByteView page, std::vector<Column>& columns, std::size_t rows) const {
  Reader in(page);
  const std::size_t header = in.bounded(2 * kSlotsPerPage + 1);
  const std::size_t slots = header / 2;
  columns.resize(model_->textual.size());
  for (std::size_t at = 0; at < columns.size(); ++at)
    clear(columns[at], model_->textual[at], std::min(rows, slots));
  if (static_cast<PageForm>(header % 2) == PageForm::kPlain) {
    codec::read_plain_rows(in, columns);
  } else if (model_->columns.empty()) {
    throw FormatError("a page was coded with another model");
  } else {
    codec::read_modelled_rows(in, *model_, slots, columns);
  }
}

std::vector<double> PageCodec::bits_by_column(const ColumnRefs& columns) const {
  std::vector<double> bits(columns.size());
  Bytes unused;
  Writer out(unused);
  if (!model_->columns.empty()) codec::write_modelled_rows(out, *model_, columns, bits);
  return bits;
}

std::size_t PageCodec::memory_bytes() const { return sizeof(Model) + model_->heap_bytes(); }

}  // namespace kestrel
