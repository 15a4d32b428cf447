#include "wire/tls.hpp"

#include <dlfcn.h>
#include <link.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <pthread.h>

#include <atomic>
#include <shared_mutex>
#include <thread>
#include <utility>

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace fablock::detail::word {
namespace {

constexpr std::string_view kIdentity = "fablock";
constexpr std::string_view kKeyLabel = "fablock word protocol 3";
constexpr const char* kSuite = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kSuiteId{0x13, 0x01};
// After a failover every peer shakes hands at once, and the larger curves take twenty times as long.
constexpr const char* kGroups = "X25519:P-256";

const unsigned char* raw(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// A handshake takes locks that all of OpenSSL shares, and a child forked meanwhile would find them taken for
// ever. So fork() waits for this one.
constinit std::shared_mutex setting_up;

// Every call of OpenSSL is made under one of these. If another library was the first to use OpenSSL, exit()
// frees it while a peer's threads still run. That waits for their calls, and no more are made afterwards.
class OpenSslUse {
 public:
  OpenSslUse() {
    std::uint32_t seen = state_.load();
    while ((seen & kFreed) == 0 && !state_.compare_exchange_weak(seen, seen + 1)) continue;
    allowed_ = (seen & kFreed) == 0;
  }
  OpenSslUse(const OpenSslUse&) = delete;
  ~OpenSslUse() {
    if (allowed_) --state_;
  }

  bool allowed() const { return allowed_; }
  void require() const {
    if (!allowed_) fail(Errc::unavailable, "the process is exiting, and OpenSSL has been freed");
  }

  static void end_all() {
    for (state_ |= kFreed; state_ != kFreed;) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  static void forget_other_threads() { state_ &= kFreed; }

 private:
  static constexpr std::uint32_t kFreed = 1U << 31;
  static inline constinit std::atomic<std::uint32_t> state_{0};  // The lower bits count the uses.

  bool allowed_;
};

// A child's thread has another number, and so cannot unlock it.
void renew_in_child() {
#ifdef __SANITIZE_THREAD__
  __tsan_mutex_pre_unlock(&setting_up, 0);
  __tsan_mutex_post_unlock(&setting_up, 0);
#endif
  new (&setting_up) std::shared_mutex;
  OpenSslUse::forget_other_threads();
}

[[maybe_unused]] const int made_at_load =
    pthread_atfork([] { setting_up.lock(); }, [] { setting_up.unlock(); }, renew_in_child);

std::string take_reason() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "no reason was given";
}

// The server finds that out, and tells the client by an alert that depends on its version of OpenSSL.
bool shows_another_key(unsigned long error) {
  const int reason = ERR_GET_REASON(error);
  return reason == SSL_R_BINDER_DOES_NOT_VERIFY || reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
         reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR;
}

void require(bool succeeded) {
  if (!succeeded) fail(Errc::system, "OpenSSL failed: ", take_reason());
}

std::string identity_of(const Key& key) {
  return key.name() == Key::kOriginal ? std::string(kIdentity) : text(kIdentity, " ", key.name());
}

Tls::Choice& choice_of(SSL* ssl) { return *static_cast<Tls::Choice*>(SSL_get_app_data(ssl)); }

int session_with_key(SSL* ssl, const Key::Material& key, SSL_SESSION** session) {
  *session = SSL_SESSION_new();
  if (*session != nullptr && SSL_SESSION_set1_master_key(*session, key.data(), key.size()) == 1 &&
      SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kSuiteId.data())) == 1 &&
      SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION) == 1) {
    return 1;
  }
  SSL_SESSION_free(*session);
  return 0;
}

int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity, std::size_t* size,
              SSL_SESSION** session) {
  const Tls::Choice& choice = choice_of(ssl);
  *identity = raw(choice.identity);
  *size = choice.identity.size();
  return session_with_key(ssl, choice.key->material, session);
}

// A name that it lacks gets a random key, so the client learns no more than from a wrong one.
int find_key(SSL* ssl, const unsigned char* identity, std::size_t size, SSL_SESSION** session) try {
  Tls::Choice& choice = choice_of(ssl);
  const std::string_view given(reinterpret_cast<const char*>(identity), size);
  const std::string_view name = size > kIdentity.size() ? given.substr(kIdentity.size() + 1) : Key::kOriginal;
  if (!choice.secret.find(name)) choice.secret.read_again();
  choice.key = choice.secret.find(name);
  if (choice.key) return session_with_key(ssl, choice.key->material, session);
  Key::Material unknown;
  return RAND_bytes(unknown.data(), unknown.size()) == 1 ? session_with_key(ssl, unknown, session) : 0;
} catch (const std::bad_alloc&) {
  return 0;
}

