#include "terminal/runtime/tape_position.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/record/text.h"

namespace kestrel::runtime {
namespace {

constexpr std::string_view kBeforeOpening = "-o";
constexpr std::string_view kBeforeHole = "-h";

/// Takes `lead` and the number after it from the front of the text, if it has them.
bool take_part(std::string_view& text, std::string_view lead, std::uint64_t& number) {
  if (!text.starts_with(lead)) return false;
  const auto [end, error] = std::from_chars(text.begin() + lead.size(), text.end(), number);
  if (error == std::errc()) text = {end, text.end()};
  return error == std::errc();
}

}  // namespace

TapePosition TapePosition::parse(std::string_view text) {
  TapePosition position;
  if (text == "0") return position;
  std::string_view rest = text;
  take_part(rest, "", position.place_.lineage);
  take_part(rest, "-", position.place_.number);
  for (TapeId id; take_part(rest, kBeforeOpening, id.lineage) && take_part(rest, ".", id.number);)
    position.openings_.push_back(id);
  for (Hole hole; take_part(rest, kBeforeHole, hole.first) && take_part(rest, ".", hole.last) &&
                  take_part(rest, ".", hole.given);)
    position.holes_.push_back(hole);
  position.written_holes_ = position.holes_;
  if (position.is_sound() && position.text() == text) return position;
  throw InputError(fmt::format("{} is neither a tape's position nor the id of an entry, such as 1-16004",
                               in_quotes(text)));
}

bool TapePosition::is_sound() const {
  TapeId before;
  for (const TapeId& opening : openings_) {
    if (opening.lineage <= before.lineage || opening.number <= before.number) return false;
    before = opening;
  }
  std::uint64_t passed = 0;
  for (const Hole& hole : holes_) {
    if (hole.first <= passed || hole.last < hole.first || hole.given > hole.last - hole.first) return false;
    passed = hole.last;
  }
  return (openings_.empty() || before.lineage == place_.lineage) && place_.number < UINT64_MAX &&
         std::max(before.number, passed) <= place_.number &&
         std::max(openings_.size(), holes_.size()) <= kMostMarks;
}

std::string TapePosition::text() const {
  std::string text = place_.text();
  for (const TapeId& opening : openings_) {
    if (openings_.size() > 1 || opening.number > 1)
      text += fmt::format("{}{}.{}", kBeforeOpening, opening.lineage, opening.number);
  }
  for (const Hole& hole : written_holes_)
    text += fmt::format("{}{}.{}.{}", kBeforeHole, hole.first, hole.last, hole.given);
  return text;
}

std::vector<TapeId> TapePosition::ends() const {
  std::vector<TapeId> ends = {place_};
  for (std::size_t next = openings_.size(); next-- > 1;)
    ends.push_back({openings_[next - 1].lineage, openings_[next].number - 1});
  return ends;
}

std::uint64_t TapePosition::given() const {
  std::uint64_t count = place_.number;
  for (const Hole& hole : holes_) count -= hole.last - hole.first + 1 - hole.given;
  return count;
}

void TapePosition::pass_over(TapeId place) {
  const std::uint64_t before = std::exchange(place_, place).number;
  if (place.number <= before) return;
  add_hole(holes_, {before + 1, place.number}, kMostHoles);
  add_hole(written_holes_, {before + 1, place.number}, kMostMarks);
}

void TapePosition::add_hole(std::vector<Hole>& holes, const Hole& added, std::size_t most) {
  if (!holes.empty() && holes.back().last + 1 == added.first && holes.back().given + added.given == 0) {
    holes.back().last = added.last;
    return;
  }
  holes.push_back(added);
  if (holes.size() <= most) return;
  // A restore into joined holes withdraws all that was given between them, so those with the fewest are
  // joined.
  const auto given_with_next = [&](std::size_t at) {
    return holes[at].given + holes[at + 1].first - holes[at].last - 1 + holes[at + 1].given;
  };
  const std::size_t at =
      std::ranges::min(std::views::iota(std::size_t{0}, holes.size() - 1), {}, given_with_next);
  holes[at] = {holes[at].first, holes[at + 1].last, given_with_next(at)};
  holes.erase(holes.begin() + static_cast<std::ptrdiff_t>(at) + 1);
}

std::uint64_t TapePosition::take_back_after(std::uint64_t number) {
  const std::uint64_t before = given();
  for (; !holes_.empty() && holes_.back().last > number; holes_.pop_back()) {
    Hole& hole = holes_.back();
    if (hole.given == 0 && hole.first <= number) {
      hole.last = number;
      break;
    }
    number = std::min(number, hole.first - 1);
  }
  place_.number = std::min(place_.number, number);
  written_holes_.clear();
  for (const Hole& hole : holes_) add_hole(written_holes_, hole, kMostMarks);
  return before - given();
}

void TapePosition::adopt(std::span<const TapeId> openings) {
  const auto end = std::ranges::upper_bound(openings, place_.number, {}, &TapeId::number);
  openings_.assign(end - std::min<std::ptrdiff_t>(end - openings.begin(), kMostMarks), end);
  if (!openings_.empty()) place_.lineage = openings_.back().lineage;
  if (place_.number == 0) place_ = {};
}

}  // namespace kestrel::runtime
