// A page model and a coded page. Columns that decode must come back the same when coded again, and
// every set of instructions must give the same rows or refuse alike.
#include "format/page_codec/page_codec.h"
#include "format/page_training/page_trainer.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {

namespace {

/// The cells of many rows, each in a lane of its own, or nothing if the page is refused.
std::optional<std::vector<Value>> side_by_side(const page_codec::PageCodec& codec, ByteView page,
                                               std::size_t count) {
  const std::array copies = {Bytes(page.begin(), page.end()), Bytes(page.begin(), page.end())};
  page_codec::FlatValues values;
  std::vector<page_codec::WantedRow> wanted;
  for (std::size_t at = 0; at < count; ++at)
    wanted.push_back({copies[at % 2], at * 7 % 61, values.add(sample_store().schema().fields.size())});
  try {
    codec.read_rows(wanted, values);
  } catch (const FormatError&) {
    return std::nullopt;
  }
  return values.get(0, values.size());
}

}  // namespace

std::vector<Bytes> seeds() {
  const store::Store& store = sample_store();
  std::vector<Bytes> inputs;
  for (const PageNumber number : {0, 1}) {
    ColumnRefs columns;
    store::ColumnPool pool;
    for (std::size_t field = 0; field < store.schema().fields.size(); ++field)
      columns.push_back(pool.column_of(*store.peek(number), field));
    for (const page_training::DecodeBudget budget :
         {page_training::DecodeBudget::kInstant, page_training::DecodeBudget::kRelaxed}) {
      const auto codec = page_training::train_page_codec(store.schema().fields, {columns}, budget, 4000);
      append_piece(inputs.emplace_back(), codec.serialize());
      append_piece(inputs.back(), codec.encode(columns));
    }
  }
  return inputs;
}

void try_input(ByteView input) {
  const std::vector<ByteView> pieces = pieces_of(input);
  if (pieces.size() != 2) return;
  const auto codec = page_codec::PageCodec::parse(sample_store().schema().fields, pieces[0]);
  const std::size_t count = 10 + input.size() % 32;
  const auto plain = side_by_side(codec.with(page_codec::Vectors::kNone), pieces[1], count);
  for (const auto vectors :
       {page_codec::Vectors::kPortable, page_codec::Vectors::kAvx2, page_codec::Vectors::kAvx512})
    insist(side_by_side(codec.with(vectors), pieces[1], count) == plain,
           "a page depends on how it is decoded");
  std::vector<Column> columns;
  codec.decode(pieces[1], columns);
  ColumnRefs references;
  for (const Column& column : columns) references.push_back(&column);
  std::vector<Column> again;
  codec.decode(codec.encode(references), again);
  insist(again == columns, "a page changes when it is coded and decoded");
}

}  // namespace kestrel::fuzz
