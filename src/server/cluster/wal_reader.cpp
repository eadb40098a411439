#include "server/cluster/wal_reader.h"

#include <fmt/format.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <utility>

#include "server/cluster/etcd_disk.pb.h"
#include "server/cluster/mapped_file.h"

namespace kestrel::cluster {

namespace {

constexpr std::size_t kSectorBytes = 512;
constexpr std::size_t kLengthBytes = 8;

template <typename Message>
Message parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw FormatError("a record cannot be parsed");
  }
  return message;
}

/// CRC-32C. ISA-L takes no const pointer.
std::uint32_t extend_checksum(std::uint32_t checksum, std::string& data) {
  return ~crc32_iscsi(reinterpret_cast<std::uint8_t*>(data.data()), static_cast<int>(data.size()), ~checksum);
}

/// etcd writes into zeroed space, so a write that lost power part way leaves a sector of zeros.
bool is_torn(ByteView record, std::size_t offset) {
  while (!record.empty()) {
    const ByteView sector = record.first(std::min(record.size(), kSectorBytes - offset % kSectorBytes));
    if (std::ranges::all_of(sector, [](std::uint8_t byte) { return byte == 0; })) return true;
    offset += sector.size();
    record = record.subspan(sector.size());
  }
  return false;
}

class WalReader {
 public:
  explicit WalReader(WalContents& contents) : contents_(contents) {}

  /// Each record follows a word that holds its length in 56 bits, and its padding in the next three.
  void read_file(ByteView file, bool is_last) {
    for (Reader in(file); in.remaining() >= kLengthBytes;) {
      const auto word = in.fixed<std::uint64_t>();
      const ByteView rest = file.last(in.remaining());
      if (word == 0) return check_end(rest);
      const std::size_t length = word & ((std::uint64_t{1} << 56U) - 1);
      const std::size_t padded = length + ((word >> 56U) & 7U);
      if (padded % kLengthBytes != 0) throw FormatError("a record's padding is damaged");
      if (padded > in.remaining() && is_last) return check_end(rest);
      const std::size_t offset = file.size() - in.remaining();
      const ByteView record = in.raw(padded);
      const std::optional<std::uint32_t> before = checksum_;
      try {
        accept(parse<disk::WalRecord>(as_text(record.first(length))));
      } catch (const FormatError&) {
        checksum_ = before;
        if (is_last && is_torn(record, offset)) return check_end(rest);
        throw;
      }
    }
  }

 private:
  /// The word before a record has no checksum, and a wrong one can look like the log's end. The record states
  /// its length too: it is a type, a checksum and sized data, each after a tag.
  void check_end(ByteView rest) const {
    // etcd names a log only once its first records are on the disk.
    if (!checksum_) throw FormatError("the first record is damaged");
    std::uint64_t stated = 0;
    std::string data;
    try {
      Reader in(rest);
      for (int field = 0; field < 4; ++field) stated = in.varint();
      in.varint();
      data = as_text(in.raw(in.varint()));
    } catch (const FormatError&) {
      return;
    }
    if (!data.empty() && extend_checksum(*checksum_, data) == stated)
      throw FormatError("a record's length is damaged");
  }

  /// One CRC-32C runs over the data of all records. Each file begins by stating it.
  void accept(disk::WalRecord record) {
    if (record.type() == disk::WalRecord::CHECKSUM && !checksum_) checksum_ = record.checksum();
    if (!checksum_ || record.type() == disk::WalRecord::NONE) throw FormatError("a record is out of place");
    std::string& data = *record.mutable_data();
    checksum_ = extend_checksum(*checksum_, data);
    if (checksum_ != record.checksum()) throw FormatError("a record fails its checksum");
    if (record.type() == disk::WalRecord::ENTRY) accept_entry(parse<disk::RaftEntry>(data));
    if (record.type() == disk::WalRecord::STATE)
      contents_.committed_index = parse<disk::RaftState>(data).committed_index();
    if (record.type() == disk::WalRecord::SNAPSHOT) accept_snapshot(parse<disk::WalSnapshot>(data));
  }

  void accept_entry(disk::RaftEntry entry) {
    auto& entries = contents_.entries;
    while (!entries.empty() && entries.back().index >= entry.index()) entries.pop_back();
    auto& changes = contents_.membership_changes;
    changes.erase(changes.lower_bound(entry.index()), changes.end());
    if (entry.changes_membership()) changes[entry.index()] = std::exchange(*entry.mutable_data(), {});
    entries.push_back({entry.index(), std::move(*entry.mutable_data())});
    contents_.last_term = entry.term();
    contents_.last_index = entry.index();
  }

  /// One that a leader sent replaces all before it, even entries with higher indexes.
  void accept_snapshot(const disk::WalSnapshot& snapshot) {
    if (snapshot.index() > contents_.snapshot_index) {
      contents_.snapshot_index = snapshot.index();
      contents_.snapshot_term = snapshot.term();
    }
    if (snapshot.term() <= contents_.last_term && snapshot.index() <= contents_.last_index) return;
    contents_.entries.clear();
    contents_.membership_changes.clear();
    contents_.last_term = snapshot.term();
    contents_.last_index = snapshot.index();
  }

  WalContents& contents_;
  std::optional<std::uint32_t> checksum_;
};

}  // namespace

WalContents read_wal(const std::filesystem::path& folder) {
  std::set<std::filesystem::path> files;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    if (file.path().extension() == ".wal") files.insert(file.path());
  }
  WalContents contents;
  WalReader reader(contents);
  for (const std::filesystem::path& file : files) {
    try {
      reader.read_file(MappedFile(file).bytes(), file == *files.rbegin());
    } catch (const FormatError& error) {
      contents.damage = file.string() + ": " + error.what();
      break;
    }
  }
  if (files.empty()) contents.damage = folder.string() + " is empty";
  return contents;
}

std::optional<std::set<std::uint64_t>> read_snapshot_voters(const std::filesystem::path& folder,
                                                            const WalContents& wal) {
  if (wal.snapshot_index == 0) return std::set<std::uint64_t>();
  const auto path = folder / fmt::format("{:016x}-{:016x}.snap", wal.snapshot_term, wal.snapshot_index);
  try {
    auto file = parse<disk::SnapshotFile>(as_text(MappedFile(path).bytes()));
    if (file.snapshot().empty() || extend_checksum(0, *file.mutable_snapshot()) != file.checksum())
      return std::nullopt;
    const auto snapshot = parse<disk::RaftSnapshot>(file.snapshot());
    const auto& voters = snapshot.metadata().configuration().voters();
    return std::set<std::uint64_t>(voters.begin(), voters.end());
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace kestrel::cluster
