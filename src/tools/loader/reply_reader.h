// Reads a server's RESP 2 replies, with hiredis.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/record/basics.h"
#include "tools/loader/server_socket.h"

struct redisReader;
struct redisReply;

namespace kestrel::loader {

/// A server's answer that asking again would not change.
class Refusal : public InputError {
 public:
  using InputError::InputError;
};

/// The batch's number has committed with other commands.
class Conflict : public Refusal {
 public:
  using Refusal::Refusal;
};

/// The feed does not know the batch's run, as after a restore.
class NoRun : public Refusal {
 public:
  using Refusal::Refusal;
};

/// Another load has taken one of the batch's turns since this one looked.
class TurnTaken : public Refusal {
 public:
  using Refusal::Refusal;
};

/// The batch may pass in smaller parts.
class TooLarge : public Refusal {
 public:
  using Refusal::Refusal;
};

/// The same while the log is slow.
class TooLargeForNow : public TemporaryError {
 public:
  using TemporaryError::TemporaryError;
};

/// A reply or one of its elements. Asking for a shape that it does not have throws FormatError.
class Reply {
 public:
  explicit Reply(std::shared_ptr<const redisReply> reply) : reply_(std::move(reply)) {}

  /// Of an array.
  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] Reply operator[](std::size_t index) const;
  /// None for a null. Good while the whole reply lives.
  [[nodiscard]] std::optional<std::string_view> text() const;

 private:
  std::shared_ptr<const redisReply> reply_;
};

class ReplyReader {
 public:
  /// `receive` appends at least one byte to its argument, or throws.
  explicit ReplyReader(std::function<void(std::string&)> receive);

  /// A TRYAGAIN anywhere in the reply is thrown as TemporaryError, any other error but COMMITTED as Refusal,
  /// and what is not RESP as FormatError.
  Reply next();

 private:
  std::function<void(std::string&)> receive_;
  std::unique_ptr<redisReader, void (*)(redisReader*)> reader_;
};

}  // namespace kestrel::loader
