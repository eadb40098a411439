#include "format/page_codec/text_model.h"

#include "format/page_codec/list_io.h"

namespace kestrel::page_codec {

std::size_t TextModel::heap_bytes() const {
  std::size_t bytes = wholes.heap_bytes() + words.heap_bytes() + pieces.size() * sizeof(Piece);
  for (const ContextTree& tree : trees) bytes += tree.heap_bytes();
  return bytes;
}

void write_model(Writer& out, const TextModel& model) {
  const TextHabits& habits = model.habits;
  for (const bool habit :
       {habits.raw, habits.steps, habits.matches, habits.suffixes, habits.prefixes, habits.stays}) {
    out.varint(habit ? 1 : 0);
  }
  out.varint(habits.follow_bytes);
  out.varint(static_cast<unsigned>(model.check));
  model.wholes.write(out);
  out.varint(model.prose ? 1 : 0);
  write_list(out, model.pieces, [&](const Piece& piece) {
    for (const unsigned number : {static_cast<unsigned>(piece.form), piece.detail, piece.scale})
      out.varint(number);
    out.varint(piece.column);
  });
  for (const ContextTree& tree : model.trees) write_tree(out, tree);
}

TextModel read_text_model(Reader& in, const KnownCells& known) {
  const auto flag = [&] { return read_up_to(in, true); };
  TextModel model{.column = known.column(),
                  .habits = {flag(), flag(), flag(), flag(), flag(), flag(), read_up_to(in, 8U)},
                  .check = read_up_to(in, CheckRule::kGtin),
                  .wholes = Lexicon(in, opening::kMaxWholes),
                  .prose = flag()};
  model.pieces = read_list(in, part::kMaxPieces, [&] {
    Piece piece{.form = read_up_to(in, Piece::Form::kDate),
                .detail = read_up_to(in, Piece::kMaxDetail),
                .scale = read_up_to(in, Piece::kMaxDetail)};
    piece.column = known.read_earlier_column(in, piece.reads_text());
    return piece;
  });
  for (std::size_t role = 0; role < TextModel::kRoles; ++role) {
    model.trees[role] = read_tree(in, TextModel::kChoices[role],
                                  [&] { return known.read_trait(in, TextModel::kKnownTraits[role]); });
  }
  return model;
}

}  // namespace kestrel::page_codec
