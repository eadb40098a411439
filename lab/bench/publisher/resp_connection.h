// A pipelining RESP connection, on hiredis.
#pragma once

#include <hiredis/hiredis.h>

#include <functional>
#include <memory>
#include <span>

#include "base/os/udp_address.h"
#include "base/record/basics.h"

namespace kestrel::lab::publisher {

/// Spells a command onto the end of `out`.
void append_command(std::string& out, std::span<const std::string_view> words);
inline void append_command(std::string& out, std::initializer_list<std::string_view> words) {
  append_command(out, {words.begin(), words.size()});
}

inline std::string_view text_of(const redisReply& reply) { return {reply.str, reply.len}; }

class RespConnection {
 public:
  /// Does not wait for the server.
  explicit RespConnection(const os::UdpAddress& server);

  void queue(std::string_view commands) { unsent_ += commands; }
  /// Whether the kernel has taken all that was queued.
  [[nodiscard]] bool has_room() const { return unsent_.empty(); }
  /// Sends what it can, waits up to `timeout` for the server, and hands over the replies that have come.
  /// With `has_more`, room to send ends the wait too. Gives false once the connection is lost.
  bool exchange(Duration timeout, const std::function<void(const redisReply&)>& on_reply,
                bool has_more = false);
  /// Whether any byte has left for the server.
  [[nodiscard]] bool has_sent() const { return has_sent_; }

 private:
  bool send_some();

  os::Descriptor socket_;
  std::unique_ptr<redisReader, decltype(&redisReaderFree)> reader_{redisReaderCreate(), redisReaderFree};
  std::string unsent_;
  std::size_t sent_ = 0;  ///< Of `unsent_`.
  std::string received_ = std::string(std::size_t{16} * 1024, '\0');
  bool has_sent_ = false;
};

}  // namespace kestrel::lab::publisher
