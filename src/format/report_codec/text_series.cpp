#include "format/report_codec/text_series.h"

#include <bitset>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "base/record/limits.h"
#include "format/bits/text_tokens.h"
#include "format/report_codec/series.h"

namespace kestrel::report_codec {
namespace {

constexpr std::size_t kShortestShared = 3;  ///< Less is likely to be chance.
constexpr std::size_t kFewestModelledCharacters = 48;
constexpr std::int64_t kNew = 0;
constexpr std::int64_t kSameAsLast = 1;
constexpr std::int64_t kFirstEarlier = 2;  ///< Plus its number among the new ones.

/// Each text repeats an earlier one, or is new and shares its two ends with the new one before it.
struct TextParts {
  Series repeats;
  Series prefixes;
  Series suffixes;
  Series middles;
  std::string characters;
};

void add_new_text(TextParts& parts, std::string_view text, std::string_view before) {
  const auto [prefix, suffix] = shared_ends(text, before);
  const std::string_view middle = text.substr(prefix, text.size() - prefix - suffix);
  parts.prefixes.push_back(static_cast<std::int64_t>(prefix));
  parts.suffixes.push_back(static_cast<std::int64_t>(suffix));
  parts.middles.push_back(std::ssize(middle));
  parts.characters += middle;
}

void write_characters(bits::BitWriter& out, std::string_view characters) {
  std::bitset<256> seen;
  for (const char character : characters.substr(0, 256)) seen.set(static_cast<std::uint8_t>(character));
  const bool modelled = characters.size() >= kFewestModelledCharacters &&
                        seen.count() < std::min<std::size_t>(characters.size(), 200) / 2;
  out.bits(modelled ? 1 : 0, 1);
  if (modelled) {
    write_series(out, Series(as_bytes(characters).begin(), as_bytes(characters).end()));
  } else {
    out.raw(characters);
  }
}

std::string read_characters(bits::BitReader& in, std::size_t count) {
  std::string characters(count, '\0');
  if (in.flag()) {
    std::ranges::transform(read_series(in, count), characters.begin(),
                           [](std::int64_t code) { return static_cast<char>(code); });
  } else {
    in.raw(characters);
  }
  return characters;
}

TextParts read_parts(bits::BitReader& in, std::size_t count, Allowance allowance) {
  TextParts parts{.repeats = read_series(in, count)};
  const std::size_t new_count = std::ranges::count(parts.repeats, kNew);
  for (Series* lengths : {&parts.prefixes, &parts.suffixes, &parts.middles})
    *lengths = read_series(in, new_count);
  std::size_t total = 0;
  for (const std::int64_t middle : parts.middles) {
    total += checked_size(middle, kMaxRecordBytes);
    allowance.spend(middle / Allowance::kTextBytesPerCell);
  }
  parts.characters = read_characters(in, total);
  return parts;
}

}  // namespace

SharedEnds shared_ends(std::string_view text, std::string_view before) {
  std::size_t prefix = bits::common_prefix(text, before);
  if (prefix < kShortestShared) prefix = 0;
  const auto rest = std::views::reverse(text.substr(prefix));
  std::size_t suffix = std::ranges::mismatch(rest, std::views::reverse(before)).in1 - rest.begin();
  if (suffix < kShortestShared) suffix = 0;
  return {prefix, suffix};
}

void write_texts(bits::BitWriter& out, std::span<const std::string_view> texts) {
  TextParts parts;
  std::unordered_map<std::string_view, std::int64_t> numbers;
  std::string_view last_new;
  for (std::size_t at = 0; at < texts.size(); ++at) {
    if (at > 0 && texts[at] == texts[at - 1]) {
      parts.repeats.push_back(kSameAsLast);
      continue;
    }
    const auto [entry, is_new] = numbers.emplace(texts[at], std::ssize(numbers));
    parts.repeats.push_back(is_new ? kNew : kFirstEarlier + entry->second);
    if (is_new) add_new_text(parts, texts[at], std::exchange(last_new, texts[at]));
  }
  for (const Series* series : {&parts.repeats, &parts.prefixes, &parts.suffixes, &parts.middles})
    write_series(out, *series);
  write_characters(out, parts.characters);
}

std::vector<std::string> read_texts(bits::BitReader& in, std::size_t count, Allowance& allowance) {
  const TextParts parts = read_parts(in, count, allowance);
  std::string_view characters = parts.characters;
  std::vector<std::string> texts(count);
  std::vector<std::string_view> new_ones;
  for (std::size_t at = 0; at < count; ++at) {
    if (parts.repeats[at] == kNew) {
      const std::size_t index = new_ones.size();
      const std::string_view before = index == 0 ? "" : new_ones.back();
      texts[at] = before.substr(0, checked_size(parts.prefixes[index], before.size()));
      texts[at] += characters.substr(0, parts.middles[index]);
      texts[at] += before.substr(before.size() - checked_size(parts.suffixes[index], before.size()));
      characters.remove_prefix(parts.middles[index]);
      new_ones.emplace_back(texts[at]);
    } else {
      const std::size_t repeat = checked_size(parts.repeats[at], at == 0 ? 0 : new_ones.size() + 1);
      texts[at] = repeat == kSameAsLast ? texts[at - 1] : new_ones[repeat - kFirstEarlier];
    }
    allowance.spend(checked_size(std::ssize(texts[at]), kMaxRecordBytes) / Allowance::kTextBytesPerCell);
  }
  return texts;
}

double share_spelled(std::span<const std::string_view> texts) {
  texts = texts.first(std::min(texts.size(), kSampledTexts));
  std::size_t all = 0;
  std::size_t spelled = 0;
  for (auto text = texts.begin(); text != texts.end(); ++text) {
    all += text->size();
    if (std::find(texts.begin(), text, *text) != text) continue;
    spelled += text->size() - (text == texts.begin() ? 0 : shared_ends(*text, text[-1]).size());
  }
  return static_cast<double>(spelled) / static_cast<double>(std::max<std::size_t>(all, 1));
}

}  // namespace kestrel::report_codec
