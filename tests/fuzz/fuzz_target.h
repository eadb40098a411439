// What each fuzzer defines, and a way to carry several messages in one input.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::fuzz {

/// Valid inputs to start from. They are made by the shipped encoders, so they follow the formats as those
/// move.
std::vector<Bytes> seeds();
/// May refuse the input with an InputError, unless it is a seed. Anything else that it throws is a finding.
void try_input(ByteView input);

/// Each piece follows its length in two bytes. Splitting never fails: a last piece may be cut short.
void append_piece(Bytes& input, ByteView piece);
std::vector<ByteView> pieces_of(ByteView input);

/// For a rule that must hold whatever the input.
inline void insist(bool condition, const char* rule) {
  if (!condition) throw std::logic_error(rule);
}

}  // namespace kestrel::fuzz
