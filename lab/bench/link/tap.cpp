#include "lab/bench/link/tap.h"

#include <isa-l/erasure_code.h>

namespace kestrel::lab::link {
namespace {

constexpr std::size_t kPacketHeader = 20;
constexpr std::size_t kNoFrameBegins = 0xFFFF;
constexpr std::uint64_t kReport = 1;
constexpr std::uint64_t kManifest = 9;
constexpr std::uint32_t kStreams = 3;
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

recording::RepairAnnounced read_repair(Cursor body) {
  // Three numbers name the streams, and three give each one's window.
  for (int number = 0; number < 9; ++number) body.varint();
  recording::RepairAnnounced announced{.first_number = body.count()};
  for (std::uint32_t left = body.count(); left > 0; --left) {
    announced.sections.push_back(body.count());
    body.varint();
    body.take(16);
  }
  announced.among_rows = body.varint() == 1;
  return announced;
}

/// Gives the frame's use of the air.
std::string read_frame(std::uint64_t kind, Cursor body, std::vector<recording::Event>& events) {
  enum : std::uint8_t { kPage = 2, kRows, kModel, kWindow, kHistory, kBeacon, kRepair };
  switch (kind) {
    case kReport:
      read_report(body, events);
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
    case kManifest:
      return "manifests";
    default:
      return "other";
  }
}

bool revalidates(const std::string& use) {
  return use != "reports" && use != "beacon" && use != "models" && use != "repair" && use != "manifests";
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
  if (run_ && at - run_began_ > kLongestRun) end_run();
  if (at < next_sweep_) return;
  next_sweep_ = at + std::chrono::seconds(1);
  std::erase_if(blocks_, [at](const auto& entry) { return at - entry.second.last_heard > kBlockLife; });
  std::erase_if(report_rows_, [at](const auto& entry) { return at - entry.second.packet.at > kBlockLife; });
}

void Tap::take_packet(std::string_view packet, recording::Time at) {
  Cursor header(packet);
  header.take(4);
  if (header.little_endian(1) != 4) throw std::out_of_range("another format");
  header.take(4);
  const auto epoch = static_cast<std::uint32_t>(header.little_endian(4));
  const auto number = static_cast<std::uint32_t>(header.little_endian(3));
  const std::uint64_t traffic = header.little_endian(1);
  const auto needed = static_cast<std::uint32_t>(header.little_endian(1));
  header.take(1);
  const std::size_t index = header.little_endian(1);
  if (traffic == 0 && needed == 0) return take_report_row(packet, epoch, number, at);
  if (traffic == 2) return take_repair(packet, {.at = at, .epoch = epoch, .number = number});
  if (needed == 0) return take_row(packet, epoch, number, at);
  if (index >= needed) parity_bytes_ += packet.size() + kIpAndUdpBytes;

  const std::string identity = std::string(packet.substr(5, 13)) + std::to_string(packet.size());
  const auto [entry, is_new] = blocks_.try_emplace(identity);
  OpenBlock& block = entry->second;
  if (is_new) block.number = block_count_++;
  block.last_heard = at;
  log_.write(recording::PacketAired{workload::digest_text(packet), block.number});
  if (block.read) return;
  block.shards.emplace(index, packet.substr(kPacketHeader));
  if (block.shards.size() < needed) return;
  const std::string bytes = rebuild(block.shards);
  block.read = true;
  block.shards.clear();
  read_block({.block = block.number, .at = at, .packets_needed = needed, .epoch = epoch}, bytes);
}

void Tap::take_repair(std::string_view packet, recording::RepairAired repair) {
  frame_bytes_["repair"] += packet.size() + kIpAndUdpBytes;
  log_.write(recording::PacketAired{workload::digest_text(packet), block_count_});
  repair.block = block_count_++;
  repair.bytes = static_cast<std::uint32_t>(packet.size() - kPacketHeader);
  log_.write(repair);
  solver_.take_packet(wire::block_id(repair.epoch, wire::Traffic::kRepair, repair.number),
                      packet.substr(kPacketHeader), repair.at);
}

void Tap::take_report_row(std::string_view packet, std::uint32_t epoch, std::uint32_t number,
                          recording::Time at) {
  ReportRow& row = report_rows_[{epoch, number}];
  row.bytes = packet.substr(kPacketHeader);
  row.packet.block = block_count_++;
  row.packet.at = at;
  log_.write(recording::PacketAired{workload::digest_text(packet), row.packet.block});
  record_if_known({epoch, number});
  solver_.take_packet(wire::block_id(epoch, wire::Traffic::kReport, number), packet.substr(kPacketHeader),
                      at);
}

void Tap::expect_report_rows(std::string_view body, const recording::BlockAired& block) {
  Cursor in(body);
  auto [row_bytes, offset, part] = ReportHeading(in);
  if (!in.sized().empty()) return;
  if (row_bytes == 0) throw std::out_of_range("rows of no size");
  part.is_row = true;
  part.voucher = block.block;
  const std::uint64_t end = part.begin + in.varint();
  for (std::uint32_t number = in.count(); part.begin < end; ++number) {
    in.take(16);
    const std::pair id(block.epoch, number % (1U << 24U));
    ReportRow& row = report_rows_[id];
    row.part = part;
    row.packet = {row.packet.block, block.at, 1, block.lineage, block.epoch};
    record_if_known(id);
    part.begin += row_bytes - static_cast<std::uint32_t>((offset + part.begin) % row_bytes);
  }
}

void Tap::expect_recent_sums(const recording::RepairAnnounced& frame, const recording::BlockAired& block) {
  for (std::uint32_t place = 0; frame.among_rows && place < frame.sections.size(); ++place) {
    const std::pair id(block.epoch, (frame.first_number + place) % (1U << 24U));
    report_rows_[id].is_sum = true;
    report_rows_[id].packet.at = block.at;
    record_if_known(id);
  }
}

void Tap::record_if_known(std::pair<std::uint32_t, std::uint32_t> id) {
  const ReportRow& row = report_rows_.at(id);
  if ((!row.part && !row.is_sum) || row.bytes.empty()) return;
  frame_bytes_[row.is_sum ? "parity" : "reports"] += row.bytes.size();
  if (row.is_sum) {
    log_.write(recording::RepairAired{row.packet.block, row.packet.at,
                                      static_cast<std::uint32_t>(row.bytes.size()), id.first, id.second,
                                      true});
  } else {
    log_.write(row.packet);
    log_.write(with_bytes(*row.part, row.bytes));
  }
  report_rows_.erase(id);
}

// The tap loses next to nothing, so it neither solves for a row nor waits for a manifest that is late.
void Tap::take_row(std::string_view packet, std::uint32_t epoch, std::uint32_t number, recording::Time at) {
  if (run_ && run_->epoch != epoch) end_run();
  const auto announced = announced_.extract({epoch, number});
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
  log_.write(recording::PacketAired{workload::digest_text(packet), vouched.block});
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
  if (number != stream.next_row) {
    if (first_frame == kNoFrameBegins) return;
    stream.frames.clear();
    in.take(first_frame);
  }
  stream.next_row = number + 1;
  if (stream.frames.empty()) stream.rows.clear();
  stream.rows.push_back(packet);
  stream.frames += in.take(in.left());
  constexpr std::size_t kShortestFrame = 4;
  while (!stream.frames.empty() && stream.frames.front() != 0) {
    if (stream.frames.size() < kShortestFrame) return;
    Cursor frame(stream.frames);
    const std::uint64_t kind = frame.little_endian(1);
    const std::size_t size = frame.varint();
    if (size > frame.left()) return;
    const std::string use = read_frame(kind, Cursor(frame.take(size)), run_frames_);
    frame_bytes_[use] += size;
    if (revalidates(use)) log_.write(recording::ValuesAired{stream.rows});
    stream.rows = {packet};
    stream.frames.erase(0, stream.frames.size() - frame.left());
  }
  stream.frames.clear();
}

void Tap::end_run() {
  if (run_) log_.write(*std::exchange(run_, std::nullopt));
  for (const recording::Event& frame : std::exchange(run_frames_, {})) log_.write(frame);
}

void Tap::read_manifest(std::string_view body, const recording::BlockAired& block) {
  Cursor in(body);
  const std::string sender = std::to_string(block.epoch) + '.' + std::to_string(in.varint()) + '.';
  in.varint();
  std::array<std::uint64_t, kStreams> next_rows{};
  for (std::uint64_t& row : next_rows) {
    row = in.varint();
    for (int of_window = 0; of_window < 5; ++of_window) in.varint();
  }
  std::uint32_t number = in.count();
  for (std::uint32_t left = in.count(); left > 0; --left) {
    const std::uint64_t role = in.varint();
    Announced& packet = announced_[{block.epoch, number++ % (1U << 24U)}] = {block.lineage, block.block};
    if (role < kStreams)
      packet = {block.lineage, block.block, sender + std::to_string(role), next_rows[role]++};
    if (role >= kStreams) in.take(4);
    in.take(16);
  }
}

void Tap::read_block(recording::BlockAired block, std::string_view bytes) {
  Cursor seal(bytes);
  seal.take(64);
  block.lineage = seal.little_endian(8);
  seal.take(8);
  const std::size_t length = seal.little_endian(4);
  seal.take(1);
  const std::uint64_t flags = seal.little_endian(1);
  seal.take(flags % 2 * 96 + flags / 2 % 2 * 16);
  const std::string_view frame_bytes = seal.take(length);
  std::vector<recording::Event> frames;
  std::vector<std::string_view> reports;
  for (Cursor payload(frame_bytes); payload.more();) {
    const std::uint64_t kind = payload.little_endian(1);
    const std::string_view body = payload.sized();
    const std::string use = read_frame(kind, Cursor(body), frames);
    frame_bytes_[use] += body.size();
    if (kind == kReport) reports.push_back(body);
    if (kind == kManifest) read_manifest(body, block);
    block.revalidates = block.revalidates || revalidates(use);
  }
  log_.write(block);
  for (const recording::Event& frame : frames) log_.write(frame);
  for (const std::string_view report : reports) expect_report_rows(report, block);
  for (const recording::Event& frame : frames) {
    if (const auto* sums = std::get_if<recording::RepairAnnounced>(&frame)) expect_recent_sums(*sums, block);
  }
  if (!block.revalidates) solver_.take_block(frame_bytes, block);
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
