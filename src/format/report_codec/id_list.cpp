#include "format/report_codec/id_list.h"

#include <cmath>
#include <numeric>

namespace kestrel::report_codec {
namespace {

constexpr unsigned kIdBits = bits::width_of(kIdLimit - 1);
constexpr unsigned kWidthBits = bits::width_of(kIdBits);
/// Each bin after these is twice as wide as the one before, which keeps the rank of any gap short.
constexpr unsigned kEvenBins = 8;
constexpr unsigned kMostRanks = 1 + kEvenBins + kIdBits;
constexpr std::array kCloseRanks = {0U, 1U, 2U, 4U};
static_assert(kMostRanks < bits::kBitsAtOnce, "a rank in unary fits a word");

struct GapBin {
  std::uint32_t lowest;
  std::uint32_t mask;
  std::uint32_t width;
};

/// A Rice code. Ids that come in clusters, as a requoted chain's do, also have a narrow bin for the close
/// gaps.
struct GapCode {
  unsigned width = 0;
  bool has_close = false;
  unsigned close_width = 0;
  unsigned close_rank = 0;  ///< An index into kCloseRanks.

  static GapCode read(bits::BitReader& in) {
    GapCode code{static_cast<unsigned>(in.up_to(kIdBits)), in.flag()};
    if (!code.has_close) return code;
    code.close_width = static_cast<unsigned>(in.up_to(kIdBits));
    code.close_rank = static_cast<unsigned>(in.bits(2));
    return code;
  }

  [[nodiscard]] unsigned rank_of(std::uint32_t gap) const {
    if (has_close && gap >> close_width == 0) return kCloseRanks[close_rank];
    const std::uint32_t steps = gap >> width;
    const unsigned far = steps < kEvenBins ? steps : kEvenBins + bits::width_of(steps - kEvenBins + 2) - 2;
    return has_close && far >= kCloseRanks[close_rank] ? far + 1 : far;
  }

  /// Fills in the bins of the first ranks. Throws FormatError if one lies beyond every id.
  void fill(std::span<GapBin> bins) const {
    std::uint64_t lowest = 0;
    for (unsigned rank = 0, far = 0; rank < bins.size(); ++rank) {
      if (has_close && rank == kCloseRanks[close_rank]) {
        bins[rank] = {0, (1U << close_width) - 1, close_width};
        continue;
      }
      const unsigned bin_width = width + std::max(++far, kEvenBins) - kEvenBins;
      if (lowest >= 8 * kIdLimit || bin_width > kIdBits + 1) throw FormatError("an id is out of range");
      bins[rank] = {static_cast<std::uint32_t>(lowest), (1U << bin_width) - 1, bin_width};
      lowest += std::uint64_t{1} << bin_width;
    }
  }
};

/// What stands before the two streams of a list's gaps.
struct GapHeading {
  GapCode code;
  std::size_t bins = 0;
  std::size_t rank_bits = 0;
  std::size_t place_bits = 0;

  static GapHeading read(bits::BitReader& in, std::size_t gaps) {
    GapHeading heading{GapCode::read(in), 1 + in.bounded(kMostRanks - 1, 2)};
    heading.rank_bits = gaps + in.bounded(in.bits_left(), bits::width_of(gaps));
    heading.place_bits = in.bounded(in.bits_left(), bits::width_of(gaps * heading.code.width));
    return heading;
  }

