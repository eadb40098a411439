#include "lab/bench/link/tap.h"

#include <isa-l/erasure_code.h>

namespace kestrel::lab::link {
namespace {

constexpr std::size_t kPacketHeader = 21;
constexpr std::size_t kManifestEntry = 18;
constexpr std::size_t kNoFrameStarts = 0xFFFF;
/// No terminal salvages a block after a shorter wait.
constexpr Duration kShortestStall = std::chrono::milliseconds(50);
constexpr Duration kBlockLife = std::chrono::seconds(10);

/// Throws std::out_of_range at the end of its bytes.
class Cursor {
 public:
  explicit Cursor(std::string_view bytes) : rest_(bytes) {}

  [[nodiscard]] bool more() const { return !rest_.empty(); }
  [[nodiscard]] std::size_t left() const { return rest_.size(); }
  std::string_view take(std::size_t count) {
    const std::string_view after = rest_.substr(count);
    return std::exchange(rest_, after).substr(0, count);
  }
  std::uint64_t little_endian(std::size_t width) {
    std::uint64_t number = 0;
    std::memcpy(&number, take(width).data(), width);
    return number;
  }
  std::uint64_t varint() {
    std::uint64_t number = 0;
    for (std::uint64_t weight = 1, byte = 128; byte >= 128; weight *= 128) {
      byte = little_endian(1);
      number += byte % 128 * weight;
    }
    return number;
  }
  std::uint32_t count() { return static_cast<std::uint32_t>(varint()); }
  std::string_view sized() { return take(varint()); }

