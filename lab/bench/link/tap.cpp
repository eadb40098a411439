#include "lab/bench/link/tap.h"

#include <isa-l/erasure_code.h>

namespace kestrel::lab::link {
namespace {

constexpr std::size_t kPacketHeader = 12;
constexpr std::size_t kNoFrameBegins = 0xFFFF;
constexpr std::uint64_t kReport = 1;
constexpr std::uint64_t kManifest = 9;
constexpr std::uint32_t kStreams = 16;
constexpr Duration kLongestRun = std::chrono::milliseconds(50);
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

std::uint8_t coefficient(std::uint64_t seed, std::uint64_t number) {
  std::uint64_t mixed = (seed ^ seed >> 32U) * 0x9E3779B97F4A7C15U + number;
  for (int round = 0; round < 2; ++round) mixed = (mixed ^ mixed >> 32U) * 0xD6E8FEB86659FD93U;
  return (mixed >> 32U) % 255 + 1;
}

/// A block's seals, from as many seals and sums. Nothing if those say the same thing twice.
std::vector<std::string> separate(std::map<std::vector<std::uint8_t>, std::string>& mixtures) {
  std::size_t size = 0;
  for (const auto& mixture : mixtures) size = std::max(size, mixture.second.size());
  std::vector<std::string> seals(mixtures.size(), std::string(size, 0));
  std::vector<std::uint8_t> matrix;
  std::vector<std::uint8_t*> sources;
  std::vector<std::uint8_t*> targets;
  for (auto& [factors, bytes] : mixtures) {
    matrix.insert(matrix.end(), factors.begin(), factors.end());
    bytes.resize(size);
    sources.push_back(reinterpret_cast<std::uint8_t*>(bytes.data()));
    targets.push_back(reinterpret_cast<std::uint8_t*>(seals[targets.size()].data()));
  }
  const int rows = static_cast<int>(seals.size());
  std::vector<std::uint8_t> inverse(matrix.size());
  std::vector<std::uint8_t> tables(32 * matrix.size());
  if (gf_invert_matrix(matrix.data(), inverse.data(), rows) != 0) return {};
  ec_init_tables(rows, rows, inverse.data(), tables.data());
  ec_encode_data(static_cast<int>(size), rows, rows, tables.data(), sources.data(), targets.data());
  for (std::string& seal : seals) seal = seal.substr(2, Cursor(seal).little_endian(2));
  return seals;
}

struct SealFields {
  explicit SealFields(std::string_view body) {
    Cursor in(body);
    in.take(68);
    const std::uint64_t flags = in.little_endian(1);
    lineage = in.varint();
    epoch = in.count();
    // The schema's version and the key's serial.
    in.varint();
    in.varint();
    if ((flags & 4U) != 0) {
      in.take(8);
      in.varint();
      in.varint();
    }
    in.take(flags % 2 * 96 + flags / 2 % 2 * 16);
    if ((flags & 8U) != 0) {
      part = in.count();
      parts = in.count();
    }
    payload = in.take(in.left());
  }

  std::uint64_t lineage;
  std::uint32_t epoch;
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
  std::string_view payload;
};

/// A report's frame, up to its bytes.
struct ReportHeading {
  explicit ReportHeading(Cursor& body) {
    // The epoch and the serial that name the streams.
    body.varint();
    body.varint();
    row_bytes = body.count();
    part.section = body.count();
    part.version = body.varint();
    offset = body.varint();
    part.size = body.count();
    part.begin = body.count();
  }