  void write(bits::BitWriter& out, std::size_t gaps) const {
    out.up_to(code.width, kIdBits);
    out.bits(code.has_close ? 1 : 0, 1);
    if (code.has_close) {
      out.up_to(code.close_width, kIdBits);
      out.bits(code.close_rank, 2);
    }
    out.golomb(bins - 1, 2);
    out.golomb(rank_bits - gaps, bits::width_of(gaps));
    out.golomb(place_bits, bits::width_of(gaps * code.width));
  }
};

/// Writes a list's count and its first id. Returns whether gaps must follow.
bool begin_ids(bits::BitWriter& out, std::size_t count, RecordId first, RecordId last) {
  out.golomb(count - 1, 1);
  out.golomb(first, 12);
  const bool consecutive = last - first == count - 1;
  if (count > 1) out.bits(consecutive ? 1 : 0, 1);
  return !consecutive;
}

/// Weighs the codes by how many gaps there are of each width, and by their mean.
class GapSurvey {
 public:
  explicit GapSurvey(std::span<const std::uint32_t> gaps) {
    for (const std::uint32_t gap : gaps) {
      ++counts_[bits::width_of(gap)];
      sums_[bits::width_of(gap)] += gap;
      widest_ = std::max(widest_, bits::width_of(gap));
    }
    for (unsigned width = widest_; width-- > 0;) wider_[width] = wider_[width + 1] + counts_[width + 1];
  }

  [[nodiscard]] GapCode best_code() const {
    std::pair<double, GapCode> best = {INFINITY, {}};
    const auto weigh = [&](double bits, const GapCode& code) {
      if (bits < best.first) best = {bits, code};
    };
    for (unsigned width = 0; width <= widest_; ++width) {
      double far = 0;
      for (unsigned each = 0; each <= widest_; ++each) far += far_bits(each, width);
      weigh(far, {width});
      double close = 0;
      for (unsigned close_width = 0; close_width < width; ++close_width) {
        far -= far_bits(close_width, width);
        close += counts_[close_width];
        for (unsigned rank = 0; rank < kCloseRanks.size(); ++rank) {
          const double displaced = wider_[rank == 0 ? close_width : width + rank - 1];
          weigh(far + close * (close_width + kCloseRanks[rank] + 1) + displaced + kWidthBits + 2,
                {width, true, close_width, rank});
        }
      }
    }
    return best.second;
  }

 private:
  /// What the gaps of one width take in a Rice code.
  [[nodiscard]] double far_bits(unsigned gap_width, unsigned code_width) const {
    const double count = counts_[gap_width];
    if (count == 0 || gap_width <= code_width) return count * (code_width + 1);
    const double steps = std::max(sums_[gap_width] / count / (1U << code_width) - 0.5, 1.0);
    const double doublings =
        steps < kEvenBins ? 0 : bits::width_of(static_cast<std::uint64_t>(steps) - kEvenBins + 2) - 1;
    return count * (code_width + 1 + std::min<double>(steps, kEvenBins - 1) + 2 * doublings);
  }

  std::array<double, kIdBits + 1> counts_{};
  std::array<double, kIdBits + 1> sums_{};
  std::array<double, kIdBits + kCloseRanks.size()> wider_{};  ///< How many are wider than each width.
  unsigned widest_ = 0;
};

/// Reads the gaps of one list, straight from its bytes.
class GapReader {
 public:
  /// Leaves `in` after the list.
  GapReader(bits::BitReader& in, const GapHeading& heading, std::span<const GapBin> used,
            std::pmr::memory_resource& memory) {
    const auto [code, bin_count, rank_bits, place_bits] = heading;
    steps_.fill(kIdLimit);
    for (std::size_t rank = 0; const GapBin& bin : used) {
      steps_[rank] = 1 + bin.lowest;
      masks_[rank] = bin.mask;
      widths_[rank++] = bin.width;
    }
    const std::size_t start = in.position();
    in.skip(rank_bits + place_bits);
    // Loads of a whole word must not pass the end of the bytes, and a damaged list is found out only after a
    // word of ranks.
    const ByteView bytes = in.bytes().subspan(start / 8);
    const std::size_t needed = (start % 8 + rank_bits + place_bits +
                                bits::kBitsAtOnce * std::ranges::max(used, {}, &GapBin::width).width) /
                                   8 +
                               sizeof(std::uint64_t);
    bytes_ = bytes.data();
    if (bytes.size() < needed) {
      auto* padded = std::pmr::polymorphic_allocator<std::uint8_t>(&memory).allocate(needed);
      std::fill(std::ranges::copy(bytes, padded).out, padded + needed, 0);
      bytes_ = padded;
    }
    rank_at_ = start % 8;
    ranks_end_ = place_at_ = rank_at_ + rank_bits;
    places_end_ = place_at_ + place_bits;
  }

