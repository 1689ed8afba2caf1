"""This module makes and rotates a cluster's keys. See docs/security.md.

Every secret belongs to a numbered *generation*, kept in `authority/`, which no node needs. The
other folders are derived: `trust/` from all generations, and each role's from one of them.
"""

import contextlib
import datetime
import hmac
import ipaddress
import os
import secrets
import shutil
import ssl
import tempfile
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from weightrelay.config import Cluster, split_address
from weightrelay.errors import BadConfig
from weightrelay.net.keyring import (
    KEYED_REPLICAS,
    RETIRED_TRAINER_KEYS,
    SHARED_KEYS,
    SIGNERS,
    TRUSTED_SHARED_KEYS,
    Role,
    hash_api_key,
    hash_shared_key,
    is_endorsement,
    keyed_replicas,
    keys_if_any,
    read_keys,
    replica_folder,
    replica_host_name,
    tls_context,
)
from weightrelay.runtime.writing import output_file, write_at

# No node's clock can be so wrong that it finds a certificate not yet valid.
_VALID_FROM = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_VALID_FOR = datetime.timedelta(days=3650)
# etcd admits anyone whom its certificate authority has signed, so it has a separate authority.
_OF_ETCD = "etcd-ca.pem"
_AUTHORITIES = ("ca.pem", _OF_ETCD)
# This certificate is for testing that etcd no longer admits the old keys.
_RETIRED = "retired-etcd.pem"


