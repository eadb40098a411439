// Finds the alert that closes a TLS session, ahead of the session itself. It owns no socket.
#pragma once

#include <openssl/ssl.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string_view>

#include "base/record/bytes.h"

namespace kestrel::resp {

/// TLS 1.3 hides a record's type and may pad it, so only deciphering tells an alert from data. The session
/// does that no faster than commands are taken, and this keeps none of them. Safe to call from any thread.
class TlsAlertFinder {
 public:
  /// Every session of that context must then be followed.
  static void prepare(SSL_CTX* context);
  /// Call before its handshake.
  void follow(SSL* session);

  /// Takes all that the client sends, in order.
  void take(ByteView bytes);
  /// A record that cannot be deciphered counts too, since it will end the session.
  [[nodiscard]] bool has_found() const { return found_; }

 private:
  void take_secret(const SSL* session, std::string_view line);
  void read_records();
  void decipher(ByteView record);
  /// HKDF-Expand-Label of RFC 8446, from the present secret.
  [[nodiscard]] Bytes expand(std::string_view label, std::size_t size) const;
  void use_secret(Bytes secret);

  std::mutex mutex_;
  Bytes unread_;
  std::atomic<bool> found_ = false;
  bool shows_types_ = false;     ///< It is TLS 1.2.
  bool past_handshake_ = false;  ///< Whose records are under another secret.
  const EVP_CIPHER* cipher_ = nullptr;
  const EVP_MD* hash_ = nullptr;
  Bytes secret_;
  Bytes first_nonce_;
  std::uint64_t records_ = 0;  ///< Under this secret.
  std::size_t key_update_bytes_ = 0;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace kestrel::resp
