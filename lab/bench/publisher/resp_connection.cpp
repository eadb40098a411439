#include "lab/bench/publisher/resp_connection.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <charconv>

namespace kestrel::lab::publisher {

void append_command(std::string& out, std::span<const std::string_view> words) {
  constexpr std::size_t kLongestFraming = 25;
  std::size_t most = kLongestFraming;
  for (const std::string_view word : words) most += word.size() + kLongestFraming;
  const std::size_t begin = out.size();
  out.resize(begin + most);
  char* end = &out[begin];
  const auto end_line = [&end] { end = std::copy_n("\r\n", 2, end); };
  const auto append_count = [&](char mark, std::size_t count) {
    *end++ = mark;
    end = std::to_chars(end, out.data() + out.size(), count).ptr;
    end_line();
  };
  append_count('*', words.size());
  for (const std::string_view word : words) {
    append_count('$', word.size());
    end = std::ranges::copy(word, end).out;
    end_line();
  }
  out.resize(end - out.data());
}

RespConnection::RespConnection(const os::UdpAddress& server)
    : socket_(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot open a socket") {
  os::set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1, "delay");
  const sockaddr_in address = server.to_socket_address();
  // A failure shows at the first exchange.
  std::ignore = connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

bool RespConnection::send_some() {
  if (unsent_.empty()) return true;
  const ssize_t count = send(socket_.get(), &unsent_[sent_], unsent_.size() - sent_, MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  has_sent_ = true;
  sent_ += count;
  if (sent_ > unsent_.size() / 2) unsent_.erase(0, std::exchange(sent_, 0));
  return true;
}

bool RespConnection::exchange(Duration timeout, const std::function<void(const redisReply&)>& on_reply,
                              bool has_more) {
  const bool writable = send_some();
  pollfd ready{socket_.get(), static_cast<std::int16_t>(has_room() && !has_more ? POLLIN : POLLIN | POLLOUT)};
  const auto whole = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec span{whole.count(), (timeout - whole).count()};
  ppoll(&ready, 1, &span, nullptr);
  while (true) {
    const ssize_t count = recv(socket_.get(), received_.data(), received_.size(), 0);
    if (count <= 0) return writable && count < 0 && errno == EAGAIN;
    redisReaderFeed(reader_.get(), received_.data(), count);
    for (void* parsed = nullptr;;) {
      if (redisReaderGetReply(reader_.get(), &parsed) != REDIS_OK) return false;
      if (parsed == nullptr) break;
      const std::unique_ptr<void, decltype(&freeReplyObject)> reply(parsed, freeReplyObject);
      on_reply(*static_cast<const redisReply*>(parsed));
    }
  }
}

}  // namespace kestrel::lab::publisher
