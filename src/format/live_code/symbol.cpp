#include "format/live_code/symbol.h"

#include "format/wire/frames.h"
#include "format/wire/galois.h"

namespace kestrel::live_code {

TableName name_of_table(ByteView layout) { return wire::model_id(0, layout); }

std::uint8_t StripeShape::coefficient(SymbolIndex symbol, SymbolIndex row) const {
  if (symbol < rows) return symbol == row ? 1 : 0;
  return wire::field_inverse(symbol ^ row);
}

Bytes write_symbol(const Symbol& symbol) {
  Bytes body;
  Writer out(body);
  out.fixed(symbol.table);
  out.varint(symbol.version);
  out.fixed(symbol.stripe);
  out.fixed(symbol.index);
  out.raw(symbol.bytes);
  Bytes frame;
  wire::write_frame(frame, wire::SymbolFrame{body});
  return frame;
}

Symbol read_symbol(ByteView body) {
  Reader in(body);
  return {in.fixed<TableName>(), in.varint(), in.fixed<std::uint16_t>(), in.fixed<SymbolIndex>(), in.rest()};
}

std::vector<Bytes> make_parity(StripeShape shape, ByteView rows, SymbolIndex first, std::size_t count) {
  const std::size_t row_bytes = rows.size() / shape.rows;
  std::vector<const std::uint8_t*> inputs;
  for (std::size_t at = 0; at < rows.size(); at += row_bytes) inputs.push_back(&rows[at]);
  std::vector<Bytes> parity(count, Bytes(row_bytes));
  std::vector<std::uint8_t*> outputs;
  Bytes matrix;
  for (SymbolIndex symbol = first; Bytes & sum : parity) {
    outputs.push_back(sum.data());
    for (std::size_t row = 0; row < shape.rows; ++row)
      matrix.push_back(shape.coefficient(symbol, static_cast<SymbolIndex>(row)));
    ++symbol;
  }
  wire::multiply_rows(matrix, inputs, outputs, row_bytes);
  return parity;
}

}  // namespace kestrel::live_code
