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
  GapReader(bits::BitReader& in, std::size_t gaps, std::pmr::memory_resource& memory) {
    GapCode code{static_cast<unsigned>(in.up_to(kIdBits)), in.flag()};
    if (code.has_close) {
      code.close_width = static_cast<unsigned>(in.up_to(kIdBits));
      code.close_rank = static_cast<unsigned>(in.bits(2));
    }
    std::array<GapBin, kMostRanks> bins;  // NOLINT(*-member-init): only those that are filled are read
    const std::span used = std::span(bins).first(1 + in.bounded(kMostRanks - 1, 2));
    code.fill(used);
    steps_.fill(kIdLimit);
    for (std::size_t rank = 0; const GapBin& bin : used) {
      steps_[rank] = 1 + bin.lowest;
      masks_[rank] = bin.mask;
      widths_[rank++] = bin.width;
    }
    const std::size_t rank_bits = gaps + in.bounded(in.bits_left(), bits::width_of(gaps));
    const std::size_t place_bits = in.bounded(in.bits_left(), bits::width_of(gaps * code.width));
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

}  // namespace

void write_ids(bits::BitWriter& out, std::span<const RecordId> ids) {
  if (ids.back() >= kIdLimit || std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end())
    throw FormatError("ids are out of order or out of range");
  out.golomb(ids.size() - 1, 1);
  out.golomb(ids.front(), 12);
  if (ids.size() == 1) return;
  const bool consecutive = ids.back() - ids.front() == ids.size() - 1;
  out.bits(consecutive ? 1 : 0, 1);
  if (consecutive) return;

  std::vector<std::uint32_t> gaps(ids.size() - 1);
  for (std::size_t at = 0; at < gaps.size(); ++at) gaps[at] = ids[at + 1] - ids[at] - 1;
  const GapCode code = GapSurvey(gaps).best_code();
  unsigned highest_rank = 0;
  for (const std::uint32_t gap : gaps) highest_rank = std::max(highest_rank, code.rank_of(gap));
  std::vector<GapBin> bins(highest_rank + 1);
  code.fill(bins);
  bits::BitWriter ranks;
  bits::BitWriter places;
  for (const std::uint32_t gap : gaps) {
    const unsigned rank = code.rank_of(gap);
    ranks.unary(rank);
    places.bits(gap - bins[rank].lowest, bins[rank].width);
  }
  out.up_to(code.width, kIdBits);
  out.bits(code.has_close ? 1 : 0, 1);
  if (code.has_close) {
    out.up_to(code.close_width, kIdBits);
    out.bits(code.close_rank, 2);
  }
  out.golomb(highest_rank, 2);
  out.golomb(ranks.bit_count() - gaps.size(), bits::width_of(gaps.size()));
  out.golomb(places.bit_count(), bits::width_of(gaps.size() * code.width));
  out.append(ranks);
  out.append(places);
}

IdList read_ids(bits::BitReader& in, const RecordFilter& filter, Allowance& allowance,
                std::pmr::memory_resource& memory) {
  const std::size_t count = allowance.spend(1 + in.bounded(kIdLimit - 1, 1));
  // A damaged list is found to be too long only at the end of a word.
  std::pmr::polymorphic_allocator<std::uint32_t> allocator(&memory);
  std::span<RecordId> ids(allocator.allocate(count + bits::kBitsAtOnce), count);
  std::uint32_t* const picked = allocator.allocate(count + bits::kBitsAtOnce);
  std::uint32_t* next_picked = picked;
  const auto pick = [&next_picked, first = ids.data()](const RecordId* id) {
    *next_picked++ = static_cast<std::uint32_t>(id - first);
  };
  const auto read_all = [&](RecordId last, const auto& passes) {
    ids[0] = static_cast<RecordId>(in.bounded(kIdLimit - count, 12));
    if (count > 1 && !in.flag()) {
      if (passes(ids[0])) pick(ids.data());
      ids = ids.first(read_rest(GapReader(in, count - 1, memory), ids, last, passes, pick));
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
