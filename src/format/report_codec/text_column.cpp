#include "format/report_codec/text_column.h"

#include <unordered_map>

#include "base/record/limits.h"
#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {
namespace {

// A text opens with the length of the prefix that it shares with the one before, or else with one of these.
constexpr std::int64_t kSameAsBefore = -1;
constexpr std::int64_t kFirstInDictionary = -2;  ///< Less its number there.

/// About what it costs to code the shared ends of a column's texts, and of each text, in characters.
constexpr std::size_t kCharactersForEnds = 12;
constexpr std::size_t kTextsForACharacter = 4;

/// A column's texts, taken apart into what is coded.
struct TextPlan {
  /// Chooses the dictionary and the texts that repeat, and gives each text's predecessor in its chunk.
  std::vector<std::string_view> find_repeats(std::span<const std::string_view> texts,
                                             std::span<const std::uint32_t> records,
                                             std::size_t records_in_chunk);
  void spell(std::span<const std::string_view> texts, std::span<const std::string_view> before);
  void write(bits::BitWriter& code, CodedColumn& cells) const;

  std::vector<std::string_view> dictionary;
  bool anchored = false;
  Series openings;  ///< For each text.
  // For each that is spelled out.
  Series suffixes;
  Series lengths;
  std::vector<std::string_view> middles;
};

std::vector<std::string_view> TextPlan::find_repeats(std::span<const std::string_view> texts,
                                                     std::span<const std::uint32_t> records,
                                                     std::size_t records_in_chunk) {
  const auto opens_chunk = [&](std::size_t at) {
    return at == 0 || records[at] / records_in_chunk != records[at - 1] / records_in_chunk;
  };
  // The first text stands before every chunk, if that saves more than naming it in the dictionary costs.
  std::size_t shared = 0;
  for (std::size_t at = 1; at < texts.size(); ++at) {
    if (opens_chunk(at)) shared += shared_ends(texts[at], texts[0]).size();
  }
  anchored = shared > kCharactersForEnds || (shared != 0 && shared >= texts[0].size());
  std::pmr::monotonic_buffer_resource memory;
  std::pmr::unordered_map<std::string_view, std::size_t> first_places(texts.size(), &memory);
  if (anchored) dictionary.push_back(texts[0]);
  std::vector<std::string_view> before(texts.size(), anchored ? texts[0] : "");
  openings.resize(texts.size());
  for (std::size_t at = 0; at < texts.size(); ++at) {
    if (!opens_chunk(at)) before[at] = texts[at - 1];
    if (texts[at] == before[at]) {
      openings[at] = kSameAsBefore;
    } else if (anchored && texts[at] == texts[0]) {
      openings[at] = kFirstInDictionary;
    } else if (const auto [first, is_new] = first_places.try_emplace(texts[at], at); !is_new) {
      if (openings[first->second] == 0) {
        openings[first->second] = kFirstInDictionary - std::ssize(dictionary);
        dictionary.push_back(texts[at]);
      }
      openings[at] = openings[first->second];
    }
  }
  return before;
}

void TextPlan::spell(std::span<const std::string_view> texts, std::span<const std::string_view> before) {
  std::vector<SharedEnds> ends;
  std::size_t shared = 0;
  for (std::size_t at = 0; at < texts.size(); ++at) {
    if (openings[at] == 0) shared += ends.emplace_back(shared_ends(texts[at], before[at])).size();
  }
  const bool pays = shared > kCharactersForEnds + ends.size() / kTextsForACharacter;
  for (std::size_t at = 0; at < texts.size(); ++at) {
    if (openings[at] != 0) continue;
    const SharedEnds own = pays ? ends[middles.size()] : SharedEnds();
    openings[at] = static_cast<std::int64_t>(own.prefix);
    suffixes.push_back(static_cast<std::int64_t>(own.suffix));
    lengths.push_back(
        std::ssize(middles.emplace_back(texts[at].substr(own.prefix, texts[at].size() - own.size()))));
  }
}

/// Writes a code for these numbers, if there are any, and returns it.
std::optional<NumberEncoder> write_code_for(bits::BitWriter& code, const Series& numbers) {
  if (numbers.empty()) return std::nullopt;
  std::optional<NumberEncoder> encoder(std::in_place, numbers);
  encoder->write_short_code(code);
  return encoder;
}

void TextPlan::write(bits::BitWriter& code, CodedColumn& cells) const {
  code.golomb(dictionary.size());
  if (!dictionary.empty()) {
    code.bits(anchored ? 1 : 0, 1);
    write_texts(code, dictionary);
  }
  const auto opening_code = write_code_for(code, openings);
  code.bits(middles.empty() ? 0 : 1, 1);
  const auto suffix_code = write_code_for(code, suffixes);
  const auto length_code = write_code_for(code, lengths);
  const std::optional<CharacterEncoder> characters = CharacterEncoder::for_texts(middles);
  if (!middles.empty()) code.bits(characters ? 1 : 0, 1);
  if (characters) characters->write_code(code);

  bits::BitWriter& out = cells.out();
  for (std::size_t spelled = 0; const std::int64_t opening : openings) {
    opening_code->put(out, opening);
    if (opening >= 0) {
      suffix_code->put(out, suffixes[spelled]);
      length_code->put(out, lengths[spelled]);
      characters ? characters->put(out, middles[spelled]) : out.raw(middles[spelled]);
      ++spelled;
    }
    cells.end_cell();
  }
}

}  // namespace