  [[nodiscard]] bool done() const { return rank_at_ == ranks_end_; }

  /// Appends the ids whose ranks lie in the next word, at most kBitsAtOnce of them, and returns their end.
  /// Those that `passes` picks are visited.
  template <typename Passes, typename Visit>
  [[gnu::always_inline]] RecordId* read_some(RecordId* next, const Passes& passes, const Visit& visit) {
    const std::uint8_t* const bytes = bytes_;
    const auto load = [bytes](std::size_t at) {
      std::uint64_t word = 0;
      std::memcpy(&word, bytes + at / 8, sizeof word);
      return word >> at % 8;
    };
    std::uint64_t marks =
        bits::low_bits(load(rank_at_), std::min<std::size_t>(ranks_end_ - rank_at_, bits::kBitsAtOnce));
    if (marks == 0) throw FormatError("an id is out of range");
    std::size_t at = place_at_;
    std::size_t taken = 0;
    std::uint64_t id = next[-1];
    for (; marks != 0; marks &= marks - 1) {
      const auto mark = static_cast<unsigned>(std::countr_zero(marks));
      const std::size_t rank = mark - std::exchange(taken, mark + std::size_t{1});
      id += steps_[rank] + (load(at) & masks_[rank]);
      at += widths_[rank];
      if (passes(id)) [[unlikely]]
        visit(next);
      *next++ = static_cast<RecordId>(id);
    }
    if (id >= kIdLimit || at > places_end_) throw FormatError("an id is out of range");
    rank_at_ += taken;
    place_at_ = at;
    return next;
  }

 private:
  // The bins, by rank. One that the list lacks leads past every id.
  std::array<std::uint64_t, bits::kBitsAtOnce> steps_;
  std::array<std::uint64_t, bits::kBitsAtOnce> masks_{};
  std::array<std::uint64_t, bits::kBitsAtOnce> widths_{};
  const std::uint8_t* bytes_;
  std::size_t rank_at_;
  std::size_t ranks_end_;
  std::size_t place_at_;
  std::size_t places_end_;
};

/// Makes a list of gaps from stretches of one that has been read without fault, and from new gaps between
/// them.
class GapCopier {
 public:
  GapCopier(bits::BitReader in, std::size_t gaps)
      : heading_(GapHeading::read(in, gaps)), in_(in), place_at_(in.position() + heading_.rank_bits) {
    heading_.code.fill(std::span(bins_).first(heading_.bins));
  }

  void add(std::uint32_t gap) {
    const unsigned rank = heading_.code.rank_of(gap);
    if (rank >= heading_.bins) heading_.code.fill(std::span(bins_).first(heading_.bins = rank + 1));
    ranks_.unary(rank);
    places_.bits(gap - bins_[rank].lowest, bins_[rank].width);
  }

  /// Adds the gaps from `first` up to `end`, which come after any that it has copied.
  void copy(std::size_t first, std::size_t end) {
    pass_to(first);
    const std::size_t rank_at = in_.position();
    const std::size_t place_at = place_at_;
    pass_to(end);
    copy_bits(in_.bytes(), rank_at, in_.position(), ranks_);
    copy_bits(in_.bytes(), place_at, place_at_, places_);
  }

  void finish(bits::BitWriter& out, std::size_t gaps) const {
    GapHeading{heading_.code, heading_.bins, ranks_.bit_count(), places_.bit_count()}.write(out, gaps);
    out.append(ranks_);
    out.append(places_);
  }

