// A board has a BoardHead, an edition for each block of the table's words, those words, the table's
// characters, and then the description, which is the rest of the answer in the socket's encoding.
#include "terminal/sharing/board_layout.h"

#include "base/os/clock.h"
#include "terminal/runtime/translate.h"

namespace kestrel::sharing {
namespace {

constexpr std::size_t kBlockBytes = 256;

/// The members of a stamp that change with each version.
struct MovingStamp {
  std::uint64_t version;
  Timestamp time;
  Duration age;
  BootTime given;
  Duration max_age;
};

struct BoardShape {
  std::uint32_t rows;
  std::uint16_t columns;
  std::size_t characters;
  std::size_t description;

  bool operator==(const BoardShape&) const = default;
};

struct BoardHead {
  /// Odd during a write. It starts at random, so that no edition of another board passes for one of this.
  std::atomic<std::uint64_t> edition;
  std::uint64_t outline_edition;  ///< The last that changed more than the words and the moving stamp.
  bool has_answer;
  Warrant warrant;
  MovingStamp stamp;
  BoardShape shape;
};

auto moving_members(auto& stamp) {
  return std::tie(stamp.version, stamp.time, stamp.age, stamp.given, stamp.max_age);
}

/// Keeps a board's bytes between the two looks at its edition. ThreadSanitizer takes no fence, and cannot see
/// that two mappings are of the same memory anyway.
void fence(std::memory_order order) {
#ifdef __SANITIZE_THREAD__
  std::atomic_signal_fence(order);
#else
  std::atomic_thread_fence(order);
#endif
}

std::size_t block_editions_bytes(std::size_t word_bytes) {
  return (word_bytes + kBlockBytes - 1) / kBlockBytes * sizeof(std::uint64_t);
}

Bytes description_of(const Answer& answer) {
  const auto& [stamp, fields, records, more, route, left_out, table, places] = answer;
  Answer rest{stamp, fields, {}, more, route, left_out};
  const MovingStamp none{};
  moving_members(rest.stamp) = moving_members(none);
  rest.stamp.basis.born = {};  // A guest works it out.
  Bytes bytes;
  Writer out(bytes);
  put(out, rest);
  return bytes;
}

std::size_t bytes_on_board(const RecordTable& table, ByteView description) {
  const std::size_t words = table.words().size_bytes();
  return sizeof(BoardHead) + block_editions_bytes(words) + words + table.characters().size() +
         description.size();
}

/// Moves `place` past the bytes, and says whether they differ from what was there. Equal ones are not
/// written, so that they stay in the readers' processor caches.
bool overwrite(std::uint8_t*& place, ByteView bytes) {
  const bool differs = !std::equal(bytes.begin(), bytes.end(), place);
  if (differs) std::memcpy(place, bytes.data(), bytes.size());
  place += bytes.size();
  return differs;
}

void write_body(BoardHead& head, std::uint8_t* body, const RecordTable& table, ByteView description,
                std::uint64_t edition) {
  const ByteView words(reinterpret_cast<const std::uint8_t*>(table.words().data()),
                       table.words().size_bytes());
  auto* block_editions = reinterpret_cast<std::uint64_t*>(body);
  std::uint8_t* place = body + block_editions_bytes(words.size());
  for (std::size_t at = 0; at < words.size(); at += kBlockBytes) {
    if (overwrite(place, words.subspan(at, std::min(kBlockBytes, words.size() - at))))
      block_editions[at / kBlockBytes] = edition;
  }
  const BoardShape shape{static_cast<std::uint32_t>(table.rows()),
                         static_cast<std::uint16_t>(table.columns()), table.characters().size(),
                         description.size()};
  bool is_new_outline = std::exchange(head.shape, shape) != shape;
  is_new_outline |= overwrite(place, as_bytes(table.characters()));
  is_new_outline |= overwrite(place, description);
  if (!is_new_outline) return;
  head.outline_edition = edition;
  std::memset(body, 0, block_editions_bytes(words.size()));
}

/// Out of line, to keep the usual read within a few lines of the processor's cache.
[[gnu::noinline]] void copy_whole(Reader body, BoardShape shape, Answer& copy) {
  const std::size_t word_bytes = RecordTable::words_for(shape.rows, shape.columns) * sizeof(std::int64_t);
  body.raw(block_editions_bytes(word_bytes));
  const ByteView words = body.raw(word_bytes);
  const ByteView characters = body.raw(shape.characters);
  RecordTable table = std::exchange(copy.table, {});
  get(body, copy);
  copy.records.clear();
  table.assign(shape.rows, shape.columns, words.data(), as_text(characters));
  copy.table = std::move(table);
}

void copy_changed_blocks(Reader body, std::uint64_t held, std::span<std::byte> words) {
  Reader block_editions(body.raw(block_editions_bytes(words.size())));
  const ByteView newest = body.raw(words.size());
  for (std::size_t at = 0; at < words.size(); at += kBlockBytes) {
    if (block_editions.fixed<std::uint64_t>() > held)
      std::memcpy(&words[at], &newest[at], std::min(kBlockBytes, words.size() - at));
  }
}

/// Calls `change` with the board's head and the new edition.
void make_edition(const Mapping& board, const auto& change) {
  auto& head = board.head<BoardHead>();
  const std::uint64_t last = head.edition != 0 ? head.edition.load() : random_secret() / 4 * 2;
  head.edition = last + 1;
  fence(std::memory_order_release);
  change(head, last + 2);
  head.edition = last + 2;
}

}  // namespace

std::size_t board_bytes_for(const Answer& answer) {
  constexpr std::size_t kPage = 4096;
  const std::size_t bytes = bytes_on_board(answer.table, description_of(answer));
  return (bytes + bytes / 4 + kPage) / kPage * kPage;
}

bool write_board(const Mapping& board, const Warranted& given) {
  const Bytes description = description_of(given.answer);
  const bool fits = bytes_on_board(given.answer.table, description) <= board.bytes().size();
  make_edition(board, [&](BoardHead& head, std::uint64_t edition) {
    head.has_answer = fits;
    if (!fits) return;
    head.warrant = given.warrant;
    moving_members(head.stamp) = moving_members(given.answer.stamp);
    write_body(head, board.bytes().data() + sizeof head, given.answer.table, description, edition);
  });
  return fits;
}

void empty_board(const Mapping& board) {
  make_edition(board, [](BoardHead& head, std::uint64_t) { head.has_answer = false; });
}

[[gnu::hot, gnu::flatten]] std::uint64_t read_board(const Mapping& board, const Bulletin& bulletin,
                                                    std::uint64_t held, Warrant& warrant, Answer& copy) try {
  const auto& head = board.head<const BoardHead>();
  const std::uint64_t edition = head.edition;
  if (edition % 2 != 0 || !head.has_answer) return 0;
  warrant = head.warrant;
  if (warrant.floor != bulletin.editions.floor) return 0;
  if (warrant.revocations != bulletin.editions.revocations) return 0;
  // A Reader stays within its bounds whatever it reads, so it may read bytes that are changing.
  const Reader body(board.bytes().subspan(sizeof head));
  if (head.outline_edition <= held && held <= edition) {
    copy_changed_blocks(body, held, std::as_writable_bytes(copy.table.words()));
  } else {
    copy_whole(body, head.shape, copy);
  }
  moving_members(copy.stamp) = moving_members(head.stamp);
  fence(std::memory_order_acquire);
  if (head.edition != edition) return 0;
  if (runtime::to_boot_time(os::local_now()) - copy.stamp.given > kBoardLife) return 0;
  return edition;
} catch (const FormatError&) {
  return 0;
}

}  // namespace kestrel::sharing
