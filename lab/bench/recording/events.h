// Everything that a run records. The checker needs only these and the workload.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "lab/bench/recording/run_clock.h"
#include "lab/workload/digest.h"

namespace kestrel::lab::recording {

// ---- run.log: written by whoever conducts the run.

struct RunStarted {
  Time at;                      ///< The workload's time zero.
  std::vector<Duration> skews;  ///< What was added to the delay of link.json, by channel.
};
/// Reads still open at this time never got an answer.
struct RunEnded {
  Time at;
};
struct FaultMade {
  Time at;
  std::string description;
  bool lost_broadcaster = false;  ///< And left a majority to take over.
  bool lost_all = false;          ///< Every server was stopped.
};
/// Every server answers reads again.
struct ServersBack {
  Time at;
  std::string fault_kind;
  Duration took{};  ///< From the undoing of the fault.
};
/// Something that should not have happened, and that is not an answer: a crash, or a server that stays down.
struct Trouble {
  Time at;
  std::string description;
};

// ---- terminal-N.plan: what one terminal is to do. A portfolio comes before its first ask.

struct PowerOn {
  Duration at{};
};
/// What is read again whenever a gap opens, to time the recovery.
enum class ProbeKind : std::uint8_t { kPrices, kRecords, kWatched, kValuation };
inline constexpr std::size_t kProbeKinds = 4;
struct Portfolio {
  std::uint32_t id = 0;
  std::vector<std::string> keys;
  std::vector<std::uint32_t> fields;  ///< As schema.json numbers them, with the followed one.
  bool whole = false;                 ///< Asked for as whole records. `fields` lists them all.
  bool prices = false;                ///< All of `fields` are in the first group.
  bool standing = false;
  bool follows = false;
  std::uint32_t followed_field = 0;
  bool valued = false;  ///< It is valued as a holdings file, and `fields` are what its total needs.

  [[nodiscard]] std::optional<ProbeKind> probe_kind() const {
    if (standing) return ProbeKind::kWatched;
    if (valued) return ProbeKind::kValuation;
    if (follows || (!prices && !whole)) return std::nullopt;
    return prices ? ProbeKind::kPrices : ProbeKind::kRecords;
  }

  /// How many keys the first step of a pinned snapshot reads. The second reads the rest, or those followed.
  [[nodiscard]] static std::size_t first_step(std::size_t keys, bool follows) {
    return follows ? keys : (keys + 1) / 2;
  }
};
enum class Purpose : std::uint8_t {
  kWorkload,
  kPowerOn,           ///< The workload's, and asked at start-up.
  kPowerOnWatchlist,  ///< The lab's own: popular records, asked at start-up.
  kPinned,
  kAfterGap,  ///< The lab's own, asked whenever a gap opens. It is in no plan, and its id is its ProbeKind.
};
struct Ask {
  std::uint32_t id = 0;
  std::uint32_t portfolio = 0;
  Duration due{};
  Purpose purpose = Purpose::kWorkload;
  std::uint32_t pause_millicycles = 0;  ///< Between the two steps of a pinned snapshot.
};

// ---- terminal-N.log: what it did. A restarted terminal appends.

struct Started {
  Time at;
};
/// Follows Started in a crowd: this process does not wait for each version, so its receiver wakes seldom.
struct Glancing {};
enum class Step : std::uint8_t { kWhole, kFirst, kSecond };
struct Answered {
  Ask ask;
  Step step = Step::kWhole;
  Time began;  ///< The answer was made between this and `at`. For a first step: before it was pinned.
  Time at;
  Time given;  ///< When the library says that it was made.
  std::uint64_t lineage = 0;
  std::uint64_t version = 0;
  workload::Digest digest = 0;  ///< Of every record's digest, in order.
  std::string hints;            ///< One byte of each record's digest, to name the keys that are wrong.
  Duration paused{};            ///< By the bench itself, over all tries.
  std::uint8_t route = 0;       ///< As the library numbers them.
  /// These two are of a valuation, whose records are its lines, and then all its totals as one.
  bool partial = false;
  std::vector<std::uint32_t> unvalued;  ///< The lines that it gave no value, in order.