// OpenSSL cannot give back a function that it is to call at the exit. So if this code is in a shared library,
// dlclose() must leave that loaded.
[[maybe_unused]] void stay_loaded() {
  Dl_info place{};
  void* found = nullptr;
  if (dladdr1(&setting_up, &place, &found, RTLD_DL_LINKMAP) == 0 || found == nullptr) return;
  const char* const name =
      static_cast<const link_map*>(found)->l_name;  // It is empty for the program itself.
  if (*name != '\0') dlopen(name, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
}

// A table in a static is closed, and a peer's threads still run, while the process exits. So OpenSSL must not
// be freed then, which only its first caller can ask. If a library was sooner still, it is freed after the
// statics that are made from here on. OpenSSL 4 frees nothing at the exit.
[[gnu::constructor(101)]] void keep_openssl_at_exit() {
#if OPENSSL_VERSION_MAJOR < 4
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  stay_loaded();
  OPENSSL_atexit(OpenSslUse::end_all);
#endif
}

// Never freed either.
SSL_CTX* shared_context() {
  static SSL_CTX* const shared = [] {
    SSL_CTX* const context = SSL_CTX_new(TLS_method());
    require(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(context, kSuite) == 1 &&
            SSL_CTX_set1_groups_list(context, kGroups) == 1 && SSL_CTX_set_num_tickets(context, 0) == 1);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    return context;
  }();
  return shared;
}

int read_from_wire(BIO* bio, char* into, std::size_t most, std::size_t* size) {
  View& arrived = static_cast<Tls::Wire*>(BIO_get_data(bio))->arrived;
  *size = std::min(most, arrived.size());
  if (*size != 0) std::memcpy(into, arrived.data(), *size);
  arrived = arrived.subspan(*size);
  *size == 0 ? BIO_set_retry_read(bio) : BIO_clear_retry_flags(bio);
  return *size == 0 ? 0 : 1;
}

int write_to_wire(BIO* bio, const char* bytes, std::size_t size, std::size_t* written) try {
  BIO_clear_retry_flags(bio);
  put_bytes(*static_cast<Tls::Wire*>(BIO_get_data(bio))->leaving, std::as_bytes(std::span(bytes, size)));
  *written = size;
  return 1;
} catch (const std::bad_alloc&) {
  return 0;
}

long control_wire(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

// Nor is this.
const BIO_METHOD* wire_method() {
  static const BIO_METHOD* const shared = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "fablock");
    require(method != nullptr && BIO_meth_set_read_ex(method, read_from_wire) == 1 &&
            BIO_meth_set_write_ex(method, write_to_wire) == 1 &&
            BIO_meth_set_ctrl(method, control_wire) == 1);
    return method;
  }();
  return shared;
}

void free_connection(SSL* ssl) {
  if (const OpenSslUse use; use.allowed()) SSL_free(ssl);
}

}  // namespace

Key Tls::derive_key(std::string_view secret) {
  const OpenSslUse use;
  use.require();
  const std::shared_lock lock(setting_up);
  shared_context();
  Key::Material key;
  require(HMAC(EVP_sha256(), kKeyLabel.data(), kKeyLabel.size(), raw(secret), secret.size(), key.data(),
               nullptr) != nullptr);
  return Key::named(Key::kOriginal, key);
}

Tls::Tls(Side side, Secret secret) : choice_{std::move(secret)}, ssl_(nullptr, free_connection) {
  if (side == Side::client) choice_.identity = identity_of(choice_.key.emplace(choice_.secret.own_key()));
  const OpenSslUse use;
  use.require();
  const std::shared_lock lock(setting_up);
  ssl_.reset(SSL_new(shared_context()));
  require(ssl_ != nullptr);
  BIO* const bio = BIO_new(wire_method());
  require(bio != nullptr);
  BIO_set_data(bio, &wire_);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  require(SSL_set_app_data(ssl_.get(), &choice_) == 1);
  // With no authority to trust, this turns away a server that shows a certificate in place of the key.
  if (side == Side::client) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  side == Side::client ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
  shake_hands();
}

Tls::~Tls() {
  if (choice_.key) OPENSSL_cleanse(choice_.key->material.data(), choice_.key->material.size());
}

void Tls::fail_for_key() {
  const std::string reason = take_reason();
  const bool is_client = !choice_.identity.empty();
  if (is_client && choice_.secret.own_key() == choice_.key) choice_.secret.read_again();
  if (is_client && choice_.secret.own_key() != choice_.key)
    fail(Errc::unavailable, "its key has been replaced");
  const bool is_named = is_client && choice_.key->name() != Key::kOriginal;
  fail(Errc::refused, "the two ends have different secrets",
       is_named ? text(", or the server has no key named ", choice_.key->name()) : "", " (TLS: ", reason,
       ")");
}

// The caller holds `setting_up`.
void Tls::shake_hands() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return;
  if (result != 1 && shows_another_key(ERR_peek_error())) fail_for_key();
  if (result != 1) {
    fail(Errc::refused, "the TLS handshake failed (", take_reason(),
         "): the OpenSSL configuration of both ends must allow TLS 1.3 with a shared secret, ", kSuite,
         " and one of ", kGroups);
  }
  if (SSL_session_reused(ssl_.get()) != 1) fail(Errc::refused, "the other end did not use the secret");
  ready_ = true;
}

void Tls::decrypt(View sealed, Bytes& plain) {
  if (sealed.empty()) return;
  const OpenSslUse use;
  use.require();
  // After a failure, OpenSSL reads no more.
  wire_.arrived = sealed;
  if (!ready_) {
    const std::shared_lock lock(setting_up);
    shake_hands();
  }
  std::array<std::byte, SSL3_RT_MAX_PLAIN_LENGTH> record;
  for (std::size_t size = 0; ready_ && !wire_.arrived.empty();) {
    // To clear no error takes longer than to decrypt a short message.
    if (ERR_peek_error() != 0) ERR_clear_error();
    if (SSL_read_ex(ssl_.get(), record.data(), record.size(), &size) == 1) {
      put_bytes(plain, View(record).first(size));
    } else if (SSL_get_error(ssl_.get(), 0) != SSL_ERROR_WANT_READ) {
      fail(Errc::unavailable, "bytes were altered on the way (TLS: ", take_reason(), ")");
    }
  }
}

void Tls::encrypt(View plain, Bytes& sealed) {
  put_bytes(sealed, std::exchange(unasked_, {}));
  if (plain.empty()) return;
  const OpenSslUse use;
  use.require();
  std::size_t size = 0;
  wire_.leaving = &sealed;
  const bool written = SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &size) == 1;
  wire_.leaving = &unasked_;
  // The connection has failed already, or this end is out of memory.
  if (!written) fail(Errc::unavailable, "TLS cannot send: ", take_reason());
}

}  // namespace fablock::detail::word
