#include "tools/loader/reply_reader.h"

#include <hiredis/hiredis.h>

#include <span>
#include <sstream>

#include "base/record/batch.h"
#include "server/loads/turns.h"

namespace kestrel::loader {
namespace {

/// Far more than any reply to what a load asks.
constexpr std::size_t kMostReplyBytes = 64 << 20;

std::string_view text_of(const redisReply& reply) { return {reply.str, reply.len}; }

void throw_any_error(const redisReply& reply) {
  for (const redisReply* element : std::span(reply.element, reply.elements)) throw_any_error(*element);
  if (reply.type != REDIS_REPLY_ERROR) return;
  const std::string text(text_of(reply));
  std::string code;
  std::string second_word;
  std::istringstream(text) >> code >> second_word;
  if (code == "COMMITTED") return;  // A load needs no receipt.
  if (code == "TRYAGAIN" && second_word == kTooLargeCode) throw TooLargeForNow(text);
  if (code == "TRYAGAIN" || text.starts_with("ERR max number of clients")) throw TemporaryError(text);
  const std::string refused = "the server refused: " + text;
  if (code == "CONFLICT") throw Conflict(refused);
  if (code == "NORUN") throw NoRun("the feed has been restored, or has forgotten this load's run");
  if (second_word == kTooLargeCode) throw TooLarge(refused);
  if (second_word == loads::kOutdatedCode) throw TurnTaken(refused);
  throw Refusal(refused);
}

}  // namespace

std::size_t Reply::size() const {
  if (reply_->type != REDIS_REPLY_ARRAY) throw FormatError("the server's reply is not an array");
  return reply_->elements;
}

Reply Reply::operator[](std::size_t index) const {
  if (index >= size()) throw FormatError("the server's reply is too short");
  return Reply({reply_, reply_->element[index]});
}

std::optional<std::string_view> Reply::text() const {
  if (reply_->type == REDIS_REPLY_NIL) return std::nullopt;
  if (reply_->type != REDIS_REPLY_STRING) throw FormatError("the server's reply is not a string");
  return text_of(*reply_);
}

ReplyReader::ReplyReader(std::function<void(std::string&)> receive)
    : receive_(std::move(receive)), reader_(redisReaderCreate(), redisReaderFree) {
  if (!reader_) throw std::bad_alloc();
}

Reply ReplyReader::next() {
  void* parsed = nullptr;
  for (std::size_t received = 0; redisReaderGetReply(reader_.get(), &parsed) == REDIS_OK;) {
    if (parsed != nullptr) {
      const std::shared_ptr<const redisReply> reply(static_cast<redisReply*>(parsed), freeReplyObject);
      throw_any_error(*reply);
      return Reply(reply);
    }
    if (received > kMostReplyBytes) throw FormatError("the server's reply is too long");
    std::string bytes;
    receive_(bytes);
    received += bytes.size();
    redisReaderFeed(reader_.get(), bytes.data(), bytes.size());
  }
  throw FormatError(std::string("the server does not speak RESP: ") + reader_->errstr);
}

}  // namespace kestrel::loader
