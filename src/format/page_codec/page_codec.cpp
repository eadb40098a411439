#include "format/page_codec/page_codec.h"

#include <ranges>

#include "format/page_codec/plain_page.h"
#include "format/page_codec/segment.h"

namespace kestrel::page_codec {

struct PageCodec::Model : PageModel {};

namespace {

enum class PageForm : std::uint8_t { kPlain, kModelled };

Writer begin_page(Bytes& page, std::size_t slots, PageForm form) {
  Writer out(page);
  out.varint(2 * slots + static_cast<std::size_t>(form));
  return out;
}

/// A model that does worse than this does not suit the page, which may be shorter in its plain form.
std::size_t modest_size(const ColumnRefs& columns) {
  std::size_t size = 0;
  for (const Column* column : columns) {
    size += column->textual ? column->characters.size() + column->size() : 3 * column->size();
  }
  return size;
}

/// A coded page, cut into its segments.
class PageParts {
 public:
  PageParts(const PageModel& model, ByteView page) : model_(model), in_(page) {
    const std::size_t header = in_.bounded(2 * kSlotsPerPage + 1);
    slots_ = header / 2;
    plain_ = static_cast<PageForm>(header % 2) == PageForm::kPlain;
    if (!plain_ && model.columns.empty()) throw FormatError("a page was coded with another model");
  }

  [[nodiscard]] std::size_t slots() const { return slots_; }
  [[nodiscard]] std::optional<Reader> plain_rows() const {
    return plain_ ? std::optional(in_) : std::nullopt;
  }

  /// Moves to the next segment, if there is one.
  bool next() {
    range = segment_of(slots_, model_.segment_slots, index_++);
    bytes = range.end == slots_ ? in_.rest() : in_.sized();
    return range.begin < range.end;
  }

  SlotRange range;
  ByteView bytes;

 private:
  const PageModel& model_;
  Reader in_;
  std::size_t slots_ = 0;
  bool plain_ = false;
  std::size_t index_ = 0;
};

Bytes encode_modelled(const PageModel& model, const ColumnRefs& columns,
                      std::span<double> bits_by_column = {}) {
  Bytes page;
  const std::size_t slots = columns.front()->size();
  Writer out = begin_page(page, slots, PageForm::kModelled);
  for (std::size_t index = 0, done = 0; done < slots; ++index) {
    const SlotRange range = segment_of(slots, model.segment_slots, index);
    const Bytes segment = write_segment(model, columns, range, bits_by_column);
    done = range.end;
    if (done < slots) out.varint(segment.size());
    out.raw(segment);
  }
  return page;
}

/// A slot without text ends where the one before it does.
void fill_ends(Column& column) {
  for (std::int64_t end = 0; std::int64_t & own_end : column.numbers) own_end = end = std::max(end, own_end);
}

void clear(Column& column, bool textual, std::size_t rows) {
  column.textual = textual;
  column.present.assign(rows, 0);
  column.numbers.assign(rows, 0);
  column.characters.clear();
}

}  // namespace

PageCodec PageCodec::parse(const std::vector<Field>& fields, ByteView model) {
  return PageCodec(std::make_shared<Model>(Model{read_page_model(fields, model)}));
}

Bytes PageCodec::serialize() const { return write_page_model(*model_); }

Bytes PageCodec::encode(const ColumnRefs& columns) const {
  Bytes modelled = model_->columns.empty() ? Bytes() : encode_modelled(*model_, columns);
  if (!modelled.empty() && modelled.size() <= modest_size(columns)) return modelled;
  Bytes plain;
  Writer out = begin_page(plain, columns.empty() ? 0 : columns.front()->size(), PageForm::kPlain);
  write_plain_rows(out, columns);
  return !modelled.empty() && modelled.size() < plain.size() ? modelled : plain;
}

void PageCodec::decode(ByteView page, std::vector<Column>& columns, std::size_t rows,
                       std::size_t first) const {
  PageParts parts(*model_, page);
  columns.resize(model_->textual.size());
  for (std::size_t at = 0; at < columns.size(); ++at)
    clear(columns[at], model_->textual[at], std::min(rows, parts.slots()));
  if (std::optional<Reader> plain = parts.plain_rows()) {
    read_plain_rows(*plain, columns);
    return;
  }
  while (parts.next() && parts.range.begin < rows) {
    if (parts.range.end > first) read_segment(*model_, parts.bytes, parts.range, columns);
  }
  for (Column& column : columns) {
    if (column.textual) fill_ends(column);
  }
}

std::optional<std::size_t> PageCodec::find(ByteView page, std::string_view text) const {
  if (model_->textual != std::vector{true})
    throw std::logic_error("only a page of one text column can be searched");
  PageParts parts(*model_, page);
  if (std::optional<Reader> plain = parts.plain_rows()) return search_plain_rows(*plain, parts.slots(), text);
  std::vector<std::pair<ByteView, SlotRange>> segments;
  while (parts.next()) segments.emplace_back(parts.bytes, parts.range);
  // From the last segment back, those that begin past the text are put off until all others have failed.
  std::vector<std::pair<ByteView, SlotRange>> put_off;
  for (const auto& [bytes, range] : std::views::reverse(segments)) {
    const Sighting sighting = search_segment(*model_, bytes, range, text, range.begin != 0);
    if (sighting.slot) return sighting.slot;
    if (sighting.passed) put_off.emplace_back(bytes, range);
  }
  for (const auto& [bytes, range] : put_off) {
    if (const auto slot = search_segment(*model_, bytes, range, text, false).slot) return slot;
  }
  return std::nullopt;
}

std::vector<double> PageCodec::bits_by_column(const ColumnRefs& columns) const {
  std::vector<double> bits(columns.size());
  if (!model_->columns.empty()) encode_modelled(*model_, columns, bits);
  return bits;
}

std::size_t PageCodec::memory_bytes() const { return sizeof(Model) + model_->heap_bytes(); }

}  // namespace kestrel::page_codec