 private:
  void pass_to(std::size_t gap) {
    std::size_t at = place_at_;
    for (std::size_t left = gap - std::exchange(passed_, gap); left > 0;) {
      std::size_t taken = 0;
      for (std::uint64_t marks = in_.preview(bits::kBitsAtOnce); marks != 0 && left > 0;
           marks &= marks - 1, --left) {
        const std::size_t mark = std::countr_zero(marks);
        at += bins_[mark - std::exchange(taken, mark + 1)].width;
      }
      in_.skip(taken);
    }
    place_at_ = at;
  }

  GapHeading heading_;
  bits::BitReader in_;  ///< At the rank of the gap `passed_`.
  std::size_t place_at_;
  std::size_t passed_ = 0;
  std::array<GapBin, kMostRanks> bins_{};
  bits::BitWriter ranks_;
  bits::BitWriter places_;
};

/// Reads the ids after the first, as far as `last`, and returns how many there then are.
template <typename Passes, typename Visit>
[[gnu::noinline]] std::size_t read_rest(GapReader&& gaps, std::span<RecordId> ids, RecordId last,
                                        Passes passes, Visit visit) {
  RecordId* next = ids.data() + 1;
  while (!gaps.done() && next[-1] < last) {
    next = gaps.read_some(next, passes, visit);
    if (next > ids.data() + ids.size() || gaps.done() != (next == ids.data() + ids.size()))
      throw FormatError("a list of ids has the wrong length");
  }
  return next - ids.data();
}

/// Whether vectors can hold these bins.
bool suit_vectors(std::span<const GapBin> bins) {
  return bins.size() <= WideGaps::kMostBins &&
         std::ranges::all_of(bins, [](const GapBin& bin) { return bin.width <= WideGaps::kWidestPlace; });
}

/// Leaves `in` after the list.
WideGaps wide_gaps(bits::BitReader& in, const GapHeading& heading, std::span<const GapBin> bins) {
  const std::size_t start = in.position();
  in.skip(heading.rank_bits + heading.place_bits);
  WideGaps gaps{in.bytes(), start, start + heading.rank_bits, in.position(), bins.size()};
  if (gaps.places_end > 8 * gaps.bytes.size()) throw FormatError("a list of ids is cut short");
  for (std::size_t rank = 0; const GapBin& bin : bins) {
    gaps.steps[rank] = 1 + bin.lowest;
    gaps.widths[rank++] = bin.width;
  }
  return gaps;
}

}  // namespace

void write_ids(bits::BitWriter& out, std::span<const RecordId> ids) {
  if (ids.back() >= kIdLimit || std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end())
    throw FormatError("ids are out of order or out of range");
  if (!begin_ids(out, ids.size(), ids.front(), ids.back())) return;

  std::vector<std::uint32_t> gaps(ids.size() - 1);
  for (std::size_t at = 0; at < gaps.size(); ++at) gaps[at] = ids[at + 1] - ids[at] - 1;
  const GapCode code = GapSurvey(gaps).best_code();
  unsigned highest_rank = 0;
  std::vector<unsigned> gap_ranks(gaps.size());
  for (std::size_t at = 0; at < gaps.size(); ++at)
    highest_rank = std::max(highest_rank, gap_ranks[at] = code.rank_of(gaps[at]));
  std::vector<GapBin> bins(highest_rank + 1);
  code.fill(bins);
  bits::BitWriter ranks;
  bits::BitWriter places;
  for (std::size_t at = 0; const std::uint32_t gap : gaps) {
    const unsigned rank = gap_ranks[at++];
    ranks.unary(rank);
    places.bits(gap - bins[rank].lowest, bins[rank].width);
  }
  GapHeading{code, bins.size(), ranks.bit_count(), places.bit_count()}.write(out, gaps.size());
  out.append(ranks);
  out.append(places);
}

void copy_bits(ByteView bytes, std::size_t first, std::size_t end, bits::BitWriter& out) {
  bits::BitReader in(bytes);
  in.skip(first);
  for (; end - first >= bits::kBitsAtOnce; first += bits::kBitsAtOnce)
    out.bits(in.bits(bits::kBitsAtOnce), bits::kBitsAtOnce);
  const auto rest = static_cast<unsigned>(end - first);
  out.bits(in.bits(rest), rest);
}

void copy_ids(bits::BitWriter& out, bits::BitReader in, std::span<const RecordId> ids,
              std::span<const IdRun> runs) {
  in.golomb(1);
  in.golomb(12);
  if (ids.size() == 1 || in.flag()) {
    // Consecutive ids have no code to keep.
    std::vector<RecordId> kept;
    for (const auto [first, end] : runs) kept.insert(kept.end(), ids.data() + first, ids.data() + end);
    return write_ids(out, kept);
  }
  std::size_t count = 0;
  for (const auto [first, end] : runs) count += end - first;
  if (!begin_ids(out, count, ids[runs.front().first], ids[runs.back().end - 1])) return;
  GapCopier copier(in, ids.size() - 1);
  for (const IdRun& run : runs) {
    if (&run != runs.data()) copier.add(ids[run.first] - ids[(&run - 1)->end - 1] - 1);
    copier.copy(run.first, run.end - 1);
  }
  copier.finish(out, count - 1);
}

IdList read_ids(bits::BitReader& in, const RecordFilter& filter, Allowance& allowance,
                std::pmr::memory_resource& memory, bool with_vectors) {
  static_assert(WideGaps::kSlack >= bits::kBitsAtOnce);
  const std::size_t count = allowance.spend(1 + in.bounded(kIdLimit - 1, 1));
  // A damaged list is found to be too long only at the end of a word.
  std::pmr::polymorphic_allocator<std::uint32_t> allocator(&memory);
  std::span<RecordId> ids(allocator.allocate(count + WideGaps::kSlack), count);
  std::uint32_t* const picked = allocator.allocate(count + WideGaps::kSlack);
  std::uint32_t* next_picked = picked;
  const auto pick = [&next_picked, first = ids.data()](const RecordId* id) {
    *next_picked++ = static_cast<std::uint32_t>(id - first);
  };
  const auto read_all = [&](RecordId last, const auto& passes) {
    ids[0] = static_cast<RecordId>(in.bounded(kIdLimit - count, 12));
    if (count > 1 && !in.flag()) {
      if (passes(ids[0])) pick(ids.data());
      const GapHeading heading = GapHeading::read(in, count - 1);
      std::array<GapBin, kMostRanks> room;  // NOLINT(*-member-init): only those that are filled are read
      const std::span bins = std::span(room).first(heading.bins);
      heading.code.fill(bins);
      ids = ids.first(with_vectors && suit_vectors(bins)
                          ? wide_gaps(in, heading, bins)
                                .read(ids, filter.ids, next_picked,
                                      allocator.allocate_object<std::uint8_t>(count + WideGaps::kSlack))
                          : read_rest(GapReader(in, heading, bins, memory), ids, last, passes, pick));
      return;
    }
    std::iota(ids.begin(), ids.end(), ids[0]);
    for (const RecordId& id : ids) {
      if (passes(id)) pick(&id);
    }
  };
  if (filter.ids == nullptr) {
    read_all(UINT32_MAX, [](std::uint64_t) { return true; });
  } else {
    read_all(filter.ids->highest(),
             [words = filter.ids->words()](std::uint64_t id) { return IdFilter::has_bit(words, id); });
  }
  if (filter.wants)
    next_picked =
        std::remove_if(picked, next_picked, [&](std::uint32_t place) { return !filter.wants(ids[place]); });
  return {count, ids, {picked, next_picked}};
}

}  // namespace kestrel::report_codec
