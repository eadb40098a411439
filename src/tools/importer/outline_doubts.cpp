#include "tools/importer/outline_doubts.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::importer {
namespace {

using Line = Outline::Line;
using Number = Outline::Number;
using Doubt = std::optional<std::string>;

/// A number that so many files in a row have had is taken for a constant.
constexpr std::uint64_t kSteadyFiles = 3;
/// One that has changed so often moves of its own accord, and agrees with the turnover only by chance.
constexpr std::uint64_t kFreeChanges = 2;
/// A smaller number equals the count of records by chance.
constexpr std::uint64_t kLeastLimit = 10;

std::string not_understood(const Line& line) {
  return fmt::format("line {} is not understood, and its source's files have no such line: {}",
                     line.places.front(), line.shown);
}

const Line* find(const Outline& outline, std::optional<std::uint64_t> words) {
  const auto found = words ? outline.lines.find(*words) : outline.lines.end();
  return found == outline.lines.end() ? nullptr : &found->second;
}

class Comparison {
 public:
  Comparison(const Outline& today, const Outline& usual, const Turnover& turnover)
      : today_(today), usual_(usual), turnover_(turnover) {}

  [[nodiscard]] Doubt doubt() const {
    if (lacks_trailer() && !today_.trailer) return std::string(kLacksTrailer);
    std::map<std::uint64_t, std::string> by_place;
    for (const auto& [words, line] : today_.lines) {
      const Line* known = find(usual_, words);
      if (known == nullptr) {
        if (!may_come(line)) by_place[line.places.front()] = not_understood(line);
      } else if (const Doubt change = doubt_of_line(line, *known)) {
        by_place[line.places.front()] =
            fmt::format("line {} {}: {}", line.places.front(), *change, line.shown);
      }
    }
    if (!by_place.empty()) return by_place.begin()->second;
    if (lacks_trailer()) return std::string(kLacksTrailer);
    for (const auto& [words, line] : usual_.lines) {
      if (today_.lines.contains(words) || may_go(words, line)) continue;
      return line.is_section ? "the file lacks the last section of its source's files"
                             : "the file lacks a title or a remark that its source's files have";
    }
    return std::nullopt;
  }

 private:
  static constexpr std::string_view kLacksTrailer =
      "the file does not end with the trailer that its source's files have";

  [[nodiscard]] bool lacks_trailer() const {
    const Line* usual = find(usual_, usual_.trailer);
    const Line* own = find(today_, usual_.trailer);
    if (usual == nullptr || (own != nullptr && own->is_below)) return false;
    return !usual->is_optional || turnover_.dropped_last > 0;
  }

  /// A message among the records has the source's old keys below it, and a new section has new ones.
  [[nodiscard]] bool may_come(const Line& line) const {
    if (line.is_harmless) return true;
    if (line.kind == Wording::Kind::kSection) return !line.is_below && line.heads_records;
    return line.is_section && usual_.last_section &&
           std::ranges::all_of(line.places, turnover_.heads_new_key);
  }

  /// A section was not cut off if what followed it is there.
  [[nodiscard]] bool may_go(std::uint64_t words, const Line& line) const {
    if (line.is_optional || (line.is_harmless && line.sums == 0)) return true;
    return line.is_section && (words != usual_.last_section || usual_.trailer || turnover_.dropped_last == 0);
  }

  [[nodiscard]] Doubt doubt_of_line(const Line& line, const Line& usual) const {
    if (usual.heads_records && !line.heads_records) return "has no records below it";
    if (line.sums < usual.sums) return "no longer sums a column";
    if (usual.counts_otherwise && !line.counts_otherwise) return "no longer counts the records";
    if (line.numbers.size() != usual.numbers.size()) return doubt_of_unpaired(line, usual);
    for (std::size_t at = 0; at < line.numbers.size(); ++at) {
      if (Doubt broken = broken_fact(line.numbers[at], usual.numbers[at])) return broken;
      if (Doubt sign = sign_of_loss(line.numbers[at], usual.numbers[at])) return sign;
    }
    return std::nullopt;
  }

