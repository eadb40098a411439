#include "lab/crowd/counted_stream.h"

namespace kestrel::lab::crowd {

CountedStream::Holes::const_iterator CountedStream::hole_from(wire::StreamOffset from) const {
  return std::ranges::upper_bound(holes_, from, {}, &Hole::to);
}

void CountedStream::miss_up_to(wire::StreamOffset end) {
  while (end_ < end) {
    const wire::StreamOffset to = std::min(end, (end_ / row_bytes_ + 1) * row_bytes_);
    holes_.push_back({std::exchange(end_, to), to});
  }
}

void CountedStream::take_bytes(wire::StreamOffset from, wire::StreamOffset to) {
  miss_up_to(from);
  if (from < std::exchange(end_, std::max(end_, to))) {
    std::erase_if(holes_, [&](Hole& hole) {
      if (hole.from >= from) hole.from = std::max(hole.from, std::min(hole.to, to));
      if (hole.from < hole.to) return false;
      if (hole.in_system) --systems_[(hole.to - 1) / row_bytes_ % window_.classes].unknowns;
      return true;
    });
  }
}

void CountedStream::forget(std::size_t row_class) {
  systems_[row_class] = {};
  for (Hole& hole : holes_) hole.in_system = hole.in_system && class_of(hole) != row_class;
}

void CountedStream::take_window(const wire::RepairWindow& window) {
  if (window.end < window_.end) return;
  miss_up_to(window.end);
  if (window.classes != window_.classes) {
    for (Hole& hole : holes_) hole.in_system = false;
    systems_.assign(window.classes, {});
  }
  const wire::StreamOffset start_before = std::exchange(window_, window).first_row * row_bytes_;
  // No later equation bears on a row that leaves the window, so each needs one of the earlier ones.
  for (auto hole = hole_from(start_before);
       hole != holes_.end() && hole->from < window.first_row * row_bytes_; ++hole) {
    System& system = systems_[class_of(*hole)];
    if (hole->in_system && ++system.outside > system.equations) forget(class_of(*hole));
  }
}

void CountedStream::take_equation(std::uint8_t row_class) {
  System& system = systems_[row_class];
  const wire::StreamOffset from =
      std::max(std::exchange(system.seen, window_.end), window_.first_row * row_bytes_);
  for (Hole& hole : std::span(holes_).subspan(hole_from(from) - holes_.begin())) {
    if (class_of(hole) == row_class && !std::exchange(hole.in_system, true)) ++system.unknowns;
  }
  if (system.unknowns == 0) return;
  ++system.equations;
  solve_if_determined(row_class);
}

void CountedStream::take_short_sum(std::uint64_t first_row) {
  const auto first = hole_from(first_row * row_bytes_);
  if (first == holes_.end()) return;
  const Hole hole = *first;
  holes_.erase(first);
  if (!hole.in_system) return;
  --systems_[class_of(hole)].unknowns;
  solve_if_determined(class_of(hole));
}

void CountedStream::solve_if_determined(std::size_t row_class) {
  System& system = systems_[row_class];
  if (system.equations < system.unknowns) return;
  std::erase_if(holes_, [&](const Hole& hole) { return hole.in_system && class_of(hole) == row_class; });
  system = {.seen = system.seen};
}

wire::StreamOffset CountedStream::first_missing(wire::StreamOffset from) const {
  const auto hole = hole_from(from);
  return std::max(from, hole == holes_.end() ? end_ : hole->from);
}

bool CountedStream::repairable(wire::StreamOffset from) const {
  const auto hole = hole_from(from);
  return hole != holes_.end() && (hole->in_system || hole->from >= window_.first_row * row_bytes_);
}

}  // namespace kestrel::lab::crowd
