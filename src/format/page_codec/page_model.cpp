#include "format/page_codec/page_model.h"

#include "format/page_codec/list_io.h"

namespace kestrel::page_codec {
namespace {

constexpr std::uint64_t kFormatVersion = 4;

enum WordSource : std::uint8_t { kNoWords, kOwnWords, kFieldWords };

std::span<const ContextTree> trees_of(const NumberModel& model) { return {&model.tree, 1}; }
std::span<const ContextTree> trees_of(const TextModel& model) { return model.trees; }

void note_asked_local_traits(TextModel& model) {
  for (std::size_t role = 0; role < TextModel::kRoles; ++role) {
    model.positions_asked[role] = model.trees[role].asks(TextModel::kPosition, TextModel::kRoomAbove);
    model.letters_asked[role] = model.trees[role].asks(TextModel::kLastLetter, TextModel::kLetterAbove);
  }
  // A length has the traits of the part before it, and a letter may be told from the one above.
  if (model.positions_asked[TextModel::kLength]) model.positions_asked.set(TextModel::kPart);
  if (model.letters_asked[TextModel::kLength]) model.letters_asked.set(TextModel::kPart);
  if (std::ranges::any_of(model.trees[TextModel::kLetter].leaves, std::identity(),
                          &ContextTree::Leaf::choice))
    model.letters_asked.set(TextModel::kLetter);
}

void note_asked_traits(PageModel& model) {
  const SheetShape layout = model.layout();
  std::vector<bool> asked(layout.traits_per_row());
  for (const ColumnModel& column : model.columns) {
    for (const ContextTree& tree : std::visit([](const auto& held) { return trees_of(held); }, column)) {
      for (const ContextTree::Node& node : tree.nodes())
        asked[(node.trait + kRowsBack * layout.traits_per_row()) % layout.traits_per_row()] = true;
    }
  }
  for (ColumnModel& column : model.columns) {
    std::visit([&](auto& held) { held.level_asked = asked[layout.trait(held.column, kLevel)]; }, column);
    if (auto* numbers = std::get_if<NumberModel>(&column)) {
      numbers->change_asked = asked[layout.trait(numbers->column, kChange)];
    } else {
      note_asked_local_traits(std::get<TextModel>(column));
    }
  }
}

}  // namespace

std::size_t PageModel::heap_bytes() const {
  std::size_t bytes = columns.capacity() * sizeof(ColumnModel);
  for (const ColumnModel& column : columns) {
    bytes += std::visit([](const auto& model) { return model.heap_bytes(); }, column);
  }
  return bytes;
}

PageModel plain_model(const std::vector<Field>& fields) {
  PageModel model;
  for (const Field& field : fields) model.textual.push_back(is_textual(field.type));
  return model;
}

Bytes write_page_model(const PageModel& model) {
  Bytes bytes;
  Writer out(bytes);
  out.varint(kFormatVersion);
  out.fixed(static_cast<std::uint8_t>(model.segment_rows - 1));
  write_list(out, model.columns, [&](const ColumnModel& column) {
    out.varint(column_of(column));
    std::visit([&](const auto& held) { write_model(out, held); }, column);
  });
  std::vector<const Lexicon*> lists;
  for (const ColumnModel& column : model.columns) {
    const auto* texts = std::get_if<TextModel>(&column);
    if (texts == nullptr) continue;
    out.varint(texts->field_words ? kFieldWords : texts->words.size() != 0 ? kOwnWords : kNoWords);
    if (texts->words.size() != 0) lists.push_back(&texts->words);
  }
  write_word_lists(out, lists);
  return bytes;
}

PageModel read_page_model(const std::vector<Field>& fields, ByteView bytes) {
  Reader in(bytes);
  if (in.varint() != kFormatVersion) throw NewerFormat("the page model is in an unknown coding");
  PageModel model = plain_model(fields);
  model.segment_rows = in.fixed<std::uint8_t>() + std::size_t{1};
  KnownCells known(model.textual);
  model.columns = read_list(in, fields.size(), [&]() -> ColumnModel {
    if (model.textual[known.read_next_column(in)]) return read_text_model(in, known);
    return read_number_model(in, known);
  });
  std::vector<Lexicon*> lists;
  for (ColumnModel& column : model.columns) {
    auto* texts = std::get_if<TextModel>(&column);
    if (texts == nullptr) continue;
    const WordSource source = read_up_to(in, kFieldWords);
    if (source == kOwnWords) lists.push_back(&texts->words);
    if (source != kFieldWords) continue;
    texts->field_words = fields[texts->column].words.list;
    if (!texts->field_words) throw FormatError("the page model needs words that its field lacks");
  }
  read_word_lists(in, lists);
  if (!in.done() || (!model.columns.empty() && model.columns.size() != fields.size())) {
    throw FormatError("the page model does not match its fields");
  }
  note_asked_traits(model);
  return model;
}

}  // namespace kestrel::page_codec
