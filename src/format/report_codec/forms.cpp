#include "format/report_codec/forms.h"

#include "base/record/text_mask.h"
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
  std::size_t count = 0;
  std::size_t beside_whole = 0;       ///< Those in a record that needs old values anyway.
  std::vector<std::uint32_t> places;  ///< Of the texts that keep their length.
};

const std::string& text_in(const Value& value) { return std::get<std::string>(value); }

class FormChooser {
 public:
  FormChooser(const Layout& layout, const Forms& forms, std::span<Edit> edits,
              std::span<const Value> previous)
      : layout_(layout), forms_(forms), edits_(edits), previous_(previous), fields_(layout.field_count()) {
    for (std::uint32_t place = 0; place < edits.size(); ++place) {
      FieldEdits& field = fields_.at(edits[place].field);
      ++field.count;
      const auto* text = std::get_if<std::string>(&edits[place].value);
      const auto* old = std::get_if<std::string>(&previous[place]);
      if (text != nullptr && old != nullptr && text->size() == old->size() && *text != *old && is_free(place))
        field.places.push_back(place);
    }
  }

  void mask_texts() {
    for (const FieldEdits& field : fields_) {
      const std::optional<Alphabet> alphabet = choose_masks(field);
      if (!alphabet) continue;
      for (const std::uint32_t place : field.places) {
        edits_[place].value = alphabet->mask(text_in(edits_[place].value), text_in(previous_[place]));
        edits_[place].relative = true;
      }
    }
  }

  void subtract_numbers() {
    for (std::span<const Edit> rest = edits_; !rest.empty();) {
      const std::size_t first = edits_.size() - rest.size();
      const std::span<const Edit> record = take_record(rest);
      bool has_whole = false;
      for (std::size_t place = first; place < first + record.size(); ++place)
        has_whole = has_whole || !(edits_[place].relative || has_difference(place));
      for (const Edit& edit : record.first(has_whole ? record.size() : 0)) ++fields_[edit.field].beside_whole;
    }
    for (std::size_t place = 0; place < edits_.size(); ++place) {
      Edit& edit = edits_[place];
      if (!has_difference(place) || 2 * fields_[edit.field].beside_whole > fields_[edit.field].count)
        continue;
      auto& number = std::get<std::int64_t>(edit.value);
      number = wrapping_subtract(number, std::get<std::int64_t>(previous_[place]));
      edit.relative = true;
    }
  }

 private:
  [[nodiscard]] std::optional<Alphabet> choose_masks(const FieldEdits& field) const {
    // Texts that keep their length only by chance are not worth a column of their own.
    return 2 * field.places.size() > field.count ? alphabet_that_pays(field.places) : std::nullopt;
  }

  [[nodiscard]] bool is_free(std::size_t place) const {
    return (forms_.whole & only(layout_.group_of(edits_[place].field))) == 0;
  }
  [[nodiscard]] bool has_difference(std::size_t place) const {
    return std::holds_alternative<std::int64_t>(edits_[place].value) &&
           std::holds_alternative<std::int64_t>(previous_[place]) && is_free(place) && !forms_.shortest;
  }

  [[nodiscard]] Alphabet::Letters letters_of(std::span<const std::uint32_t> places) const {
    std::array<bool, Alphabet::kAllLetters> seen{};
    for (std::size_t texts = 0; const std::uint32_t place : places) {
      for (const Value* value : {&std::as_const(edits_[place].value), &previous_[place]}) {
        for (const std::uint8_t letter : as_bytes(text_in(*value))) seen[letter] = true;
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
      old_texts.emplace_back(text_in(previous_[place]));
      const std::size_t length = texts.emplace_back(text_in(edits_[place].value)).size();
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

  const Layout& layout_;
  const Forms& forms_;
  std::span<Edit> edits_;
  std::span<const Value> previous_;
  std::vector<FieldEdits> fields_;
};

}  // namespace

void make_reversible(const Layout& layout, const Forms& forms, std::span<Edit> edits,
                     std::span<const Value> previous) {
  FormChooser chooser(layout, forms, edits, previous);
  chooser.mask_texts();
  chooser.subtract_numbers();
}

}  // namespace kestrel::report_codec