std::size_t write_text_column(std::span<const std::string_view> texts, std::span<const std::uint32_t> records,
                              std::size_t records_in_chunk, bits::BitWriter& code, CodedColumn& cells) {
  TextPlan plan;
  plan.spell(texts, plan.find_repeats(texts, records, records_in_chunk));
  plan.write(code, cells);
  std::size_t spent = 0;
  for (const std::string_view text : texts) spent += text.size() / Allowance::kTextBytesPerCell;
  for (const std::string_view text : plan.dictionary) spent += 1 + text.size() / Allowance::kTextBytesPerCell;
  return spent;
}

TextColumnReader::TextColumnReader(bits::BitReader& in, Allowance& allowance,
                                   std::pmr::memory_resource& memory)
    : spelled_{std::pmr::string(&memory), std::pmr::string(&memory)} {
  if (const std::size_t entries = allowance.spend(in.golomb()); entries != 0) {
    anchored_ = in.flag();
    dictionary_ = read_texts(in, entries, allowance);
  }
  opening_code_ = NumberDecoder::read_short_code(in, memory);
  spells_ = in.flag();
  if (!spells_) return;
  suffix_code_ = NumberDecoder::read_short_code(in, memory);
  length_code_ = NumberDecoder::read_short_code(in, memory);
  if (in.flag()) characters_.emplace(in, memory);
}

void TextColumnReader::spell(bits::BitReader& in, std::size_t prefix) {
  if (!spells_) throw FormatError("a text is misspelled");
  const std::size_t suffix = checked_size(suffix_code_.get(in), latest_.size());
  const std::size_t length = checked_size(length_code_.get(in), kMaxRecordBytes);
  const std::size_t size = checked_size(static_cast<std::int64_t>(prefix + length + suffix), kMaxRecordBytes);
  std::pmr::string& room = spelled_[turn_ ^= 1U];
  if (room.size() < size) room.resize(size);
  const std::span<char> middle(room.data() + prefix, length);
  latest_.copy(room.data(), prefix);
  latest_.copy(middle.data() + length, suffix, latest_.size() - suffix);
  latest_ = {room.data(), size};
  characters_ ? characters_->get(in, middle) : in.raw(middle);
}

std::string_view TextColumnReader::get(bits::BitReader& in, Allowance& allowance) {
  const std::int64_t opening = opening_code_.get(in);
  if (opening >= 0) {
    spell(in, checked_size(opening, latest_.size()));
  } else if (opening != kSameAsBefore) {
    const auto entry = static_cast<std::size_t>(kFirstInDictionary - opening);
    if (entry >= dictionary_.size()) throw FormatError("a text is misspelled");
    latest_ = dictionary_[entry];
  }
  allowance.spend(latest_.size() / Allowance::kTextBytesPerCell);
  return latest_;
}

}  // namespace kestrel::report_codec
