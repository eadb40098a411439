#include "base/csv/line_pattern.h"

#include <algorithm>
#include <array>

#include "base/csv/column_name.h"
#include "base/csv/plain_number.h"
#include "base/csv/row_reader.h"

namespace kestrel::csv {
namespace {

constexpr std::size_t kLongestFigure = 64;
constexpr std::size_t kLongestPattern = 160;
constexpr std::string_view kFigures = "0123456789";
constexpr auto kCounts = std::to_array<std::string_view>({"<count>", "<count+1>", "<count+2>"});
constexpr auto kVaryingParts =
    std::to_array<std::string_view>({"<date>", "<number>", "<any>", kCounts[0], kCounts[1], kCounts[2]});

/// Each may be cut to three letters or more.
constexpr std::string_view kCalendarNames =
    " january february march april may june july august september october november december"
    " monday tuesday wednesday thursday friday saturday sunday"
    " januar februar märz mrz mai juni juli oktober dezember janvier février mars avril juin juillet août"
    " septembre octobre novembre décembre enero febrero marzo abril mayo junio julio agosto septiembre "
    "octubre"
    " noviembre diciembre januari februari maart mrt mei augustus";
constexpr std::string_view kClockWords =
    " t z am pm a p m st nd rd th utc gmt bst cet cest et est edt ct cst cdt pt pst pdt ist jst hkt 年 月 "
    "日 ";

bool is_word_byte(char byte) { return ((byte | ' ') >= 'a' && (byte | ' ') <= 'z') || (byte & 0x80) != 0; }

void append_with_single_spaces(std::string& out, std::string_view text) {
  const auto is_space = [](char byte) { return byte == ' ' || byte == '\t' || byte == '\r' || byte == '\n'; };
  text = trimmed(text);
  for (bool after_space = false; !text.empty();) {
    const std::size_t word = std::ranges::find_if(text, is_space) - text.begin();
    out += word > 0 ? text.substr(0, word) : after_space ? "" : " ";
    after_space = word == 0;
    text.remove_prefix(std::max<std::size_t>(word, 1));
  }
}

std::string with_single_spaces(std::string_view text) {
  std::string single;
  append_with_single_spaces(single, text);
  return single;
}

std::string joined_cells(const auto& cells) {
  std::string line;
  for (const std::string_view cell : cells) {
    if (is_filled(cell)) append_with_single_spaces(line.append(line.empty() ? "" : ", "), cell);
  }
  return line;
}

/// The lengths at which a date that starts this text may end, from the shortest.
std::vector<std::size_t> date_lengths(std::string_view text) {
  text = text.substr(0, kLongestFigure);
  std::vector<std::size_t> lengths;
  bool has_figure = false;
  bool has_name = false;
  bool is_linked = false;  // As in "3 de marzo de 2025", but not in "1 de 2".
  for (std::size_t at = 0; at < text.size();) {
    std::size_t end = std::min(text.find_first_not_of(kFigures, at), text.size());
    has_figure = has_figure || end > at;
    if (end == at) {
      while (end < text.size() && is_word_byte(text[end])) ++end;
      if (end == at) {
        if (at == 0 || std::string_view("-/.:,+ ").find(text[at++]) == std::string::npos) break;
        continue;
      }
      const std::string word = " " + folded_name(text.substr(at, end - at));
      const bool is_name = word.size() > 3 && kCalendarNames.find(word) != std::string::npos;
      if (at > 0 && (word == " de" || word == " del")) {
        is_linked = true;
        at = end;
        continue;
      }
      has_name = has_name || is_name;
      if (!is_name && (!has_figure || kClockWords.find(word + " ") == std::string::npos)) break;
    }
    if (has_figure && (has_name || !is_linked) && text.substr(at, end - at) != "may") lengths.push_back(end);
    at = end;
  }
  return lengths;
}

std::optional<std::string> whole_number(std::string_view text) {
  for (const char mark : {'.', ','}) {
    const std::optional<std::string> plain = plain_number(text, mark);
    if (plain && plain->find_first_not_of(kFigures) == std::string::npos &&
        text.find(mark) == std::string::npos)
      return plain->substr(std::min(plain->find_first_not_of('0'), plain->size() - 1));
  }
  return std::nullopt;
}

bool fills_part(std::string_view part, std::string_view text, std::optional<std::uint64_t> count) {
  if (part == "<number>") return plain_number(text, '.') || plain_number(text, ',');
  const std::optional<std::string> whole = whole_number(text);
  const auto extra = static_cast<std::uint64_t>(std::ranges::find(kCounts, part) - kCounts.begin());
  return whole && (!count || *whole == std::to_string(*count + extra));
}

/// The lengths that a part other than <any> may have at the start of this text.
std::vector<std::size_t> part_lengths(std::string_view part, std::string_view text,
                                      std::optional<std::uint64_t> count) {
  if (part == "<date>") return date_lengths(text);
  std::vector<std::size_t> lengths;
  if (std::ranges::count(kVaryingParts, part) == 0) {
    if (text.starts_with(part)) lengths.push_back(part.size());
    return lengths;
  }
  for (std::size_t size = 1; size <= std::min(text.size(), kLongestFigure); ++size) {
    if (fills_part(part, text.substr(0, size), count)) lengths.push_back(size);
  }
  return lengths;
}

std::string part_for(std::string_view figure, std::optional<std::uint64_t> count) {
  if (count && fills_part(kCounts[0], figure, count)) return std::string(kCounts[0]);
  if (figure == "0" || figure == "1") return std::string(figure);
  return fills_part("<number>", figure, count) ? "<number>" : "<date>";
}

std::string pattern_for_cell(std::string_view cell, std::optional<std::uint64_t> count) {
  std::string pattern;
  for (std::size_t at = 0; at < cell.size();) {
    const bool is_in_word = at > 0 && is_word_byte(cell[at - 1]) && is_word_byte(cell[at]);
    const std::vector<std::size_t> lengths = date_lengths(is_in_word ? "" : cell.substr(at));
    const std::string_view piece = cell.substr(at, lengths.empty() ? 1 : lengths.back());
    pattern += lengths.empty() ? std::string(piece) : part_for(piece, count);
    at += piece.size();
  }
  return pattern;
}

}  // namespace

std::string line_text(std::span<const std::string_view> cells) { return joined_cells(cells); }
std::string line_text(std::span<const std::string> cells) { return joined_cells(cells); }

LinePattern::LinePattern(std::string_view text) : text_(with_single_spaces(text)), parts_(1) {
  for (std::string_view rest = text_; !rest.empty();) {
    const auto* part = std::ranges::find_if(kVaryingParts, [&](auto one) { return rest.starts_with(one); });
    if (part == kVaryingParts.end()) {
      parts_.back() += rest.front();
    } else {
      parts_.insert(parts_.end(), {std::string(*part), ""});
    }
    rest.remove_prefix(part == kVaryingParts.end() ? 1 : part->size());
  }
}

bool LinePattern::matches(std::string_view line, std::optional<std::uint64_t> count) const {
  const auto is_figure = [&](std::size_t at) {
    return at < line.size() && line[at] >= '0' && line[at] <= '9';
  };
  std::vector<bool> reached(line.size() + 1);
  reached[0] = true;
  for (const std::string& part : parts_) {
    std::vector<bool> next(reached.size());
    const auto first = std::find(reached.begin(), reached.end(), true) - reached.begin();
    if (first == std::ssize(reached)) return false;
    if (part == "<any>") std::fill(next.begin() + first, next.end(), true);
    for (std::size_t at = 0; at < reached.size() && part != "<any>"; ++at) {
      if (!reached[at]) continue;
      for (const std::size_t size : part_lengths(part, line.substr(at), count)) {
        // A count is a whole run of figures, so that "<any><count>" does not find 20 in 120.
        const bool is_cut = (at > 0 && is_figure(at - 1)) || is_figure(at + size);
        if (!is_cut || std::ranges::count(kCounts, part) == 0) next[at + size] = true;
      }
    }
    reached = std::move(next);
  }
  return reached.back();
}

std::string pattern_for(std::span<const std::string> cells, std::optional<std::uint64_t> count) {
  std::vector<std::string> parts;
  for (const std::string& cell : cells) parts.push_back(pattern_for_cell(with_single_spaces(cell), count));
  const std::string pattern = line_text(parts);
  const std::size_t cut = pattern.find(' ', kLongestPattern / 2);
  return pattern.size() > kLongestPattern && cut != std::string::npos ? pattern.substr(0, cut) + "<any>"
                                                                      : pattern;
}

}  // namespace kestrel::csv
