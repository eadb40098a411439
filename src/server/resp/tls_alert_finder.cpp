#include "server/resp/tls_alert_finder.h"

#include <openssl/err.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <string>

namespace kestrel::resp {
namespace {

constexpr std::size_t kRecordHeaderBytes = SSL3_RT_HEADER_LENGTH;
/// That of every suite which `prepare` allows.
constexpr std::size_t kRecordTagBytes = 16;
constexpr std::size_t kRecordNonceBytes = 12;
/// Far more than is read before a sound handshake is over.
constexpr std::size_t kMostBytesBeforeSecret = std::size_t{1} << 20U;

int finder_index() {
  static const int kIndex = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return kIndex;
}

}  // namespace

void TlsAlertFinder::prepare(SSL_CTX* context) {
  SSL_CTX_set_ciphersuites(context,
                           "TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_keylog_callback(context, [](const SSL* session, const char* line) {
    static_cast<TlsAlertFinder*>(SSL_get_ex_data(session, finder_index()))->take_secret(session, line);
  });
}

void TlsAlertFinder::follow(SSL* session) { SSL_set_ex_data(session, finder_index(), this); }

void TlsAlertFinder::take_secret(const SSL* session, std::string_view line) {
  const std::scoped_lock lock(mutex_);
  shows_types_ = SSL_version(session) < TLS1_3_VERSION;
  if (shows_types_) read_records();
  if (!line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  Bytes secret(EVP_MAX_MD_SIZE);
  std::size_t size = 0;
  OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size,
                        std::string(line.substr(line.rfind(' ') + 1)).c_str(), 0);
  secret.resize(size);
  const SSL_CIPHER* suite = SSL_get_current_cipher(session);
  cipher_ = EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(suite));
  hash_ = SSL_CIPHER_get_handshake_digest(suite);
  use_secret(std::move(secret));
  read_records();
}

void TlsAlertFinder::take(ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  if (unread_.size() > kMostBytesBeforeSecret) found_ = true;
  if (found_) return;
  unread_.insert(unread_.end(), bytes.begin(), bytes.end());
  read_records();
}

void TlsAlertFinder::read_records() {
  ByteView rest = unread_;
  while (!found_ && rest.size() >= kRecordHeaderBytes) {
    const std::size_t size = kRecordHeaderBytes + (std::size_t{rest[3]} << 8U) + rest[4];
    const bool is_hidden = rest[0] == SSL3_RT_APPLICATION_DATA && !shows_types_;
    if (rest.size() < size || (is_hidden && secret_.empty())) break;
    if (is_hidden) decipher(rest.first(size));
    if (rest[0] == SSL3_RT_ALERT) found_ = true;
    rest = rest.subspan(size);
  }
  unread_ = Bytes(rest.begin(), rest.end());
}

void TlsAlertFinder::decipher(ByteView record) {
  Bytes nonce = first_nonce_;
  for (std::size_t at = 0; at < sizeof records_; ++at)
    nonce[kRecordNonceBytes - 1 - at] ^= static_cast<std::uint8_t>(records_ >> (8 * at));
  Bytes body(record.begin() + kRecordHeaderBytes, record.end());
  body.resize(std::max(body.size(), kRecordTagBytes));
  const std::size_t size = body.size() - kRecordTagBytes;
  EVP_CIPHER_CTX* context = context_.get();
  int ignored = 0;
  ERR_set_mark();  // The session would take an error of this thread for its own.
  EVP_DecryptInit_ex(context, nullptr, nullptr, nullptr, nonce.data());
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kRecordTagBytes, &body[size]);
  EVP_DecryptUpdate(context, nullptr, &ignored, record.data(), kRecordHeaderBytes);
  EVP_DecryptUpdate(context, body.data(), &ignored, body.data(), static_cast<int>(size));
  const bool is_sound = EVP_DecryptFinal_ex(context, &body[size], &ignored) == 1;
  ERR_pop_to_mark();
  if (!is_sound) {
    found_ = past_handshake_;
    return;
  }
  past_handshake_ = true;
  ++records_;
  body.resize(size);
  while (!body.empty() && body.back() == 0) body.pop_back();
  if (body.empty() || body.back() == SSL3_RT_ALERT) found_ = true;
  if (found_ || body.back() != SSL3_RT_HANDSHAKE) return;
  // A client that has no certificate sends no other such message. It may come in parts.
  constexpr std::size_t kKeyUpdateBytes = 5;
  key_update_bytes_ += body.size() - 1;
  if (key_update_bytes_ >= kKeyUpdateBytes) use_secret(expand("traffic upd", secret_.size()));
}

Bytes TlsAlertFinder::expand(std::string_view label, std::size_t size) const {
  const std::string name = "tls13 " + std::string(label);
  Bytes info;
  Writer out(info);
  out.fixed<std::uint8_t>(0);
  out.fixed(static_cast<std::uint8_t>(size));
  out.text(name);
  out.text("");
  out.fixed<std::uint8_t>(1);  // No result is longer than the first block.
  Bytes block(EVP_MAX_MD_SIZE);
  HMAC(hash_, secret_.data(), static_cast<int>(secret_.size()), info.data(), info.size(), block.data(),
       nullptr);
  block.resize(size);
  return block;
}

void TlsAlertFinder::use_secret(Bytes secret) {
  secret_ = std::move(secret);
  records_ = key_update_bytes_ = 0;
  first_nonce_ = expand("iv", kRecordNonceBytes);
  const Bytes key = expand("key", static_cast<std::size_t>(EVP_CIPHER_get_key_length(cipher_)));
  EVP_DecryptInit_ex(context_.get(), cipher_, nullptr, key.data(), nullptr);
}

}  // namespace kestrel::resp
