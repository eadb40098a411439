#include "format/page_codec/number_model.h"

namespace kestrel::page_codec {
namespace {

constexpr std::uint64_t kMaxZigzaggedWeight = 127;

/// How many other columns a hint looks at.
int sources_of(Hint::Kind kind) {
  if (kind == Hint::Kind::kProduct) return 2;
  return kind >= Hint::Kind::kScaled ? 1 : 0;
}

Hint read_hint(Reader& in, const KnownCells& known) {
  Hint hint{read_up_to(in, Hint::Kind::kInterpolated)};
  if (sources_of(hint.kind) >= 1) hint.first = known.read_earlier_column(in, false);
  if (sources_of(hint.kind) >= 2) hint.second = known.read_earlier_column(in, false);
  return hint;
}

void write_hint(Writer& out, const Hint& hint) {
  out.varint(static_cast<unsigned>(hint.kind));
  if (sources_of(hint.kind) >= 1) out.varint(hint.first);
  if (sources_of(hint.kind) >= 2) out.varint(hint.second);
}

Predictor read_predictor(Reader& in, const KnownCells& known, std::size_t guesses) {
  Predictor predictor;
  for (Predictor::Term& term : predictor.terms) {
    term.weight = static_cast<int>(unzigzag(in.bounded(kMaxZigzaggedWeight)));
    if (term.weight != 0) term.offset = known.read_number(in, guesses);
  }
  predictor.halvings = read_up_to(in, 8U);
  return predictor;
}

void write_predictor(Writer& out, const Predictor& predictor) {
  for (const auto& [offset, weight] : predictor.terms) {
    out.signed_varint(weight);
    if (weight != 0) out.signed_varint(offset);
  }
  out.varint(predictor.halvings);
}

}  // namespace

std::size_t NumberModel::heap_bytes() const {
  return grids.size() * sizeof(bits::Grid) + favourites.size() * sizeof(std::int64_t) +
         hints.size() * sizeof(Hint) + echoes.size() * sizeof(int) + predictors.size() * sizeof(Predictor) +
         tree.heap_bytes();
}

void write_model(Writer& out, const NumberModel& model) {
  out.signed_varint(model.seed);
  write_list(out, model.grids, [&](const bits::Grid& grid) { out.varint(grid.step() - 1); });
  out.varint(model.grid_leader ? 1 : 0);
  if (model.grid_leader) out.varint(*model.grid_leader);
  out.varint(model.grid_run);
  out.varint(model.own_grids ? 1 : 0);
  write_list(out, model.hints, [&](const Hint& hint) { write_hint(out, hint); });
  write_list(out, model.echoes, [&](int offset) { out.signed_varint(offset); });
  write_list(out, model.favourites, [&](std::int64_t number) { out.signed_varint(number); });
  write_list(out, model.predictors, [&](const Predictor& predictor) { write_predictor(out, predictor); });
  write_tree(out, model.tree);
}

NumberModel read_number_model(Reader& in, const KnownCells& known) {
  NumberModel model{.column = known.column(), .seed = in.signed_varint()};
  model.grids =
      read_list(in, NumberModel::kMaxGrids, [&] { return bits::Grid(read_up_to(in, INT64_MAX - 1) + 1); });
  if (model.grids.empty() || model.grids.front().step() != 1)
    throw FormatError("a column lacks the finest grid");
  if (read_up_to(in, true)) model.grid_leader = known.read_earlier_column(in, false);
  model.grid_run = in.bounded(kSlotsPerPage);
  model.own_grids = read_up_to(in, true);
  model.hints = read_list(in, kMaxHints, [&] { return read_hint(in, known); });
  const std::size_t guesses = model.hints.size();
  model.echoes = read_list(in, NumberModel::kMaxEchoes, [&] { return known.read_number(in, guesses); });
  model.favourites = read_list(in, NumberModel::kMaxFavourites, [&] { return in.signed_varint(); });
  model.predictors =
      read_list(in, NumberModel::kMaxPredictors, [&] { return read_predictor(in, known, guesses); });
  model.tree =
      read_tree(in, model.predictors.size(), [&] { return known.read_trait(in, model.local_traits()); });
  return model;
}

}  // namespace kestrel::page_codec
