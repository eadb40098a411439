#include "codec/spare_blocks.h"

#include <array>

namespace kestrel {
namespace {

constexpr std::size_t kStep = 64;
constexpr std::size_t kSizes = 24;
constexpr std::size_t kMostOfASize = 160;
constexpr std::size_t kMostBytes = 256 * 1024;

class Spares {
 public:
  Spares() = default;
  Spares(const Spares&) = delete;
  Spares& operator=(const Spares&) = delete;
  ~Spares() {
    for (Stack& stack : stacks_) {
      while (stack.count > 0) delete[] stack.blocks[--stack.count];
    }
  }

  std::uint8_t* take(std::size_t heap) {
    Stack* stack = stack_for(heap);
    if (stack == nullptr || stack->count == 0) return nullptr;
    bytes_ -= heap;
    return stack->blocks[--stack->count];
  }

  bool keep(std::uint8_t* block, std::size_t heap) {
    Stack* stack = stack_for(heap);
    if (stack == nullptr || stack->count * heap > kMostBytes / 12 || stack->count == kMostOfASize ||
        bytes_ + heap > kMostBytes)
      return false;
    bytes_ += heap;
    stack->blocks[stack->count++] = block;
    return true;
  }

 private:
  struct Stack {
    std::size_t count = 0;
    std::array<std::uint8_t*, kMostOfASize> blocks{};
  };
  Stack* stack_for(std::size_t heap) {
    return heap % kStep == 0 && heap / kStep < kSizes ? &stacks_[heap / kStep] : nullptr;
  }

  std::array<Stack, kSizes> stacks_;
  std::size_t bytes_ = 0;
};

thread_local Spares spares;

}  // namespace

std::uint8_t* take_block(std::size_t heap) {
  if (heap == 0) return nullptr;
  std::uint8_t* spare = spares.take(heap);
  return spare != nullptr ? spare : new std::uint8_t[heap - kHeapHeaderBytes];
}

void give_back_block(std::uint8_t* block, std::size_t heap) {
  if (block != nullptr && !spares.keep(block, heap)) delete[] block;
}

}  // namespace kestrel
