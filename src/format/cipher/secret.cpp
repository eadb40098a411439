#include "format/cipher/secret.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>

#include "format/wire/keys.h"

namespace kestrel::cipher {
namespace {

void require_success(int result) {
  if (result != 1) throw std::runtime_error("OpenSSL could not run AES-128-CTR");
}

}  // namespace

Secret random_secret() { return derive(wire::random_seed(), "random"); }

Secret read_secret(Reader& in) {
  Secret secret{};
  std::ranges::copy(in.raw(secret.size()), secret.begin());
  return secret;
}

Secret derive(ByteView parent, std::string_view label, std::uint64_t number, ByteView more) {
  Bytes message;
  message.reserve(1 + label.size() + sizeof number + more.size());
  Writer out(message);
  out.text(label);
  out.fixed(number);
  out.raw(more);
  Secret secret{};
  crypto_generichash(secret.data(), secret.size(), message.data(), message.size(), parent.data(),
                     parent.size());
  return secret;
}

Name name_of(const Secret& secret) { return Reader(derive(secret, "name")).fixed<Name>(); }

Secret channel_key(const Secret& weekly, const Secret& common) { return derive(weekly, "key", 0, common); }

Secret stepped(Secret secret, std::uint64_t steps) {
  for (; steps > 0; --steps) secret = derive(secret, "step");
  return secret;
}

Keystream::Keystream(const Secret& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (!context_) throw std::bad_alloc();
  require_success(EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_ctr(), key.data(), nullptr, nullptr));
}

void Keystream::apply(const Counter& counter, ByteView bytes, std::uint8_t* out) {
  int written = 0;
  require_success(EVP_EncryptInit_ex2(context_.get(), nullptr, nullptr, counter.data(), nullptr));
  require_success(
      EVP_EncryptUpdate(context_.get(), out, &written, bytes.data(), static_cast<int>(bytes.size())));
}

}  // namespace kestrel::cipher
