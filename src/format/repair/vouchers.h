// Matches rows and sums with the signed frames that give their digests, whichever comes first.
#pragma once

#include <algorithm>
#include <deque>

#include "format/wire/block.h"

namespace kestrel::repair {

/// `Role` is what a frame says of a packet. A false packet costs a hash, and does nothing else.
template <typename Role>
class Vouchers {
 public:
  struct Voucher {
    Role role;
    wire::ShortDigest digest{};
    std::uint16_t place = 0;  ///< In its run.
    bool used = false;
  };

  /// Bounds the memory of the vouchers, and again that of the packets that wait for theirs.
  explicit Vouchers(std::size_t most_bytes) : most_bytes_(most_bytes) {}
  void set_most_bytes(std::size_t bytes) { most_bytes_ = bytes; }

  /// Takes the vouchers, by rising place, for a run of `count` packets whose numbers follow on from `first`.
  /// Calls `use(role, packet)` for those packets that have already come.
  template <typename Use>
  void expect(wire::PacketId first, std::size_t count, std::vector<Voucher> vouchers, Instant now,
              const Use& use) {
    if (runs_.size() >= kRunsOnTheirWay) compact(runs_[runs_.size() - kRunsOnTheirWay]);
    run_bytes_ += runs_.emplace_back(Run{first, count, std::move(vouchers), now}).memory_bytes();
    for (; runs_.size() > kRunsOnTheirWay &&
           (run_bytes_ > most_bytes_ || now - runs_.front().heard > wire::kPacketPatience);
         runs_.pop_front())
      run_bytes_ -= runs_.front().memory_bytes();
    std::erase_if(early_, [&](const Early& packet) {
      const bool is_its = runs_.back().has(packet.id);
      if (is_its)
        redeem(
            {packet.id, packet.row}, [](const Role&) { return true; }, use);
      const bool done = is_its || now - packet.arrival > kLongestWait;
      if (done) early_bytes_ -= sizeof packet + packet.row.size();
      return done;
    });
  }

  /// Calls `use(role, packet)` if the packet is vouched for and has not come before. It hashes none whose
  /// role is not `wanted(role)`. Says whether it is done with the packet, which it is not if that may be
  /// false.
  template <typename Wanted, typename Use>
  bool redeem(const wire::RowPacket& packet, const Wanted& wanted, const Use& use) {
    const std::optional<Voucher*> found = find_wanted(packet.id, wanted);
    if (!found) return false;
    Voucher* voucher = *found;
    if (voucher == nullptr) return true;
    if (wire::short_digest_of(packet.row) != voucher->digest) return false;
    voucher->used = true;
    use(voucher->role, packet);
    return true;
  }
  /// Says whether redeem() would be done with a packet without looking at its bytes.
  template <typename Wanted>
  bool passes_over(wire::PacketId id, const Wanted& wanted) {
    return find_wanted(id, wanted) == std::optional<Voucher*>(nullptr);
  }

  /// Null unless the packet is vouched for and has not come before.
  const Role* role_of(wire::PacketId id) {
    const Voucher* voucher = find_wanted(id, [](const Role&) { return true; }).value_or(nullptr);
    return voucher == nullptr ? nullptr : &voucher->role;
  }

  /// Has a packet wait for its run, unless that is known.
  void keep(const wire::RowPacket& packet, Instant arrival) {
    if (run_of(packet.id) != nullptr) return;
    early_.push_back({packet.id, {packet.row.begin(), packet.row.end()}, arrival});
    early_bytes_ += sizeof(Early) + packet.row.size();
    shed(most_bytes_);
  }

  /// Drops the oldest packets that wait, until they take at most `bytes`.
  void shed(std::size_t bytes) {
    for (; early_bytes_ > bytes; early_.pop_front())
      early_bytes_ -= sizeof(Early) + early_.front().row.size();
  }
  /// For a full cache. Drops all that wait, and the vouchers that only a much slower line could still redeem.
  void give_way() {
    shed(0);
    for (; run_bytes_ > kLeastRunBytes && runs_.size() > kRunsOnTheirWay &&
           runs_.back().heard - runs_.front().heard > kLongestWait / 2;
         runs_.pop_front())
      run_bytes_ -= runs_.front().memory_bytes();
  }
  void forget_runs() {
    runs_.clear();
    run_bytes_ = 0;
  }
  void clear() {
    forget_runs();
    shed(0);
  }
  [[nodiscard]] std::size_t memory_bytes() const { return run_bytes_ + early_bytes_; }

 private:
  static constexpr std::size_t kRunsOnTheirWay = 2;
  /// Dropping these would free little, and in heavy loss a slow link needs them.
  static constexpr std::size_t kLeastRunBytes = 10'000;
  /// For a seal that must be solved for, or a slower line.
  static constexpr Duration kLongestWait = std::chrono::seconds(1);

  struct Run {
    wire::PacketId first;
    std::size_t count = 0;
    std::vector<Voucher> vouchers;
    Instant heard;

    [[nodiscard]] bool has(wire::PacketId id) const {
      return id.number - first.number < count && id.flow == first.flow && id.sender == first.sender;
    }
    [[nodiscard]] auto first_from(std::size_t place) {
      // A run that is on its way usually has a voucher for every packet.
      if (vouchers.size() == count) return vouchers.begin() + static_cast<std::ptrdiff_t>(place);
      return std::ranges::lower_bound(vouchers, place, {}, &Voucher::place);
    }
    [[nodiscard]] std::size_t memory_bytes() const {
      return sizeof(Run) + vouchers.capacity() * sizeof(Voucher);
    }
  };
  struct Early {
    wire::PacketId id;
    Bytes row;
    Instant arrival;
  };

  /// Nothing if its run is not known, and null if it has come before or is not wanted.
  template <typename Wanted>
  std::optional<Voucher*> find_wanted(wire::PacketId id, const Wanted& wanted) {
    Run* run = run_of(id);
    if (run == nullptr) return std::nullopt;
    const std::size_t place = id.number - run->first.number;
    const auto voucher = run->first_from(place);
    if (voucher == run->vouchers.end() || voucher->place != place) return nullptr;
    voucher->used = voucher->used || !wanted(voucher->role);
    return voucher->used ? nullptr : &*voucher;
  }

  void compact(Run& run) {
    run_bytes_ -= run.memory_bytes();
    std::erase_if(run.vouchers, [](const Voucher& voucher) { return voucher.used; });
    run.vouchers.shrink_to_fit();
    run_bytes_ += run.memory_bytes();
  }

  Run* run_of(wire::PacketId id) {
    const auto run =
        std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& each) { return each.has(id); });
    return run == runs_.rend() ? nullptr : &*run;
  }

  std::size_t most_bytes_;
  std::deque<Run> runs_;
  std::size_t run_bytes_ = 0;
  std::deque<Early> early_;
  std::size_t early_bytes_ = 0;
};

}  // namespace kestrel::repair