 private:
  std::string_view rest_;
};

/// The data shards, joined, from any `shards` that are as many.
std::string rebuild(std::map<std::size_t, std::string>& shards) {
  const std::size_t count = shards.size();
  const std::size_t size = shards.begin()->second.size();
  std::string block;
  if (shards.rbegin()->first < count) {
    for (const auto& shard : shards) block += shard.second;
    return block;
  }
  std::vector<std::uint8_t> mixture;
  std::vector<std::uint8_t*> sources;
  std::vector<std::uint8_t*> targets;
  block.resize(count * size);
  for (auto& [index, shard] : shards) {
    for (std::size_t data = 0; data < count; ++data) {
      mixture.push_back(index < count ? static_cast<std::uint8_t>(index == data) : gf_inv(index ^ data));
    }
    targets.push_back(reinterpret_cast<std::uint8_t*>(&block[targets.size() * size]));
    sources.push_back(reinterpret_cast<std::uint8_t*>(shard.data()));
  }
  const int rows = static_cast<int>(count);
  std::vector<std::uint8_t> inverse(mixture.size());
  std::vector<std::uint8_t> tables(32 * mixture.size());
  gf_invert_matrix(mixture.data(), inverse.data(), rows);
  ec_init_tables(rows, rows, inverse.data(), tables.data());
  ec_encode_data(static_cast<int>(size), rows, rows, tables.data(), sources.data(), targets.data());
  return block;
}

recording::ReportAired read_report(Cursor body) {
  for (int of_stream_id = 0; of_stream_id < 3; ++of_stream_id) body.varint();
  recording::ReportAired report;
  report.section = body.count();
  report.version = body.varint();
  body.varint();
  report.size = body.count();
  report.begin = body.count();
  const std::string_view bytes = body.sized();
  report.end = report.begin + static_cast<std::uint32_t>(bytes.size());
  report.bytes = workload::digest_text(bytes);
  if (report.section > 0 || report.begin > 0) return report;
  Cursor record(bytes);
  record.take(4);
  // The version, the coding, the heading's length, and the version again.
  for (int number = 0; number < 4; ++number) record.varint();
  report.stamp = recording::Time(Duration(record.little_endian(8)));
  return report;
}

std::string read_page(Cursor body, std::vector<recording::Event>& events) {
  body.varint();
  recording::PageAired page{.page = body.count(), .group = static_cast<std::uint32_t>(body.little_endian(1))};
  page.first_slot = static_cast<std::uint32_t>(body.little_endian(1));
  page.last_slot = static_cast<std::uint32_t>(body.little_endian(1));
  body.take(4);
  if (page.group == 0) {
    page.has_range = true;
    page.lower = body.sized();
    if (body.varint() == 1) page.upper = body.sized();
  }
  events.emplace_back(page);
  return "group_" + std::to_string(page.group);
}

/// Hot records air with their keys, and besides their turn on a disk.
std::string read_rows(Cursor body, std::vector<recording::Event>& events) {
  body.varint();
  recording::RowsAired rows;
  for (std::uint32_t left = body.count(), id = 0; left > 0; --left) rows.ids.push_back(id += body.count());
  const std::uint64_t parts = body.varint();
  rows.group = static_cast<std::uint32_t>(body.little_endian(1));
  if (parts != 1 || rows.group == 0) return "hot_records";
  events.emplace_back(rows);
  return "group_" + std::to_string(rows.group);
}

recording::RepairAnnounced read_repair(Cursor body) {
  // Three numbers name the streams, and three give each one's window.
  for (int number = 0; number < 9; ++number) body.varint();
  recording::RepairAnnounced announced{.first_number = body.count()};
  for (std::uint32_t left = body.count(); left > 0; --left) {
    announced.sections.push_back(body.count());
    body.varint();
    body.take(16);
  }
  return announced;
}

/// Gives the frame's use of the air.
std::string read_frame(std::uint64_t kind, Cursor body, std::vector<recording::Event>& events) {
  enum : std::uint8_t { kReport = 1, kPage, kRows, kModel, kWindow, kHistory, kBeacon, kRepair };
  switch (kind) {
    case kReport:
      events.emplace_back(read_report(body));
      return "reports";
    case kPage:
      return read_page(body, events);
    case kRows:
      return read_rows(body, events);
    case kModel:
      return "models";
    case kWindow:
      return "windows";
    case kHistory:
      return "history";
    case kBeacon:
      body.varint();
      body.sized();
      events.emplace_back(recording::BeaconAired{Duration(body.varint())});
      return "beacon";
    case kRepair:
      events.emplace_back(read_repair(body));
      return "repair";
    default:
      return "other";
  }
}

bool revalidates(const std::string& use) {
  return use != "reports" && use != "beacon" && use != "models" && use != "repair";
}

/// What stands before a block's frames.
struct Seal {
  std::uint64_t lineage = 0;
  std::string_view manifest;
  std::size_t payload_start = 0;
  std::size_t payload_bytes = 0;
};

Seal read_seal(std::string_view bytes, std::size_t listed_shards) {
  Cursor in(bytes);
  Seal seal;
  in.take(64);
  seal.lineage = in.little_endian(8);
  in.take(8);
  seal.payload_bytes = in.little_endian(4);
  in.take(1);
  if (in.little_endian(1) == 1) in.take(96);
  seal.manifest = in.take(listed_shards * kManifestEntry);
  seal.payload_start = bytes.size() - in.left();
  return seal;
}

/// Where each revalidating frame begins and ends, from `start` up to the first that is cut off.
std::vector<std::pair<std::size_t, std::size_t>> revalidating_frames(std::string_view bytes,
                                                                     std::size_t start) {
  std::vector<std::pair<std::size_t, std::size_t>> frames;
  std::vector<recording::Event> unused;
  try {
    for (Cursor in(bytes.substr(start)); in.more();) {
      const std::size_t begin = bytes.size() - in.left();
      const std::uint64_t kind = in.little_endian(1);
      if (revalidates(read_frame(kind, Cursor(in.sized()), unused)))
        frames.emplace_back(begin, bytes.size() - in.left());
    }
  } catch (const std::out_of_range&) {
    return frames;
  }
  return frames;
}

}  // namespace

void Tap::hear(std::string_view packet, recording::Time at) {
  all_bytes_ += packet.size() + kIpAndUdpBytes;
  try {
    sweep(at);
    take_packet(packet, at);
  } catch (const std::out_of_range&) {
    ++unreadable_;
  } catch (const FormatError&) {
    ++unreadable_;
  }
}

void Tap::sweep(recording::Time at) {
  if (at < next_sweep_) return;
  next_sweep_ = at + std::chrono::seconds(1);
  for (auto& [identity, block] : blocks_) {
    if (at - block.last_heard > kShortestStall) salvage(block);
  }
  std::erase_if(blocks_, [at](const auto& entry) { return at - entry.second.last_heard > kBlockLife; });
}

void Tap::take_packet(std::string_view packet, recording::Time at) {
  Cursor header(packet);
  header.take(4);
  if (header.little_endian(1) != 3) throw std::out_of_range("another format");
  header.take(4);
  const auto epoch = static_cast<std::uint32_t>(header.little_endian(4));
  const auto number = static_cast<std::uint32_t>(header.little_endian(3));
  const bool is_repair = header.little_endian(1) == 2;
  const auto needed = static_cast<std::uint32_t>(header.little_endian(1));
  const std::size_t parity = header.little_endian(1);
  const auto head = static_cast<std::uint32_t>(header.little_endian(1));
  const std::size_t index = header.little_endian(1);
  if (is_repair) return take_repair(packet, {.at = at, .epoch = epoch, .number = number});
  if (index >= needed) parity_bytes_ += packet.size() + kIpAndUdpBytes;

  const std::string identity = std::string(packet.substr(5, 13)) + std::to_string(packet.size());
  const auto [entry, is_new] = blocks_.try_emplace(identity);
  OpenBlock& block = entry->second;
  if (is_new) block = {.number = block_count_++, .data = needed, .head = head};
  if (at - block.last_heard > kShortestStall) salvage(block);
  block.last_heard = at;
  if (index >= needed + parity) return;  // The head's own parity cannot make a block whole.
  const workload::Digest digest = workload::digest_text(packet);
  log_.write(recording::PacketAired{digest, block.number});
  if (block.read) return;
  block.packets.emplace(index, digest);
  block.shards.emplace(index, packet.substr(kPacketHeader));
  if (block.shards.size() < needed) return;
  const std::string bytes = rebuild(block.shards);
  block.read = true;
  block.shards.clear();
  block.packets.clear();
  read_block({.block = block.number,
              .at = at,
              .packets_needed = needed,
              .epoch = epoch,
              .packets_for_some = head < needed ? 1 : needed},
             bytes, needed - head);
}

void Tap::take_repair(std::string_view packet, recording::RepairAired repair) {
  frame_bytes_["repair"] += packet.size() + kIpAndUdpBytes;
  log_.write(recording::PacketAired{workload::digest_text(packet), block_count_});
  repair.block = block_count_++;
  repair.bytes = static_cast<std::uint32_t>(packet.size() - kPacketHeader);
  log_.write(repair);
  solver_.take_repair(packet.substr(kPacketHeader), repair);
}

// The tap loses next to nothing, so it does not rebuild a head from the head's own parity.
void Tap::salvage(OpenBlock& block) {
  if (block.head == block.data) return;
  std::map<std::size_t, std::string>
      runs;  // Of data shards with none missing between, by the first one's index.
  std::size_t next = SIZE_MAX;
  for (const auto& [index, shard] : block.shards) {
    if (index >= block.data) break;
    (index == next ? runs.rbegin()->second : runs[index]) += shard;
    next = index + 1;
  }
  if (!runs.contains(0)) return;
  const std::size_t size = block.shards.at(0).size();
  if (runs.at(0).size() < block.head * size) return;
  const Seal seal = read_seal(runs.at(0), block.data - block.head);
  const std::size_t payload_end = seal.payload_start + seal.payload_bytes;
  for (const auto& [first, run] : runs) {
    const std::string_view bytes =
        std::string_view(run).substr(0, payload_end - std::min(payload_end, first * size));
    std::size_t start = first == 0 ? seal.payload_start : SIZE_MAX;
    for (std::size_t shard = 0; start == SIZE_MAX && shard * size < run.size(); ++shard) {
      const std::size_t offset =
          Cursor(seal.manifest.substr((first + shard - block.head + 1) * kManifestEntry - 2))
              .little_endian(2);
      if (offset != kNoFrameStarts) start = shard * size + offset;
    }
    for (const auto& [begin, end] : revalidating_frames(bytes, start)) {
      if (!block.salvaged.insert(first * size + begin).second) continue;
      recording::FrameSalvaged frame{block_count_++, block.last_heard};
      for (std::size_t shard = begin / size; shard * size < end; ++shard)
        frame.packets.push_back(block.packets.at(first + shard));
      log_.write(frame);
    }
  }
}

void Tap::read_block(recording::BlockAired block, std::string_view bytes, std::size_t listed_shards) {
  const Seal seal = read_seal(bytes, listed_shards);
  block.lineage = seal.lineage;
  const std::string_view frame_bytes = Cursor(bytes.substr(seal.payload_start)).take(seal.payload_bytes);
  std::vector<recording::Event> frames;
  for (Cursor payload(frame_bytes); payload.more();) {
    const std::uint64_t kind = payload.little_endian(1);
    const std::string_view body = payload.sized();
    const std::string use = read_frame(kind, Cursor(body), frames);
    frame_bytes_[use] += body.size();
    block.revalidates = block.revalidates || revalidates(use);
  }
  log_.write(block);
  for (const recording::Event& frame : frames) log_.write(frame);
  if (!block.revalidates) solver_.take_block(frame_bytes, block.epoch, block.at);
}

void Tap::finish(recording::AirTotals totals) {
  for (auto& [identity, block] : blocks_) salvage(block);
  totals.unreadable = unreadable_;
  auto uses = frame_bytes_;
  uses["parity"] = parity_bytes_;
  std::uint64_t rest = all_bytes_;
  for (const auto& use : uses) rest -= std::min(rest, use.second);
  uses["headers_and_padding"] = rest;
  for (const auto& [use, bytes] : uses) {
    totals.uses.push_back(use);
    totals.bytes_by_use.push_back(bytes);
  }
  log_.write(totals);
  log_.flush();
}

}  // namespace kestrel::lab::link