class Authority:
    def __init__(self, cluster: Cluster) -> None:
        if cluster.keys_dir is None:
            raise BadConfig("this cluster has no keys: set keys_dir under [security]")
        self._cluster = cluster
        self._folder = cluster.keys_dir
        self._secrets = self._folder / "authority"

    def create(self) -> None:
        if self._folder.exists():
            raise BadConfig(f"{self._folder} exists: keep it, or remove it to start afresh")
        self._secrets.mkdir(0o700, parents=True)
        self.add_generation()
        self.issue()
        self.key_listed_replicas()

    def add_generation(self) -> None:
        """Makes a generation and adds it to `trust/`. All nodes must trust it before any uses
        it."""
        number = max((int(folder.name) for folder in self._secrets.glob("[0-9]*")), default=0) + 1
        self._check_present()
        generations = self._generations() if number > 1 else []
        draft = self._secrets / "draft"
        for name in _AUTHORITIES:
            write_text(draft / name, _Identity.authority(f"{name[:-4]} {secrets.token_hex(8)}").pem)
        for name in (*(f"{signer}.key" for signer in SIGNERS), "api-key"):
            write_text(draft / name, secrets.token_hex(32) + "\n")
        generations.append(draft.rename(self._secrets / str(number)))
        self._write_trust(generations, self._trusted_again())

    def issue(self) -> None:
        """Gives every role credentials of the newest generation, for the hosts now configured."""
        newest = self._generations()[-1]
        ca, etcd_ca = (_Identity.read(newest / name) for name in _AUTHORITIES)
        for role in Role:
            issuer = etcd_ca if role is Role.ETCD else ca
            write_text(self._folder / role / "tls.pem", issuer.issue(role, self._hosts(role)).pem)
        self._write_shared_keys()
        for replica in keyed_replicas(self._folder):
            self._issue_for(replica)
        for role in SIGNERS:
            write_text(self._folder / role / "etcd.pem", etcd_ca.issue(role, []).pem)
            write_text(self._folder / role / "signing.key", (newest / f"{role}.key").read_text())
        write_text(self._folder / "client" / "api-key", (newest / "api-key").read_text())

    def key_listed_replicas(self) -> None:
        """Issues each listed replica a certificate, which its hosts must have from then on."""
        listed = {node.replica for node in self._cluster.workers if node.replica}
        keyed = set(keyed_replicas(self._folder))
        for replica in sorted(listed - keyed):
            if self.is_rotating:
                raise BadConfig(f"{replica} needs a certificate: finish the rotation first")
            self._issue_for(replica)
        if listed != keyed:
            write_text(self._folder / KEYED_REPLICAS, "\n".join([*sorted(listed), ""]), public=True)

    def _issue_for(self, replica: str) -> None:
        ca = _Identity.read(self._generations()[-1] / "ca.pem")
        own = ca.issue(Role.WORKER, [replica_host_name(replica), *self._hosts(Role.WORKER)])
        write_text(self._folder / replica_folder(replica) / "tls.pem", own.pem)
        self._copy_shared_keys_to(replica)

    def _copy_shared_keys_to(self, replica: str) -> None:
        if (shared := self._folder / Role.WORKER / SHARED_KEYS).exists():
            write_text(self._folder / replica_folder(replica) / SHARED_KEYS, shared.read_text())

    def _write_shared_keys(self) -> None:
        """Writes one key of each generation, so workers have one in common during a rotation."""
        keys = _hex_lines(map(_shared_key, self._generations()))
        write_text(self._folder / Role.WORKER / SHARED_KEYS, "".join(keys))

    def name_new_hosts(self) -> None:
        """Reissues certificates if a configured host is in none. Only then are secrets needed."""
        for role in Role:
            for host in self._hosts(role):
                if _Identity.read(self._folder / role / "tls.pem").names(host):
                    continue
                if self.is_rotating:
                    raise BadConfig(f"{host} needs a certificate: finish the rotation first")
                self.issue()

    def _hosts(self, role: Role) -> list[str]:
        cluster = self._cluster
        addresses = {
            Role.STORE: [node.address for node in cluster.stores],
            Role.RELAY: [node.address for node in cluster.relays],
            Role.WORKER: [node.address for node in cluster.workers],
            Role.OPERATOR: [cluster.monitor] if cluster.monitor else [],
            Role.ETCD: cluster.etcd,
        }
        return [split_address(address)[0] for address in addresses.get(role, [])]

    def retire(self, endorsed: Sequence[bytes] = ()) -> None:
        """Distrusts every generation but the newest, and all that they signed unless `endorsed`.

        The log that was asked may not be the log that has the versions. So nothing is destroyed
        that is needed to read them: the trainer's public keys stay in `authority/`.
        """
        self.check_switched()
        *retired, newest = self._generations()
        if retired:
            write_text(self._secrets / _RETIRED, _etcd_client_of(retired[-1]))
            path = self._secrets / RETIRED_TRAINER_KEYS
            keys = (_public_key(it, Role.TRAINER).public_bytes_raw() for it in retired)
            write_text(path, "".join(_hex_lines([*keys_if_any(path), *keys])))
        self._write_trust([newest], endorsed=endorsed)
        self._write_shared_keys()
        for replica in keyed_replicas(self._folder):
            self._copy_shared_keys_to(replica)
        for generation in set(self._folders()) - {newest}:
            shutil.rmtree(generation)

    @property
    def is_rotating(self) -> bool:
        return len(self._generations()) > 1

    def check_switched(self) -> None:
        newest = self._generations()[-1]
        if (self._folder / "client" / "api-key").read_text() != (newest / "api-key").read_text():
            raise BadConfig("the new keys are not in use yet: run `weightrelay rotate switch`")

    def etcd_context(self, generation: int, *, as_if_retired: bool = False) -> ssl.SSLContext:
        """Returns a context for a client of etcd, of the oldest generation (0) or newest (-1)."""
        generations = self._generations()
        trusted = generations[-1:] if as_if_retired else generations
        own = [_Identity.read(each / _OF_ETCD).certificate_pem for each in trusted]
        with tempfile.TemporaryDirectory(dir=self._secrets) as folder:
            identity, authorities = Path(folder, "identity"), Path(folder, "authorities")
            identity.write_text(_etcd_client_of(generations[generation]))
            authorities.write_text("".join(own + self._added_by_the_operator(_OF_ETCD)))
            return tls_context(ssl.PROTOCOL_TLS_CLIENT, identity, authorities)

    def retired_etcd_context(self) -> ssl.SSLContext | None:
        """Returns a context with the last retired keys, if `authority/` can be read here."""
        if not os.access(path := self._secrets / _RETIRED, os.R_OK):
            return None
        return tls_context(ssl.PROTOCOL_TLS_CLIENT, path, self._folder / "trust" / _OF_ETCD)

    def newest_trainer_key(self) -> Ed25519PublicKey:
        return _public_key(self._generations()[-1], Role.TRAINER)

    def _check_present(self) -> None:
        if not self._secrets.is_dir():
            raise BadConfig(
                f"{self._secrets} is not here: bring it back, or run this where `init` ran"
            )

    def _generations(self) -> list[Path]:
        """Returns the trusted generations. A copy of `authority/` may include retired ones."""
        folders, path = self._folders(), self._folder / "trust" / "ca.pem"
        if not path.exists():
            return folders
        trusted = path.read_text()
        current = [
            it for it in folders if _Identity.read(it / path.name).certificate_pem in trusted
        ]
        if not current:
            raise BadConfig(
                f"{self._secrets} has none of the keys that {path} trusts: get its newest copy"
            )
        return current

    def _folders(self) -> list[Path]:
        self._check_present()
        return sorted(self._secrets.glob("[0-9]*"), key=lambda folder: int(folder.name))

    def _added_by_the_operator(self, name: str) -> list[str]:
        """Returns the authorities that the operator has added, as for an etcd that is shared."""
        own = [_Identity.read(each / name).certificate for each in self._folders()]
        with contextlib.suppress(FileNotFoundError, ValueError):
            held = x509.load_pem_x509_certificates((self._folder / "trust" / name).read_bytes())
            pem = serialization.Encoding.PEM
            return [each.public_bytes(pem).decode() for each in held if each not in own]
        return []

    def _trusted_again(self) -> list[bytes]:
        """Returns retired keys that the operator has put back. Only `retire` may drop them."""
        trusted = keys_if_any(self._folder / "trust" / f"{Role.TRAINER}.pub")
        return [key for key in keys_if_any(self._secrets / RETIRED_TRAINER_KEYS) if key in trusted]

    def _write_trust(
        self, generations: list[Path], retired: Sequence[bytes] = (), endorsed: Sequence[bytes] = ()
    ) -> None:
        """Writes `trust/`. It keeps every endorsement, which a retired key couldn't make again."""
        before = keys_if_any(self._folder / "trust" / f"{Role.TRAINER}.pub")
        endorsed = [*filter(is_endorsement, before), *endorsed]

        def publish(name: str, parts: Iterable[str]) -> None:
            write_text(self._folder / "trust" / name, "".join(parts), public=True)

        for name in _AUTHORITIES:
            own = [_Identity.read(each / name).certificate_pem for each in generations]
            publish(name, own + (self._added_by_the_operator(name) if name == _OF_ETCD else []))
        for signer in SIGNERS:
            keys = (_public_key(each, signer).public_bytes_raw() for each in generations)
            lines = (*retired, *keys, *endorsed) if signer is Role.TRAINER else keys
            publish(f"{signer}.pub", _hex_lines(lines))
        api_keys = ((each / "api-key").read_text().strip() for each in generations)
        publish("api-keys.sha256", (hash_api_key(key).hex() + "\n" for key in api_keys))
        shared = _hex_lines(hash_shared_key(_shared_key(each)) for each in generations)
        write_text(self._folder / TRUSTED_SHARED_KEYS, "".join(shared), public=True)


