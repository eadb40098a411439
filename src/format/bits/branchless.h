// Conditions whose parts are all worked out, so that they take no branch.
#pragma once

namespace kestrel::bits {

constexpr bool both(bool one, bool other) { return one & other; }
constexpr bool either(bool one, bool other) { return one | other; }

}  // namespace kestrel::bits
