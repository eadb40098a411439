// An owned file descriptor, and the error of a failed system call.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace kestrel::os {

/// Throws std::system_error for errno. `action` reads like "cannot open x".
[[noreturn]] inline void throw_errno(const std::string& action) {
  throw std::system_error(errno, std::generic_category(), action);
}

class Descriptor {
 public:
  Descriptor() = default;
  /// Takes what a system call returned, and throws as throw_errno does if the call failed.
  Descriptor(int number, const std::string& action) : number_(number) {
    if (number < 0) throw_errno(action);
  }
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  [[nodiscard]] int get() const { return number_; }

 private:
  int number_ = -1;
};

}  // namespace kestrel::os
