#include "tools/importer/outline.h"

#include <algorithm>

namespace kestrel::importer {
namespace {

/// Lines that the latest file lacks are remembered only up to this many lines in all.
constexpr std::size_t kMostLines = 500;

void narrow(Outline::Number& today, const Outline::Number& usual) {
  const bool is_steady = today.figure.number == usual.figure.number;
  if (today.surplus != usual.surplus) today.surplus.reset();
  today.counts_section = today.counts_section && usual.counts_section;
  today.counts_pages = today.counts_pages && usual.counts_pages;
  today.is_zero = today.is_zero && usual.is_zero;
  today.steady_files = is_steady ? usual.steady_files + 1 : 1;
  today.changes = usual.changes + (is_steady ? 0 : 1);
}

/// What holds only today is chance.
void narrow(Outline::Line& today, const Outline::Line& usual) {
  today.is_optional = usual.is_optional;
  today.heads_records = today.heads_records && usual.heads_records;
  today.counts_otherwise = today.counts_otherwise && usual.counts_otherwise;
  today.sums = std::min(today.sums, usual.sums);
  if (today.numbers.size() != usual.numbers.size()) {
    today.numbers = usual.numbers;
    return;
  }
  for (std::size_t at = 0; at < today.numbers.size(); ++at) narrow(today.numbers[at], usual.numbers[at]);
}

void write_flags(Writer& out, std::initializer_list<bool> flags) {
  std::uint64_t bits = 0;
  for (const bool flag : flags) bits = bits << 1U | (flag ? 1 : 0);
  out.varint(bits);
}

void read_flags(Reader& in, std::initializer_list<bool*> flags) {
  const std::uint64_t bits = in.varint();
  std::size_t left = flags.size();
  for (bool* flag : flags) *flag = (bits >> --left & 1U) != 0;
}

void write_optional(Writer& out, std::optional<std::uint64_t> number) {
  out.varint(number ? 1 : 0);
  if (number) out.varint(*number);
}

std::optional<std::uint64_t> read_optional(Reader& in) {
  return in.bounded(1) == 1 ? std::optional(in.varint()) : std::nullopt;
}

void write_line(Writer& out, const Outline::Line& line) {
  out.varint(static_cast<std::uint64_t>(line.kind));
  write_flags(
      out, {line.is_section, line.is_optional, line.is_harmless, line.heads_records, line.counts_otherwise});
  out.varint(line.sums);
  out.varint(line.numbers.size());
  for (const Outline::Number& number : line.numbers) {
    out.varint(number.figure.number);
    write_optional(out, number.surplus);
    write_flags(out, {number.counts_section, number.counts_pages, number.is_zero});
    out.varint(number.steady_files);
    out.varint(number.changes);
  }
}

Outline::Line read_line(Reader& in) {
  Outline::Line line;
  line.kind = static_cast<Wording::Kind>(in.bounded(static_cast<std::uint64_t>(Wording::Kind::kUnknown)));
  read_flags(in, {&line.is_section, &line.is_optional, &line.is_harmless, &line.heads_records,
                  &line.counts_otherwise});
  line.sums = in.varint();
  line.numbers.resize(in.bounded(in.remaining()));
  for (Outline::Number& number : line.numbers) {
    number.figure.number = in.varint();
    number.surplus = read_optional(in);
    read_flags(in, {&number.counts_section, &number.counts_pages, &number.is_zero});
    number.steady_files = in.varint();
    number.changes = in.varint();
  }
  return line;
}

}  // namespace

Outline Outline::after(const Outline& usual) const {
  Outline next = *this;
  next.ends_open = usual.ends_open;
  for (auto& [words, line] : next.lines) {
    const auto known = usual.lines.find(words);
    line.is_optional = true;
    if (known != usual.lines.end()) narrow(line, known->second);
  }
  for (const auto& [words, line] : usual.lines) {
    if (next.lines.size() < kMostLines && !next.lines.contains(words))
      next.lines.emplace(words, line).first->second.is_optional = true;
  }
  // A label that has come below the usual trailer does not take its place.
  if (const auto own = lines.find(usual.trailer.value_or(0)); own != lines.end() && own->second.is_below)
    next.trailer = usual.trailer;
  return next;
}

void Outline::write(Writer& out) const {
  out.varint(lines.size());
  for (const auto& [words, line] : lines) {
    out.fixed(words);
    write_line(out, line);
  }
  write_optional(out, trailer);
  write_optional(out, last_section);
  write_flags(out, {ends_open});
  out.varint(records);
}

Outline Outline::read(Reader& in) {
  Outline outline;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto words = in.fixed<std::uint64_t>();
    outline.lines[words] = read_line(in);
  }
  outline.trailer = read_optional(in);
  outline.last_section = read_optional(in);
  read_flags(in, {&outline.ends_open});
  outline.records = in.varint();
  return outline;
}

}  // namespace kestrel::importer