  std::uint32_t row_bytes;
  std::uint64_t offset;
  recording::ReportAired part;
};

recording::ReportAired with_bytes(recording::ReportAired report, std::string_view bytes) {
  report.end = report.begin + static_cast<std::uint32_t>(bytes.size());
  report.bytes = workload::digest_text(bytes);
  if (report.end == report.size && bytes.size() >= 4)
    report.checksum = static_cast<std::uint32_t>(Cursor(bytes.substr(bytes.size() - 4)).little_endian(4));
  constexpr std::size_t kLongestBeforeStampEnds = 36;
  if (report.section > 0 || report.begin > 0 || (report.is_row && bytes.size() < kLongestBeforeStampEnds))
    return report;
  Cursor record(bytes);
  record.take(4);
  // The version, the coding, the heading's length, and the version again.
  for (int number = 0; number < 4; ++number) record.varint();
  report.stamp = recording::Time(Duration(record.little_endian(8)));
  return report;
}

void read_report(Cursor body, std::vector<recording::Event>& events) {
  const ReportHeading heading(body);
  if (const std::string_view bytes = body.sized(); !bytes.empty())
    events.emplace_back(with_bytes(heading.part, bytes));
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

void read_symbol(Cursor body, std::vector<recording::Event>& events) {
  const auto table = static_cast<std::uint32_t>(body.little_endian(4));
  body.varint();
  if (body.little_endian(2) == 0)
    events.emplace_back(recording::SymbolAired{table, static_cast<std::uint32_t>(body.little_endian(1))});
}

void read_repair(Cursor body, std::vector<recording::Event>& events) {
  // Three numbers name the streams, and three give each one's window.
  for (int number = 0; number < 9; ++number) body.varint();
  for (const bool is_short : {false, true}) {
    std::uint32_t left = body.count();
    if (left == 0) continue;
    recording::RepairAnnounced announced{.first_number = body.count(), .is_short = is_short};
    for (; left > 0; --left) {
      announced.sections.push_back(body.count() % 2);
      body.take(16);
    }
    events.emplace_back(announced);
  }
}

/// Gives the frame's use of the air.
std::string read_frame(std::uint64_t kind, Cursor body, std::vector<recording::Event>& events) {
  enum : std::uint8_t {
    kPage = 2,
    kRows,
    kModel,
    kWindow,
    kHistory,
    kBeacon,
    kRepair,
    kSymbol = 10,
    kTable,
    kWords
  };
  switch (kind) {
    case kReport:
      read_report(body, events);
      return "reports";
    case kPage:
      return read_page(body, events);
    case kRows:
      return read_rows(body, events);
    case kModel:
    case kWords:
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
      read_repair(body, events);
      return "repair";
    case kManifest:
      return "manifests";
    case kSymbol:
      read_symbol(body, events);
      return "live_code";
    case kTable:
      events.emplace_back(recording::TableAired{body.varint()});
      return "models";
    default:
      return "other";
  }
}

bool revalidates(const std::string& use) {
  return use != "reports" && use != "beacon" && use != "models" && use != "repair" && use != "manifests";
}

}  // namespace

void Tap::take_seat(const config::TerminalConfig& terminal) {
  const std::scoped_lock lock(keyring_mutex_);
  keyring_ = {terminal.feed, terminal.root_key, terminal.read_seat()};
}

void Tap::hear(std::string_view packet, recording::Time at) {
  const std::scoped_lock lock(keyring_mutex_);
  const std::optional<ByteView> plain = keyring_.open(as_bytes(packet));
  if (channel_ != kRestChannel && wire::channel_of(as_bytes(packet)) == kKeysChannel) return;
  all_bytes_ += packet.size() + kIpAndUdpBytes;
  if (wire::is_seal_of_keys(as_bytes(packet))) frame_bytes_["seats"] += packet.size() + kIpAndUdpBytes;
  if (!plain) return;
  if (plain->size() < packet.size()) deciphers_ = true;
  as_aired_ = std::exchange(packet, as_text(*plain));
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
  if (run_ && at - run_began_ > kLongestRun) end_run();
  if (at < next_sweep_) return;
  next_sweep_ = at + std::chrono::seconds(1);
  std::erase_if(blocks_, [at](const auto& entry) { return at - entry.second.last_heard > kBlockLife; });
  std::erase_if(manifests_, [at](const auto& entry) { return at - entry.second.at > kBlockLife; });
  const auto is_old = [at](const auto& entry) { return at - entry.second.rows.back().at > kBlockLife; };
  for (auto& [name, stream] : streams_) {
    std::erase_if(stream.rests, is_old);
    // A slow stream may pause for longer in the middle of its newest frame.
    while (stream.starts.size() > 1 && is_old(*stream.starts.begin()))
      stream.starts.erase(stream.starts.begin());
  }
  std::erase_if(report_rows_, [at](const auto& entry) { return at - entry.second.packet.at > kBlockLife; });
}

void Tap::take_packet(std::string_view packet, recording::Time at) {
  Cursor header(packet);
  header.take(4);
  if (header.little_endian(1) != 4) throw std::out_of_range("another format");
  enum : std::uint8_t {
    kSeals,
    kSealSums,
    kReportRows,
    kShortSums,
    kLongSums,
    kManifests,
    kManifestSums,
    kBulk
  };
  if (header.little_endian(1) != channel_) return;
  const std::uint64_t flow = header.little_endian(1);
  const Id id{static_cast<std::uint8_t>(header.little_endian(1)),
              static_cast<std::uint32_t>(header.little_endian(4))};
  if (flow <= kSealSums) return take_seal(packet, id, flow == kSealSums, at);
  if (flow == kReportRows) return take_report_row(packet, id, at);
  if (flow <= kLongSums) return take_repair(packet, id, flow == kShortSums, at);
  if (flow == kBulk) return take_row(packet, id, at);
  if (flow == kManifests) return take_manifest(packet, id, at);
  if (flow == kManifestSums) take_manifest_sum(packet, id.first);
}

void Tap::take_manifest(std::string_view packet, Id id, recording::Time at) {
  const std::uint64_t digest = workload::digest_text(as_aired_);
  // It goes again with each of its rows that was lost.
  if (const auto found = manifests_.find(id); found != manifests_.end() && found->second.digest == digest) {
    parity_bytes_ += packet.size() + kIpAndUdpBytes;
    return log_.write(recording::PacketAired{digest, found->second.block});
  }
  const recording::BlockAired block{.block = block_count_++, .at = at, .packets_needed = 1};
  manifests_[id] = {block.block, at, digest};
  log_.write(recording::PacketAired{digest, block.block});
  log_.write(recording::ManifestAired{block.block});
  read_block(block, id.first, {std::string(packet.substr(kPacketHeader))});
}

void Tap::take_manifest_sum(std::string_view packet, std::uint8_t sender) {
  parity_bytes_ += packet.size() + kIpAndUdpBytes;
  Cursor in(packet.substr(kPacketHeader));
  const auto number = static_cast<std::uint32_t>(in.little_endian(4));
  const auto count = static_cast<std::uint32_t>(in.little_endian(1));
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t place = 0; place < count; ++place) {
    if (const auto found = manifests_.find({sender, number + place}); found != manifests_.end())
      blocks.push_back(found->second.block);
  }
  if (blocks.empty()) return;
  log_.write(recording::PacketAired{workload::digest_text(as_aired_), block_count_});
  const auto [first, last] = std::ranges::minmax(blocks);
  log_.write(recording::ManifestSumAired{block_count_++, first, last});
}

void Tap::take_seal(std::string_view packet, Id id, bool is_sum, recording::Time at) {
  const std::string_view body = packet.substr(kPacketHeader);
  Id first = id;
  std::vector<std::uint8_t> factors;
  std::string bytes;
  if (is_sum) {
    Cursor in(body);
    first.second = static_cast<std::uint32_t>(in.little_endian(4));
    const std::uint64_t seed = id.second | std::uint64_t{id.first} << 32U | std::uint64_t{1} << 40U;
    for (auto left = in.little_endian(1); left > 0; --left)
      factors.push_back(coefficient(seed, first.second + factors.size()));
    bytes = in.take(in.left());
  } else {
    const SealFields seal(body);
    first.second -= seal.part;
    factors.resize(static_cast<std::uint8_t>(seal.parts));
    factors.at(seal.part) = 1;
    bytes = {static_cast<char>(body.size() % 256), static_cast<char>(body.size() / 256)};
    bytes += body;
  }
  const auto [entry, is_new] = blocks_.try_emplace(first);
  OpenBlock& block = entry->second;
  if (is_new) block.number = block_count_++;
  block.last_heard = at;
  log_.write(recording::PacketAired{workload::digest_text(as_aired_), block.number});
  if (is_sum || block.read) parity_bytes_ += packet.size() + kIpAndUdpBytes;
  if (block.read || (!block.mixtures.empty() && block.mixtures.begin()->first.size() != factors.size()))
    return;
  block.mixtures.emplace(factors, bytes);
  if (block.mixtures.size() != factors.size()) return;
  const std::vector<std::string> seals = separate(block.mixtures);
  block.mixtures.erase(factors);
  if (seals.empty()) return;
  block.read = true;
  block.mixtures.clear();
  read_block({.block = block.number, .at = at, .packets_needed = static_cast<std::uint32_t>(seals.size())},
             id.first, seals);
}

void Tap::take_repair(std::string_view packet, Id id, bool is_short, recording::Time at) {
  frame_bytes_[is_short ? "parity" : "repair"] += packet.size() + kIpAndUdpBytes;
  log_.write(recording::PacketAired{workload::digest_text(as_aired_), block_count_});
  log_.write(recording::RepairAired{block_count_++, at,
                                    static_cast<std::uint32_t>(packet.size() - kPacketHeader),
                                    epochs_[id.first], id.second, is_short});
  solver_.take_packet({is_short ? wire::Flow::kShortSums : wire::Flow::kLongSums, id.first, id.second},
                      packet.substr(kPacketHeader), at);
}

void Tap::take_report_row(std::string_view packet, Id id, recording::Time at) {
  ReportRow& row = report_rows_[id];
  row.bytes = packet.substr(kPacketHeader);
  row.packet.block = block_count_++;
  row.packet.at = at;
  log_.write(recording::PacketAired{workload::digest_text(as_aired_), row.packet.block});
  record_if_known(id);
  solver_.take_packet({wire::Flow::kReportRows, id.first, id.second}, packet.substr(kPacketHeader), at);
}

void Tap::expect_report_rows(std::string_view body, std::uint8_t sender, const recording::BlockAired& block) {
  Cursor in(body);
  auto [row_bytes, offset, part] = ReportHeading(in);
  if (!in.sized().empty()) return;
  if (row_bytes == 0) throw std::out_of_range("rows of no size");
  part.is_row = true;
  part.voucher = block.block;
  const std::uint64_t end = part.begin + in.varint();
  for (std::uint32_t number = in.count(); part.begin < end; ++number) {
    in.take(16);
    const Id id(sender, number);
    ReportRow& row = report_rows_[id];
    row.part = part;
    row.packet = {row.packet.block, block.at, 1, block.lineage, block.epoch};
    record_if_known(id);
    part.begin += row_bytes - static_cast<std::uint32_t>((offset + part.begin) % row_bytes);
  }
}

void Tap::record_if_known(Id id) {
  const ReportRow& row = report_rows_.at(id);
  if (!row.part || row.bytes.empty()) return;
  frame_bytes_["reports"] += row.bytes.size();
  log_.write(row.packet);
  log_.write(with_bytes(*row.part, row.bytes));
  report_rows_.erase(id);
}

// The tap loses next to nothing, so it neither solves for a row nor waits for a manifest that is late.
void Tap::take_row(std::string_view packet, Id id, recording::Time at) {
  const std::uint32_t epoch = epochs_[id.first];
  if (run_ && run_->epoch != epoch) end_run();
  const auto announced = announced_.extract(id);
  if (announced) lineage_ = announced.mapped().lineage;
  if (lineage_ == 0) return;
  if (!run_) {
    run_ = {block_count_++, at, 1, lineage_, epoch};
    run_began_ = at;
  }
  run_->at = at;
  // One whose manifest is late may be a sum, and the run stands in for that manifest.
  const recording::VouchedPacket vouched{block_count_++, announced ? announced.mapped().voucher : run_->block,
                                         at};
  log_.write(recording::PacketAired{workload::digest_text(as_aired_), vouched.block});
  if (announced && announced.mapped().is_frame) {
    Cursor frame(packet.substr(kPacketHeader));
    const std::uint64_t kind = frame.little_endian(1);
    frame_bytes_[read_frame(kind, Cursor(frame.sized()), run_frames_)] += packet.size() - kPacketHeader;
    return log_.write(recording::ValuesAired{{vouched}});
  }
  if (announced && !announced.mapped().stream.empty())
    return read_row(streams_[announced.mapped().stream], announced.mapped().row, packet.substr(kPacketHeader),
                    vouched);
  if (announced) parity_bytes_ += packet.size() + kIpAndUdpBytes;
  log_.write(recording::SumAired{vouched});
}

void Tap::read_row(BulkStream& stream, std::uint64_t number, std::string_view row,
                   recording::VouchedPacket packet) {
  Cursor in(row);
  const std::size_t first_frame = in.little_endian(2);
  PartOfFrame part;
  if (auto start = stream.starts.extract(number)) {
    part = std::move(start.mapped());
  } else if (first_frame != 0) {
    stream.rests[number] = {std::string(in.take(first_frame == kNoFrameBegins ? in.left() : first_frame)),
                            {packet}};
    if (first_frame == kNoFrameBegins) return;
  }
  for (PartOfFrame more{std::string(in.take(in.left())), {packet}};;) {
    part.bytes += more.bytes;
    part.rows.push_back(more.rows.front());
    read_frames(part);
    if (part.bytes.empty()) return;
    auto rest = stream.rests.extract(++number);
    if (!rest) break;
    more = std::move(rest.mapped());
  }
  stream.starts[number] = std::move(part);
}

void Tap::read_frames(PartOfFrame& part) {
  constexpr std::size_t kShortestFrame = 4;
  while (!part.bytes.empty() && part.bytes.front() != 0) {
    if (part.bytes.size() < kShortestFrame) return;
    Cursor frame(part.bytes);
    const std::uint64_t kind = frame.little_endian(1);
    const std::size_t size = frame.varint();
    if (size > frame.left()) return;
    const std::string use = read_frame(kind, Cursor(frame.take(size)), run_frames_);
    frame_bytes_[use] += size;
    if (revalidates(use)) log_.write(recording::ValuesAired{part.rows});
    part.rows = {part.rows.back()};
    part.bytes.erase(0, part.bytes.size() - frame.left());
  }
  part.bytes.clear();
}

void Tap::end_run() {
  if (run_) log_.write(*std::exchange(run_, std::nullopt));
  for (const recording::Event& frame : std::exchange(run_frames_, {})) log_.write(frame);
}

void Tap::read_manifest(std::string_view body, std::uint8_t sender, const recording::BlockAired& block) {
  Cursor in(body);
  const std::string streams = std::to_string(block.epoch) + '.' + std::to_string(in.varint()) + '.';
  in.varint();
  std::map<std::uint64_t, std::uint64_t> next_rows;
  for (std::uint32_t left = in.count(); left > 0; --left) {
    std::uint64_t& row = next_rows[in.varint()];
    row = in.varint();
    for (int of_window = 0; of_window < 5; ++of_window) in.varint();
  }
  std::uint32_t number = in.count();
  for (std::uint32_t left = in.count(); left > 0; --left) {
    const std::uint64_t role = in.varint();
    Announced& packet = announced_[{sender, number++}] = {block.lineage, block.block};
    if (next_rows.contains(role))
      packet = {block.lineage, block.block, streams + std::to_string(role), next_rows[role]++};
    packet.is_frame = role < kStreams && !next_rows.contains(role);
    in.take(role < kStreams ? 16 : 20);
  }
}

void Tap::read_block(recording::BlockAired block, std::uint8_t sender,
                     const std::vector<std::string>& seals) {
  const SealFields first(seals.front());
  block.lineage = first.lineage;
  epochs_[sender] = block.epoch = first.epoch;
  std::string frame_bytes;
  for (const std::string& seal : seals) frame_bytes += SealFields(seal).payload;
  std::vector<recording::Event> frames;
  std::vector<std::string_view> reports;
  for (Cursor payload(frame_bytes); payload.more();) {
    const std::uint64_t kind = payload.little_endian(1);
    const std::string_view body = payload.sized();
    const std::string use = read_frame(kind, Cursor(body), frames);
    frame_bytes_[use] += body.size();
    if (kind == kReport) reports.push_back(body);
    if (kind == kManifest) read_manifest(body, sender, block);
    block.revalidates = block.revalidates || revalidates(use);
  }
  log_.write(block);
  for (const recording::Event& frame : frames) log_.write(frame);
  for (const std::string_view report : reports) expect_report_rows(report, sender, block);
  if (!block.revalidates) solver_.take_block(frame_bytes, sender, block);
}

void Tap::finish(recording::AirTotals totals) {
  end_run();
  totals.unreadable = unreadable_;
  auto uses = frame_bytes_;
  uses["parity"] += parity_bytes_;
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
