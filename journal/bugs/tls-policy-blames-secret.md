# tls-policy-blames-secret

State: fixed.

Found by a model, on real processes. [crowds.md](../crowds.md) has the design.

**How it showed.** Where `openssl.cnf` allowed only TLS 1.2, a client with the right secret said that the secrets differed.

**Cause.** Every failed handshake was blamed on the secret.

**Fix.** Only a key that does not verify is. Any other failure gives OpenSSL's reason, and what its configuration must allow.

**Test.** `test_tls_policy_blames_secret`.
