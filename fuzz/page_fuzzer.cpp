// A page model and a coded page. Columns that decode must come back the same when coded again.
#include "codec/page_codec.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_feed.h"

namespace kestrel::fuzz {

std::vector<Bytes> seeds() {
  const Store& store = sample_store();
  std::vector<Bytes> inputs;
  for (const PageNumber number : {0, 1}) {
    ColumnRefs columns;
    for (const auto& column : store.peek(number)->columns) columns.push_back(column.get());
    for (const DecodeBudget budget : {DecodeBudget::kInstant, DecodeBudget::kRelaxed}) {
      const auto codec = PageCodec::train(store.schema().fields, {columns}, budget, 4000);
      append_piece(inputs.emplace_back(), codec.serialize());
      append_piece(inputs.back(), codec.encode(columns));
    }
  }
  return inputs;
}

void try_input(ByteView input) {
  const std::vector<ByteView> pieces = pieces_of(input);
  if (pieces.size() != 2) return;
  const auto codec = PageCodec::parse(sample_store().schema().fields, pieces[0]);
  std::vector<Column> columns;
  codec.decode(pieces[1], columns);
  ColumnRefs references;
  for (const Column& column : columns) references.push_back(&column);
  std::vector<Column> again;
  codec.decode(codec.encode(references), again);
  insist(again == columns, "a page changes when it is coded and decoded");
}

}  // namespace kestrel::fuzz
