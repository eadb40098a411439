#include "terminal/inbox/piece_log.h"

#include <fcntl.h>

#include "base/os/file.h"
#include "format/wire/checksum.h"

namespace kestrel::inbox {
namespace {

/// The block and the number, the bytes, and a checksum of those.
std::size_t record_bytes(const files::Cut& cut) { return 4 + 1 + cut.piece_bytes + sizeof(wire::Checksum); }

std::optional<files::Piece> piece_in(ByteView record) {
  const ByteView checked = record.first(record.size() - sizeof(wire::Checksum));
  if (Reader(record.subspan(checked.size())).fixed<wire::Checksum>() != wire::checksum_of(checked))
    return std::nullopt;
  Reader in(checked);
  return files::Piece{
      .block = in.fixed<std::uint32_t>(), .number = in.fixed<std::uint8_t>(), .bytes = in.rest()};
}

os::Descriptor open_log(const std::filesystem::path& path, int flags) {
  return {open(path.c_str(), flags | O_CLOEXEC, os::kPrivateFile), "cannot open " + path.string()};
}

}  // namespace

PieceLog::PieceLog(std::filesystem::path path, const files::Cut& cut)
    : path_(std::move(path)), cut_(cut), blocks_(cut.blocks) {
  const os::Descriptor file = open_log(path_, O_RDONLY | O_CREAT);
  Bytes record(record_bytes(cut_));
  while (os::read_fully(file, record) == record.size()) {
    const std::optional<files::Piece> piece = piece_in(record);
    if (!piece || !wants(*piece)) break;
    note(*piece);
  }
  resize_file(path_, count_ * record.size());
}

std::uint64_t PieceLog::full_bytes(const files::Cut& cut) { return cut.all_needed() * record_bytes(cut); }

bool PieceLog::wants(const files::Piece& piece) const {
  return piece.block < blocks_.size() && piece.bytes.size() == cut_.piece_bytes &&
         blocks_[piece.block].places.size() < cut_.needed && !blocks_[piece.block].numbers[piece.number];
}

void PieceLog::note(const files::Piece& piece) {
  blocks_[piece.block].numbers.set(piece.number);
  blocks_[piece.block].places.push_back(count_++);
}

void PieceLog::add(const files::Piece& piece) {
  Bytes record;
  Writer out(record);
  out.fixed(piece.block);
  out.fixed(piece.number);
  out.raw(piece.bytes);
  out.fixed(wire::checksum_of(record));
  os::write_fully(open_log(path_, O_WRONLY | O_APPEND), record, path_);
  note(piece);
}

void PieceLog::solve(const std::filesystem::path& target, std::uint64_t size) const {
  const os::Descriptor file = os::open_for_reading(path_);
  os::AtomicFile out(target);
  const std::size_t each = record_bytes(cut_);
  Bytes records(cut_.needed * each);
  for (const Block& block : blocks_) {
    std::vector<files::Piece> pieces;
    for (const std::uint32_t place : block.places) {
      const std::span record = std::span(records).subspan(pieces.size() * each, each);
      const ssize_t count = pread(file.get(), record.data(), each, static_cast<off_t>(place * each));
      const std::optional<files::Piece> piece = count == std::ssize(record) ? piece_in(record) : std::nullopt;
      if (!piece) throw std::system_error(EIO, std::generic_category(), "cannot read " + path_.string());
      pieces.push_back(*piece);
    }
    Bytes solved = files::solve_block(cut_, pieces);
    solved.resize(std::min<std::uint64_t>(solved.size(), size));
    size -= solved.size();
    out.write(solved);
  }
  out.commit();
}

}  // namespace kestrel::inbox
