#include "format/page_codec/known_cells.h"

namespace kestrel::page_codec {
namespace {

void require(bool known) {
  if (!known) throw FormatError("a model refers to something that is not known in time");
}

}  // namespace

int KnownCells::read_next_column(Reader& in) {
  if (column_ >= 0) earlier_[column_] = true;
  column_ = read_up_to(in, layout_.columns - 1);
  if (earlier_[column_]) throw FormatError("a column has two models");
  return column_;
}

int KnownCells::read_earlier_column(Reader& in, bool textual) const {
  const int column = read_up_to(in, layout_.columns - 1);
  require(earlier_[column] && textual_[column] == textual);
  return column;
}

int KnownCells::read_number(Reader& in, std::size_t guesses) const {
  const auto [offset, column] = read_offset(in, {layout_.numbers_per_row(), kLocalNumbers, 1}, guesses);
  require(!column || !textual_[*column]);
  return offset;
}

TraitOffset KnownCells::read_trait(Reader& in, std::size_t local_traits) const {
  const Shape shape = {layout_.traits_per_row(), kLocalTraits, kCellTraits};
  return static_cast<TraitOffset>(read_offset(in, shape, local_traits).first);
}

std::pair<int, std::optional<int>> KnownCells::read_offset(Reader& in, Shape shape,
                                                           std::size_t known_locals) const {
  const std::int64_t number = in.signed_varint();
  require(number >= -kRowsBack * shape.per_row && number < shape.per_row);
  const auto offset = static_cast<int>(number);
  const int place = (offset + kRowsBack * shape.per_row) % shape.per_row;
  if (place < shape.locals) {
    require(static_cast<std::size_t>(offset) < known_locals);
    return {offset, std::nullopt};
  }
  const int column = (place - shape.locals) / shape.per_column;
  require(earlier_[column] || (column == column_ && offset < 0));
  return {offset, column};
}

}  // namespace kestrel::page_codec
