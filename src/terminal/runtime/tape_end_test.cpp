#include "terminal/runtime/tape_end.h"

#include <gtest/gtest.h>

#include <set>

namespace kestrel::runtime {
namespace {

/// The numbers that follow the place which it finds for the last `count`.
std::vector<std::uint64_t> last_numbers_of(const std::set<TapeId>& tape, std::uint64_t count) {
  TapeEnd end;
  for (int questions = 0; !end.is_found(); ++questions) {
    if (questions > 40) throw std::logic_error("it asks too often");
    const auto next = tape.upper_bound(end.question());
    end.take(next == tape.end() ? std::nullopt : std::optional(*next));
  }
  const TapeId place = end.before_last(count);
  std::vector<std::uint64_t> numbers;
  for (auto next = tape.upper_bound(place); next != tape.end(); ++next) numbers.push_back(next->number);
  EXPECT_TRUE(numbers.empty() || numbers.front() == place.number + 1) << "it would report a loss";
  return numbers;
}

TEST(TapeEnd, IsFoundWhereverTheTapeStartsAndItsLineagesChange) {
  for (const std::uint64_t first : {1, 2, 1000}) {
    std::set<TapeId> tape;
    for (std::uint64_t size = 0; size < 70; ++size) {
      for (const std::uint64_t count : {0, 1, 5, 33, 100}) {
        std::vector<std::uint64_t> wanted;
        for (std::uint64_t at = size - std::min(size, count); at < size; ++at) wanted.push_back(first + at);
        ASSERT_EQ(last_numbers_of(tape, count), wanted) << first << ' ' << size << ' ' << count;
      }
      tape.insert({5 + 4 * (size / 30), first + size});
    }
  }
}

}  // namespace
}  // namespace kestrel::runtime
