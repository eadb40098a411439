// A page model and a coded page. Columns that decode must come back the same when coded again.
#include "format/page_codec/page_codec.h"
#include "format/page_training/page_trainer.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {

std::vector<Bytes> seeds() {
  const store::Store& store = sample_store();
  std::vector<Bytes> inputs;
  for (const PageNumber number : {0, 1}) {
    ColumnRefs columns;
    for (const auto& column : store.peek(number)->columns) columns.push_back(column.get());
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
  std::vector<Column> columns;
  codec.decode(pieces[1], columns);
  ColumnRefs references;
  for (const Column& column : columns) references.push_back(&column);
  std::vector<Column> again;
  codec.decode(codec.encode(references), again);
  insist(again == columns, "a page changes when it is coded and decoded");
}

}  // namespace kestrel::fuzz
