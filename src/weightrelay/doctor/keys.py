"""A role's certificates and keys, as they lie on this host."""

import datetime
from collections.abc import Iterator
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.x509.oid import NameOID

from weightrelay.config import Cluster
from weightrelay.doctor.findings import Finding
from weightrelay.errors import BadConfig, Corrupt
from weightrelay.net.keyring import SIGNERS, Keyring, Role

_NOTICE = datetime.timedelta(days=30)
_ROTATE = "rotate the keys, as docs/security.md says"


def check_keys(cluster: Cluster, role: Role) -> Iterator[Finding]:
    if (folder := cluster.keys_dir) is None:
        advice = "make keys with `weightrelay init`, unless the network is trusted"
        yield Finding("certificate", "warn", "there is none, so nothing is encrypted", advice)
        return
    copy = f"copy keys/trust and keys/{role} to {folder}, for the node's user to read"
    try:
        keys = Keyring(cluster, role)
    except BadConfig as error:
        yield Finding("certificate", "fail", str(error).rpartition(":")[0], copy)
        return
    yield _check_certificate(folder / role / "tls.pem", folder / "trust/ca.pem", role, copy)
    if role in SIGNERS:
        yield _check_certificate(
            folder / role / "etcd.pem", folder / "trust/etcd-ca.pem", role, copy
        )
        verify = keys.verify_store if role is Role.STORE else keys.verify_trainer
        try:
            verify(b"", keys.sign(b""))
        except Corrupt:
            yield Finding("signing key", "fail", f"trust/{role}.pub doesn't list it", copy)
    if exposed := [str(path) for path in (folder / role).glob("[!.]*") if _is_open(path)]:
        advice = f"run `chmod o= {' '.join(exposed)}`"
        yield Finding("permissions", "fail", "any user may read or change its keys", advice)
    if (authority := folder / "authority").exists():
        yield Finding("permissions", "warn", f"{authority} can make any key", "keep it offline")


def _is_open(path: Path) -> bool:
    return bool(path.stat().st_mode & 0o006)


def _check_certificate(path: Path, trusted: Path, role: Role, copy: str) -> Finding:
    certificate = x509.load_pem_x509_certificate(path.read_bytes())
    authorities = x509.load_pem_x509_certificates(trusted.read_bytes())
    units = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    if (found := str(units[0].value) if units else "stranger") != role:
        return Finding("certificate", "fail", f"{path} is a {found}'s, not a {role}'s", copy)
    if not (issuers := [each for each in authorities if _has_issued(each, certificate)]):
        return Finding("certificate", "fail", f"{trusted} doesn't vouch for {path}", copy)
    end = min(certificate.not_valid_after_utc, issuers[0].not_valid_after_utc)
    left = end - datetime.datetime.now(datetime.UTC)
    if left.days < 0:
        advice = f"set this host's clock if it is wrong, or {_ROTATE}"
        return Finding("certificate", "fail", f"{path} expired on {end:%F}", advice)
    if left < _NOTICE:
        return Finding("certificate", "warn", f"{path} expires on {end:%F}", _ROTATE)
    return Finding("certificate", "ok", f"{role}/{path.name} is trusted, and valid until {end:%F}")


def _has_issued(authority: x509.Certificate, certificate: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True
