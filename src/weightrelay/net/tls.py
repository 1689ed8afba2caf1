"""This module gives the pump mutual TLS 1.3, through the OpenSSL that comes inside `cryptography`.

That OpenSSL is on every machine that can install this package, needs no headers, and is updated by
`pip`. pyOpenSSL uses the same binding. journal/pump.md compares the other choices.
"""

import os
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.hazmat.bindings.openssl.binding import Binding

_FFI: Any = Binding.ffi
_LIB: Any = Binding.lib


def _address_of(pointer: object) -> int:
    return int(_FFI.cast("uintptr_t", pointer))


def _made(pointer: Any) -> Any:
    if not pointer:
        raise OSError("no memory for TLS")
    return pointer


# These are in the order of `OpenSsl` in native/pump.h.
_NAMES = ("SSL_read", "SSL_write", "SSL_do_handshake", "SSL_get_error")
FUNCTIONS = tuple(
    _address_of(getattr(_LIB, name))
    for name in (*_NAMES, "BIO_read", "BIO_write", "BIO_get_mem_data", "ERR_clear_error")
)


class Peer(NamedTuple):
    """This is what the other end's certificate says."""

    authority: bytes
    role: str
    names: tuple[str, ...] = ()  # These are host names.


class Context:
    """This context is for both ends. Each must show a certificate from a trusted authority."""

    def __init__(self, identity: Path, authorities: Path) -> None:
        self.pointer = it = _FFI.gc(_made(_LIB.SSL_CTX_new(_LIB.TLS_method())), _LIB.SSL_CTX_free)
        required = _LIB.SSL_VERIFY_PEER | _LIB.SSL_VERIFY_FAIL_IF_NO_PEER_CERT
        _LIB.SSL_CTX_set_verify(it, required, _FFI.NULL)
        # A resumed session would outlive the trust that it rested on.
        _LIB.SSL_CTX_set_options(it, _LIB.SSL_OP_NO_TICKET)
        _LIB.SSL_CTX_set_session_cache_mode(it, _LIB.SSL_SESS_CACHE_OFF)
        own = os.fsencode(identity)
        results = {
            _LIB.SSL_CTX_set_min_proto_version(it, _LIB.TLS1_3_VERSION),
            _LIB.SSL_CTX_use_certificate_chain_file(it, own),
            _LIB.SSL_CTX_use_PrivateKey_file(it, own, _LIB.SSL_FILETYPE_PEM),
            _LIB.SSL_CTX_load_verify_locations(it, os.fsencode(authorities), _FFI.NULL),
        }
        _LIB.ERR_clear_error()
        if results != {1}:
            raise ValueError(f"{identity.name} or {authorities.name} is malformed")
        trusted = x509.load_pem_x509_certificates(authorities.read_bytes())
        self.authorities = {each.subject.public_bytes() for each in trusted}


class Session:
    """This is one connection's TLS state, over memory buffers. With no context it is plaintext."""

    def __init__(self, context: Context | None, server_name: str | None) -> None:
        """Makes a session. A client gives the name that the server's certificate must have."""
        self._bios, self._ssl = (_new_bio(), _new_bio()), _FFI.NULL
        if context:
            self._ssl = it = _FFI.gc(_made(_LIB.SSL_new(context.pointer)), _LIB.SSL_free)
            for bio in self._bios:
                _FFI.gc(bio, None)  # OpenSSL now frees them along with the session.
            _LIB.SSL_set_bio(it, *self._bios)
            if server_name is None:
                _LIB.SSL_set_accept_state(it)
            else:
                name = server_name.encode()
                _made(_LIB.X509_VERIFY_PARAM_set1_host(_LIB.SSL_get0_param(it), name, len(name)))
                _LIB.SSL_set_connect_state(it)
        self.addresses = tuple(map(_address_of, (self._ssl, *self._bios)))

    def peer(self) -> Peer | None:
        """Returns the peer. Call it after the handshake, and while no thread reads, since a late
        ticket replaces the session."""
        if not self._ssl:
            return None
        shown = _FFI.gc(_made(_LIB.SSL_get_peer_certificate(self._ssl)), _LIB.X509_free)
        bio, start = _new_bio(), _FFI.new("char **")
        _made(_LIB.i2d_X509_bio(bio, shown))
        size_bytes = _LIB.BIO_get_mem_data(bio, start)
        certificate = x509.load_der_x509_certificate(_FFI.buffer(start[0], size_bytes)[:])
        units = certificate.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)
        lists = (
            it.value for it in certificate.extensions if it.oid == x509.SubjectAlternativeName.oid
        )
        names = tuple(name for it in lists for name in it.get_values_for_type(x509.DNSName))
        return Peer(certificate.issuer.public_bytes(), str(units[-1].value) if units else "", names)


def _new_bio() -> Any:
    return _FFI.gc(_made(_LIB.BIO_new(_LIB.BIO_s_mem())), _LIB.BIO_free)
