"""The client's side of TLS 1.3 with a pre-shared key, which Python's own module cannot do before 3.13."""

import ctypes
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_size_t, c_void_p
from typing import Any

TLS_1_3, AES_128_GCM_SHA256 = 0x0304, b"\x13\x01"
IDENTITY = b"fablock"
WANT_READ = 2
PIECE = 1 << 16

OfferKey = CFUNCTYPE(c_int, c_void_p, c_void_p, POINTER(c_char_p), POINTER(c_size_t), POINTER(c_void_p))
_library = ctypes.CDLL("libssl.so.3")


def _make(name: str, *arguments: object) -> c_void_p:
    function = _library[name]
    function.restype = c_void_p
    return c_void_p(function(*arguments))


class Tls:
    """It does no I/O, so that a drill can forge what it sends."""

    def __init__(self, key: bytes) -> None:
        def offer(_ssl: int, _digest: int, identity: Any, size: Any, session: Any) -> int:
            made = _make("SSL_SESSION_new")
            _library.SSL_SESSION_set1_master_key(made, key, c_size_t(len(key)))
            _library.SSL_SESSION_set_cipher(made, _make("SSL_CIPHER_find", self._ssl, AES_128_GCM_SHA256))
            _library.SSL_SESSION_set_protocol_version(made, TLS_1_3)
            identity[0], size[0], session[0] = IDENTITY, len(IDENTITY), made
            return 1

        self._offer = OfferKey(offer)
        self._ssl = _make("SSL_new", _make("SSL_CTX_new", _make("TLS_client_method")))
        self._arrived, self._leaving = (_make("BIO_new", _make("BIO_s_mem")) for _ in range(2))
        _library.SSL_set_bio(self._ssl, self._arrived, self._leaving)
        _library.SSL_set_ciphersuites(self._ssl, b"TLS_AES_128_GCM_SHA256")
        _library.SSL_set_psk_use_session_callback(self._ssl, self._offer)
        _library.SSL_set_connect_state(self._ssl)
        self.open(b"")

    def is_ready(self) -> bool:
        return bool(_library.SSL_is_init_finished(self._ssl) and _library.SSL_session_reused(self._ssl))

    def seal(self, plain: bytes = b"") -> bytes:
        """What the handshake has to say comes first."""
        if plain:
            _library.SSL_write(self._ssl, plain, len(plain))
        piece, sealed = ctypes.create_string_buffer(PIECE), b""
        while (size := _library.BIO_read(self._leaving, piece, PIECE)) > 0:
            sealed += piece.raw[:size]
        return sealed

    def open(self, sealed: bytes) -> bytes:
        _library.BIO_write(self._arrived, sealed, len(sealed))
        _library.ERR_clear_error()
        piece, plain = ctypes.create_string_buffer(PIECE), b""
        while (size := _library.SSL_read(self._ssl, piece, PIECE)) > 0:
            plain += piece.raw[:size]
        if not plain and _library.SSL_get_error(self._ssl, size) != WANT_READ:
            raise ConnectionError("the server ended the TLS session, or its bytes are not authentic")
        return plain