  /// A number may have come or gone, as one does that has decimals on some days.
  [[nodiscard]] Doubt doubt_of_unpaired(const Line& line, const Line& usual) const {
    std::vector<Number> unused = line.numbers;
    for (const Number& number : usual.numbers) {
      if (!number.is_zero && !number.surplus && !number.counts_section && !number.counts_pages) continue;
      const auto match =
          std::ranges::find_if(unused, [&](const Number& it) { return !broken_fact(it, number); });
      if (match == unused.end()) return "lacks a count or a zero that it has in its source's files";
      unused.erase(match);
    }
    return std::nullopt;
  }

  [[nodiscard]] Doubt broken_fact(const Number& own, const Number& usual) const {
    const std::uint64_t number = own.figure.number;
    const bool is_same = number == usual.figure.number;
    if (usual.is_zero && number != 0 && (!own.is_sum || own.figure.is_loss))
      return fmt::format("has {} where its source's files have 0", number);
    if (usual.counts_pages && !own.counts_pages && !(is_same && number == 1))
      return "names a page that the file lacks";
    // What counted the records may be a name, as in "DAX 40". A file with a few more is not short.
    const bool is_name = is_same && number < today_.records && 10 * number >= 9 * today_.records;
    if (usual.surplus ? own.surplus != usual.surplus && !is_name
                      : usual.counts_section && !own.counts_section)
      return fmt::format("has {} where its source's files count their records", number);
    return std::nullopt;
  }

  /// For a number that has counted nothing so far.
  [[nodiscard]] Doubt sign_of_loss(const Number& own, const Number& usual) const {
    const std::uint64_t number = own.figure.number;
    const std::uint64_t before = usual.figure.number;
    if (usual.surplus || usual.counts_section || usual.counts_pages || own.figure.is_statistic ||
        (own.is_sum && !own.figure.is_loss))
      return std::nullopt;
    if (number == before && usual.changes == 0 && number == today_.records && number != usual_.records &&
        number >= kLeastLimit)
      return fmt::format("may limit the file to the {} records that it has", number);
    if (number <= before) return std::nullopt;
    const std::uint64_t rise = number - before;
    const bool is_steady = usual.steady_files >= kSteadyFiles;
    // A serial number rises by one, but it does so in every file.
    const bool matches = rise == 1 ? turnover_.dropped == 1 && is_steady
                                   : rise == turnover_.dropped || today_.records + rise == usual_.records ||
                                         (is_steady && rise <= turnover_.dropped);
    const bool may_count_pages = (before == 1 || is_steady) && turnover_.dropped_last > 1;
    const bool is_free = usual.changes >= kFreeChanges && !is_steady;
    if (own.figure.is_loss || (!is_free && (matches || may_count_pages)))
      return fmt::format("has {} for the earlier {}, which may count what the file lacks", number, before);
    return std::nullopt;
  }

  const Outline& today_;
  const Outline& usual_;
  const Turnover& turnover_;
};

}  // namespace

Doubt doubt_of_outline(const Outline& today, const Outline& usual, const Turnover& turnover) {
  return Comparison(today, usual, turnover).doubt();
}

bool proves_its_end(const Outline& today, const Outline& usual) {
  const auto counts = [&](const Number& number) { return number.surplus && number.steady_files == 1; };
  // A file may be cut after a subtotal, or after the foot of a page.
  const Line* trailer = find(today, today.trailer);
  return (trailer != nullptr && trailer->places.size() == 1) ||
         std::ranges::any_of(today.after(usual).lines, [&](const auto& entry) {
           const Line& line = entry.second;
           return today.lines.contains(entry.first) && line.places.size() == 1 && !line.is_section &&
                  (line.sums > 0 || line.counts_otherwise || std::ranges::any_of(line.numbers, counts));
         });
}

Doubt rewording(const Outline& today, const Outline& usual) {
  const bool has_lost_line = std::ranges::any_of(usual.lines, [&](const auto& entry) {
    const Line& line = entry.second;
    return !today.lines.contains(entry.first) && !line.is_harmless && !line.is_optional &&
           (!line.is_section || !today.lines.contains(usual.last_section.value_or(0)));
  });
  if (!has_lost_line) return std::nullopt;
  for (const auto& [words, line] : today.lines) {
    if (line.kind == Wording::Kind::kUnknown && !usual.lines.contains(words)) return not_understood(line);
  }
  return std::nullopt;
}

}  // namespace kestrel::importer
