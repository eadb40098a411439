#include "format/cipher/seat_tree.h"

#include <algorithm>

namespace kestrel::cipher {
namespace {

constexpr std::size_t labels_below(std::size_t height) { return height * (height - 1) / 2; }

/// Takes the label of `to`'s ancestor of that height down to `to`.
Secret descend(Secret label, unsigned height, Subtree to) {
  while (height-- > to.height) label = derive(label, "child", to.first >> height & 1U);
  return label;
}

Secret label_of(const Secret& master, Difference difference) {
  const Subtree top = Subtree::above(difference.hole.first, difference.height);
  return descend(derive(master, "label", top.place()), top.height, difference.hole);
}

Secret key_of_label(const Secret& label) { return derive(label, "difference"); }

}  // namespace

Secret key_of(const Secret& master, Subtree subtree) { return derive(master, "subtree", subtree.place()); }

Secret key_of(const Secret& master, Difference difference) {
  return key_of_label(label_of(master, difference));
}

std::vector<Difference> cover_without(std::span<const Subtree> left_out) {
  std::vector<Difference> cover;
  std::vector<std::pair<unsigned, std::span<const Subtree>>> waiting{{kTreeHeight, left_out}};
  while (!waiting.empty()) {
    const auto [height, seats] = waiting.back();
    waiting.pop_back();
    const Seat first = seats.front().first;
    const Subtree hole =
        seats.size() == 1 ? seats.front() : Subtree::above(first, std::bit_width(first ^ seats.back().first));
    if (hole.height < height) cover.push_back({height, hole});
    if (seats.size() == 1) continue;
    const auto middle = std::ranges::lower_bound(seats, hole.first + hole.size() / 2, {}, &Subtree::first);
    waiting.emplace_back(hole.height - 1, std::span(middle, seats.end()));
    waiting.emplace_back(hole.height - 1, std::span(seats.begin(), middle));
  }
  return cover;
}

SeatKeys::SeatKeys(const Secret& master, Seat seat) : seat_(seat) {
  for (unsigned height = 0; height <= kTreeHeight; ++height) {
    path_.push_back(cipher::key_of(master, Subtree::above(seat, height)));
    for (unsigned below = 0; below < height; ++below)
      labels_.push_back(label_of(master, {height, Subtree::above(seat ^ 1U << below, below)}));
  }
}

SeatKeys::SeatKeys(Reader& in)
    : seat_(in.bounded<Seat>(kLastSeat)), path_(kTreeHeight + 1), labels_(labels_below(kTreeHeight + 1)) {
  for (Secret& key : path_) key = read_secret(in);
  for (Secret& label : labels_) label = read_secret(in);
}

void SeatKeys::write(Writer& out) const {
  out.varint(seat_);
  for (const Secret& key : path_) out.raw(key);
  for (const Secret& label : labels_) out.raw(label);
}

std::optional<Secret> SeatKeys::key_of(Subtree subtree) const {
  if (subtree.height > kTreeHeight || !subtree.has(seat_)) return std::nullopt;
  return path_[subtree.height];
}

std::optional<Secret> SeatKeys::key_of(Difference difference) const {
  const auto [height, hole] = difference;
  const unsigned fork = std::bit_width(seat_ ^ hole.first);
  if (height > kTreeHeight || fork > height || fork <= hole.height) return std::nullopt;
  return key_of_label(descend(labels_[labels_below(height) + fork - 1], fork - 1, hole));
}

}  // namespace kestrel::cipher
