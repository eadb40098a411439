#include "codec/number_model.h"

#include "codec/list_io.h"

namespace kestrel::codec {
namespace {

int read_between(Reader& in, int least, int most) {
  const std::int64_t number = in.signed_varint();
  if (number < least || number > most) throw FormatError("a predictor is out of range");
  return static_cast<int>(number);
}

int read_offset(Reader& in, Layout layout) {
  return read_between(in, -kRowsBack * layout.numbers_per_row(), layout.numbers_per_row() - 1);
}

Predictor read_predictor(Reader& in, Layout layout) {
  Predictor predictor;
  for (Predictor::Term& term : predictor.terms) term = {read_offset(in, layout), read_between(in, -64, 63)};
  predictor.halvings = read_up_to(in, 8U);
  return predictor;
}

}  // namespace

std::size_t NumberModel::heap_bytes() const {
  return grids.size() * sizeof(Grid) + favourites.size() * sizeof(std::int64_t) +
         hints.size() * sizeof(Hint) + echoes.size() * sizeof(int) + predictors.size() * sizeof(Predictor) +
         tree.heap_bytes();
}

void write_model(Writer& out, const NumberModel& model) {
  out.signed_varint(model.seed);
  write_list(out, model.grids, [&](const Grid& grid) { out.varint(grid.step() - 1); });
  out.varint(model.grid_leader.value_or(-1) + 1);
  out.varint(model.grid_run);
  write_list(out, model.hints, [&](const Hint& hint) {
    for (const int part : {static_cast<int>(hint.kind), hint.first, hint.second}) out.varint(part);
  });
  write_list(out, model.echoes, [&](int offset) { out.signed_varint(offset); });
  write_list(out, model.favourites, [&](std::int64_t number) { out.signed_varint(number); });
  write_list(out, model.predictors, [&](const Predictor& predictor) {
    for (const auto& [offset, weight] : predictor.terms) {
      out.signed_varint(offset);
      out.signed_varint(weight);
    }
    out.varint(predictor.halvings);
  });
  write_tree(out, model.tree);
}

NumberModel read_number_model(Reader& in, Layout layout, int column) {
  NumberModel model{.column = column, .seed = in.signed_varint()};
  const auto read_column = [&] { return read_up_to(in, layout.columns - 1); };
  model.grids =
      read_list(in, NumberModel::kMaxGrids, [&] { return Grid(read_up_to(in, INT64_MAX - 1) + 1); });
  if (model.grids.empty() || model.grids.front().step() != 1)
    throw FormatError("a column lacks the finest grid");
  if (const int leader = read_up_to(in, layout.columns); leader != 0) model.grid_leader = leader - 1;
  model.grid_run = in.bounded(kSlotsPerPage);
  model.hints = read_list(in, kMaxHints, [&] {
    return Hint{read_up_to(in, Hint::Kind::kInterpolated), read_column(), read_column()};
  });
  model.echoes = read_list(in, NumberModel::kMaxEchoes, [&] { return read_offset(in, layout); });
  model.favourites = read_list(in, NumberModel::kMaxFavourites, [&] { return in.signed_varint(); });
  model.predictors = read_list(in, NumberModel::kMaxPredictors, [&] { return read_predictor(in, layout); });
  model.tree = read_tree(in, layout.trait_reach(), model.predictors.size());
  return model;
}

}  // namespace kestrel::codec
