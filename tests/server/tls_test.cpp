// Only a holder of the secret gets through a handshake, whatever else it has.
#include "wire/tls.hpp"

#include <openssl/ssl.h>

#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail::word;

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

// An ordinary TLS endpoint that has no key, and a certificate that it has signed itself.
Owned<SSL> make_stranger(Side side) {
  const Owned<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Owned<X509> certificate(X509_new(), X509_free);
  X509_set_pubkey(certificate.get(), key.get());
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -60);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const Owned<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  Owned<SSL> stranger(SSL_new(context.get()), SSL_free);
  EXPECT_EQ(SSL_use_cert_and_key(stranger.get(), certificate.get(), key.get(), nullptr, 1), 1);
  SSL_set_bio(stranger.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  side == Side::client ? SSL_set_connect_state(stranger.get()) : SSL_set_accept_state(stranger.get());
  return stranger;
}

TEST(Tls, RefusesAServerOrAClientThatHasACertificateAndNoSecret) {
  for (const Side side : {Side::client, Side::server}) {
    Tls ours(side, Tls::derive_key("the secret"));
    const Owned<SSL> stranger = make_stranger(side == Side::client ? Side::server : Side::client);
    const auto exchange = [&] {
      Bytes bytes;
      ours.encrypt({}, bytes);
      BIO_write(SSL_get_rbio(stranger.get()), bytes.data(), static_cast<int>(bytes.size()));
      SSL_do_handshake(stranger.get());
      bytes.resize(BIO_ctrl_pending(SSL_get_wbio(stranger.get())));
      BIO_read(SSL_get_wbio(stranger.get()), bytes.data(), static_cast<int>(bytes.size()));
      Bytes plain;
      ours.decrypt(bytes, plain);
    };
    EXPECT_THAT(failure_of([&] { exchange(), exchange(); }), fails_with(Errc::refused, "secret"));
    EXPECT_FALSE(ours.ready());
  }
}

}  // namespace
}  // namespace fablock::test
