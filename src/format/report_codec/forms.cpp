#include "format/report_codec/forms.h"

#include "base/record/text_mask.h"
#include "format/report_codec/plain_piece.h"
#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {
namespace {

/// An old value that airs apart names its record again.
constexpr double kBitsToNameACell = 20;
/// Spelling has a code for the letters, which makes use of their frequencies. A mask cannot.
constexpr double kSpellingGain = 0.8;
constexpr double kBitsToListALetter = 3;
/// Texts that repeat no more of each other than this are about as long as their masks.
constexpr double kSpelledIfRandom = 0.95;

/// The edits of one field.
struct FieldEdits {
  bool is_free = false;  ///< They may take a form that can be undone.
  std::size_t count = 0;
  std::vector<std::uint32_t> places;  ///< Of the texts that keep their length.
};

class FormChooser {
 public:
  FormChooser(const Layout& layout, const Forms& forms, CellList& edits)
      : forms_(forms), edits_(edits), cells_(edits.cells), fields_(layout.field_count()) {
    for (FieldIndex index = 0; FieldEdits & field : fields_)
      field.is_free = (forms.whole & only(layout.group_of(index++))) == 0;
    for (std::uint32_t place = 0; place < cells_.size(); ++place) {
      const EditCell& cell = cells_[place];
      FieldEdits& field = fields_.at(cell.field);
      ++field.count;
      if (cell.kind == EditCell::Kind::kText && cell.old_kind == EditCell::Kind::kText && field.is_free &&
          text(place).size() == old_text(place).size() && text(place) != old_text(place))
        field.places.push_back(place);
    }
  }

  void mask_texts() {
    for (const FieldEdits& field : fields_) {
      const std::optional<Alphabet> alphabet = choose_masks(field);
      if (!alphabet) continue;
      for (const std::uint32_t place : field.places) {
        cells_[place].value = edits_.keep(alphabet->mask(text(place), old_text(place)));
        cells_[place].kind = EditCell::Kind::kMask;
      }
    }
  }

  void subtract_numbers() {
    if (forms_.shortest) return;
    for (EditCell& cell : cells_) {
      if (!has_difference(cell)) continue;
      cell.value = wrapping_subtract(cell.value, cell.old);
      cell.kind = EditCell::Kind::kDifference;
    }
  }

 private:
  [[nodiscard]] std::string_view text(std::size_t place) const { return edits_.text_at(cells_[place].value); }
  [[nodiscard]] std::string_view old_text(std::size_t place) const {
    return edits_.text_at(cells_[place].old);
  }

  [[nodiscard]] std::optional<Alphabet> choose_masks(const FieldEdits& field) const {
    // Texts that keep their length only by chance are not worth a column of their own.
    return 2 * field.places.size() > field.count ? alphabet_that_pays(field.places) : std::nullopt;
  }

  [[nodiscard]] bool has_difference(const EditCell& cell) const {
    return cell.kind == EditCell::Kind::kNumber && cell.old_kind == EditCell::Kind::kNumber &&
           fields_[cell.field].is_free;
  }

  [[nodiscard]] Alphabet::Letters letters_of(std::span<const std::uint32_t> places) const {
    std::array<bool, Alphabet::kAllLetters> seen{};
    for (std::size_t texts = 0; const std::uint32_t place : places) {
      for (const std::string_view each : {text(place), old_text(place)}) {
        for (const std::uint8_t letter : as_bytes(each)) seen[letter] = true;
      }
      // Bytes that look random are not worth reading to the end.
      if (++texts == kSampledTexts && std::ranges::count(seen, false) < 32) return ~Alphabet::Letters();
    }
    Alphabet::Letters letters;
    for (std::size_t letter = 0; letter < seen.size(); ++letter) letters[letter] = seen[letter];
    return letters;
  }

  [[nodiscard]] std::optional<Alphabet> alphabet_that_pays(std::span<const std::uint32_t> places) const {
    const Alphabet seen(letters_of(places));
    double packed = 0;
    double plain = 0;
    std::vector<std::string_view> texts;
    std::vector<std::string_view> old_texts;
    for (const std::uint32_t place : places.first(std::min(places.size(), kSampledTexts))) {
      old_texts.emplace_back(old_text(place));
      const std::size_t length = texts.emplace_back(text(place)).size();
      packed += static_cast<double>(seen.packed_bits(length));
      plain += static_cast<double>(8 * length);
    }
    const auto sampled = static_cast<double>(texts.size());
    const double listed = packed + kBitsToListALetter * static_cast<double>(seen.letters().size()) * sampled /
                                       static_cast<double>(places.size());
    const double masks = std::min(listed, plain);
    const double spelled = share_spelled(texts);
    const double with_old_values =
        kSpellingGain * masks * (spelled + share_spelled(old_texts)) + kBitsToNameACell * sampled;
    if (forms_.shortest ? spelled < kSpelledIfRandom : masks > with_old_values) return std::nullopt;
    return listed < plain ? seen : Alphabet(~Alphabet::Letters());
  }

  const Forms& forms_;
  CellList& edits_;
  std::span<EditCell> cells_;
  std::vector<FieldEdits> fields_;
};

}  // namespace

void make_reversible(const Layout& layout, const Forms& forms, CellList& edits) {
  FormChooser chooser(layout, forms, edits);
  chooser.mask_texts();
  chooser.subtract_numbers();
}

}  // namespace kestrel::report_codec