@dataclass(frozen=True)
class _Identity:
    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def read(cls, path: Path) -> "_Identity":
        key = serialization.load_pem_private_key(path.read_bytes(), None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        return cls(key, x509.load_pem_x509_certificate(path.read_bytes()))

    @classmethod
    def authority(cls, label: str) -> "_Identity":
        key, name = ec.generate_private_key(ec.SECP256R1()), _name(label)
        only_certificates = x509.KeyUsage(
            False, False, False, False, False, True, False, False, False
        )
        draft = (
            _draft(name, key, issuer=name)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(only_certificates, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        )
        return cls(key, draft.sign(key, hashes.SHA256()))

    def issue(self, role: Role, hosts: Iterable[str]) -> "_Identity":
        key = ec.generate_private_key(ec.SECP256R1())
        names = dict.fromkeys([role.host_name, "localhost", "127.0.0.1", *hosts])
        uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        draft = (
            _draft(_name(role), key, issuer=self.certificate.subject)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.SubjectAlternativeName(map(_host, names)), critical=False)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .add_extension(issuer_key, critical=False)
        )
        return _Identity(key, draft.sign(self.key, hashes.SHA256()))

    def names(self, host: str) -> bool:
        names = self.certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        return _host(host) in names.value

    @property
    def certificate_pem(self) -> str:
        return self.certificate.public_bytes(serialization.Encoding.PEM).decode()

    @property
    def pem(self) -> str:
        """Returns certificate and key together, so that one rename of a file replaces both."""
        key = self.key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )
        return self.certificate_pem + key.decode()


def _draft(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, issuer: x509.Name
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder(
            issuer_name=issuer,
            subject_name=subject,
            public_key=key.public_key(),
            serial_number=x509.random_serial_number(),
        )
        .not_valid_before(_VALID_FROM)
        .not_valid_after(datetime.datetime.now(datetime.UTC) + _VALID_FOR)
    )


def _name(unit: str) -> x509.Name:
    """Returns a name with no common name, which etcd's gateway would take for a user's."""
    parts = {NameOID.ORGANIZATION_NAME: "weightrelay", NameOID.ORGANIZATIONAL_UNIT_NAME: str(unit)}
    return x509.Name([x509.NameAttribute(oid, value) for oid, value in parts.items()])


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _etcd_client_of(generation: Path) -> str:
    return _Identity.read(generation / _OF_ETCD).issue(Role.OPERATOR, []).pem


def _public_key(generation: Path, signer: Role) -> Ed25519PublicKey:
    [seed] = read_keys(generation / f"{signer}.key")
    return Ed25519PrivateKey.from_private_bytes(seed).public_key()


def _shared_key(generation: Path) -> bytes:
    seed = (generation / f"{Role.TRAINER}.key").read_bytes()
    return hmac.digest(seed, SHARED_KEYS.encode(), "sha256")


def _hex_lines(lines: Iterable[bytes]) -> list[str]:
    return [line.hex() + "\n" for line in dict.fromkeys(lines)]


def write_text(path: Path, text: str, *, public: bool = False) -> None:
    path.parent.mkdir(0o755 if public else 0o700, exist_ok=True)
    with output_file(path) as fd:
        os.fchmod(fd, 0o644 if public else 0o600)
        write_at(fd, text.encode(), 0)