  void add(workload::Digest record) {
    digest = workload::combine(record, digest);
    hints.push_back(static_cast<char>(record));
  }
};
struct PinAborted {
  Time at;
  Purpose purpose = Purpose::kPinned;
  std::uint32_t ask = 0;
  std::string cause;  ///< As the library names it.
};
struct ProbeBegan {
  Time at;
  ProbeKind kind{};
  bool awaited = false;  ///< It began while reads were being asked, so the run goes on until its answer.
};
struct ReadRefused {
  Time at;
  std::string reason;
};
struct Readable {
  Time at;
  std::uint64_t version = 0;
};
struct GapOpened {
  Time at;
  Time told;  ///< When the program had the event in hand.
  std::uint8_t channel = 0;
};
/// In a gap: only the other groups still lack a version, until the next GapOpened.
struct PricesResumed {
  Time at;
  std::uint8_t channel = 0;
};
struct GapClosed {
  Time at;
  bool repaired = false;
  std::uint8_t channel = 0;
};
/// Every event up to this time has been recorded. Written while a gap is open, because a process that is
/// stopped may have recorded an answer and not yet the closing of the gap before it.
struct StillInGap {
  Time at;
};
struct EventsLost {};
struct PacketsDropped {
  std::vector<workload::Digest> packets;
};
/// The terminal has been given no packet since this time.
struct SilenceBegan {
  Time at;
  std::uint8_t channel = 0;
};
struct SilenceEnded {
  Time at;
  std::uint8_t channel = 0;
};
/// From this packet on, the weather takes 90% or more, or no longer does.
struct DeafnessChanged {
  Time at;
  bool deaf = false;
};
/// Totals for this process so far.
struct Usage {
  Time at;
  Duration processor{};
  std::uint64_t peak_resident_bytes = 0;
  std::uint64_t packets = 0;
  std::uint64_t packets_dropped = 0;
  std::uint64_t kernel_drops = 0;
  std::uint64_t pages_loaded = 0;
  std::uint64_t pages_revalidated = 0;
  Duration lab_processor{};  ///< The part of `processor` that went on the weather and on this recording.
};

// ---- publisher.log

/// One for each batch that a publisher took up. Each publisher's acknowledgements are in the order sent.
struct BatchEnded {
  enum class Outcome : std::uint8_t { kAcknowledged, kGivenUp, kUnknown };
  std::uint64_t line = 0;
  std::uint32_t records = 0;
  Outcome outcome = Outcome::kUnknown;
  std::string refusal;  ///< The first that it met, if any.
  Time due;
  Time sent;  ///< For the first time.
  Time at;
  std::uint64_t version = 0;
  std::uint64_t position = 0;
  std::uint32_t publisher = 0;
  Time left;  ///< When its connection had room for it, on its last try.
};
/// A publisher takes up no more batches.
struct PublisherStopped {
  std::uint32_t publisher = 0;
  std::uint64_t updates_due = 0;  ///< In the batches that it never came to.
  Duration behind{};              ///< How late the first of those was.
};
/// A record as one server gave it back, after the last batch had ended.
struct ReadBack {
  std::uint32_t server = 0;
  std::string key;
  workload::Digest record = 0;
};

// ---- tap.log. Blocks are numbered by the tap.

struct PacketAired {
  workload::Digest packet = 0;
  std::uint32_t block = 0;
};
/// A block, or a short run of the bulk streams' rows and sums that dates their frames.
struct BlockAired {
  std::uint32_t block = 0;
  Time at;  ///< When enough of its packets had passed to rebuild it.
  std::uint32_t packets_needed = 0;
  std::uint64_t lineage = 0;
  std::uint32_t epoch = 0;
  bool revalidates = false;  ///< It is a signed block that itself carries pages, rows, windows or history.
};
/// A row or a sum of the bulk streams. It has a number of its own, and is of use only with the block
/// `voucher`.
struct VouchedPacket {
  std::uint32_t block = 0;
  std::uint32_t voucher = 0;
  Time at;
};
/// A frame of pages, rows, windows or history.
struct ValuesAired {
  std::vector<VouchedPacket> rows;  ///< Those that hold any of it.
};
struct SumAired {
  VouchedPacket packet;
};
/// The block is one manifest.
struct ManifestAired {
  std::uint32_t block = 0;
};
/// A packet that is no block: one equation over the manifests from block `first` to block `last`.
struct ManifestSumAired {
  std::uint32_t block = 0;
  std::uint32_t first = 0;
  std::uint32_t last = 0;
};
/// A packet that is no block: one equation over the reports before it.
struct RepairAired {
  std::uint32_t block = 0;
  Time at;
  std::uint32_t bytes = 0;
  std::uint32_t epoch = 0;
  std::uint32_t number = 0;
  bool is_short = false;  ///< Those are numbered by themselves.
};
/// The tap has one section of a report whole, thanks to repair.
struct ReportRepaired {
  std::uint64_t version = 0;
  std::uint32_t section = 0;
  std::uint32_t size = 0;
  Time at;
};
/// A report that the tap has whole opens a page, or closes it.
struct PageOpenedOrClosed {
  std::uint32_t page = 0;
  bool opened = false;
  Time at;
};
// These five are the frames of the last block.
struct RepairAnnounced {
  std::uint32_t first_number = 0;
  std::vector<std::uint32_t> sections;  ///< Of each packet.
  bool is_short = false;
};
struct ReportAired {
  std::uint64_t version = 0;
  std::uint32_t section = 0;
  std::uint32_t size = 0;  ///< Of the section, of which this part lies from `begin` to `end`.
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  workload::Digest bytes = 0;
  Time stamp;  ///< The feed's own time for the version. Only in the first section's first part.
  std::uint32_t checksum = 0;  ///< The section's own, if this part has it.
  /// The part is one packet, which stands as a block by itself. It is of use only with the block `voucher`.
  bool is_row = false;
  std::uint32_t voucher = 0;
};
struct PageAired {
  std::uint32_t page = 0;
  std::uint32_t group = 0;
  bool has_range = false;
  std::string lower;
  std::string upper;  ///< Empty for no end.
  std::uint32_t first_slot = 0;
  std::uint32_t last_slot = 255;
};
struct RowsAired {
  std::uint32_t group = 0;
  std::vector<std::uint32_t> ids;  ///< Ascending.
};
struct TableAired {
  std::uint64_t groups = 0;
};
/// One of the live code's first stripe, which stands for all.
struct SymbolAired {
  std::uint32_t table = 0;
  std::uint32_t index = 0;
};
struct BeaconAired {
  Duration cycle{};
};
struct AirTotals {
  std::uint64_t busiest_second_bytes = 0;  ///< Of all that was sent, before the link dropped any.
  std::uint64_t packets = 0;
  std::uint64_t over_rate = 0;
  std::uint64_t oversize = 0;
  std::uint64_t unreadable = 0;
  std::uint64_t missed = 0;  ///< By the link itself, for want of time. The tap was then not lossless.
  std::vector<std::string> uses;
  std::vector<std::uint64_t> bytes_by_use;
};

/// A kind's position is its number on disk, so add new kinds at the end.
using Event =
    std::variant<RunStarted, RunEnded, FaultMade, Trouble, PowerOn, Portfolio, Ask, Started, Answered,
                 PinAborted, ReadRefused, Readable, GapOpened, GapClosed, EventsLost, PacketsDropped,
                 SilenceBegan, SilenceEnded, Usage, BatchEnded, ReadBack, PacketAired, BlockAired,
                 ReportAired, PageAired, BeaconAired, AirTotals, ServersBack, RowsAired, StillInGap,
                 ProbeBegan, PricesResumed, RepairAired, RepairAnnounced, ReportRepaired, DeafnessChanged,
                 ValuesAired, SumAired, PageOpenedOrClosed, PublisherStopped, TableAired, SymbolAired,
                 ManifestAired, ManifestSumAired, Glancing>;

}  // namespace kestrel::lab::recording
