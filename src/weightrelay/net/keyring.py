"""This module holds one role's credentials, and the keys that it trusts. See docs/security.md.

While a `Client` is open, changes on disk are reloaded, so keys are rotated without a restart.
"""

import asyncio
import contextlib
import hashlib
import os
import ssl
import zlib
from collections.abc import Iterable, Mapping, Sequence
from enum import StrEnum
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from weightrelay.codec.envelope import Opened, unsigned
from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, Corrupt
from weightrelay.net import tls
from weightrelay.net.signatures import are_surely_signed_by
from weightrelay.runtime.retries import Trouble
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import DaemonThread

_RECHECK_S = 1.0
_HUNG_S = 3.0  # A read of the keys counts as one more failure each time this much passes.
_ENDORSEMENT_BYTES = 32 + 64


class Role(StrEnum):
    TRAINER = "trainer"
    STORE = "store"
    RELAY = "relay"
    WORKER = "worker"
    OPERATOR = "operator"  # This role may look, export, and run the monitor.
    PROMETHEUS = "prometheus"  # This role may only look.
    ETCD = "etcd"

    @property
    def host_name(self) -> str:
        """Returns the name in each of the role's certificates, by which a client checks the
        role."""
        return f"{self}.weightrelay"


SIGNERS = (Role.TRAINER, Role.STORE)  # These two are also the only ones that may reach etcd.

KEYED_REPLICAS = "trust/replicas"  # This lists the replicas whose hosts have their own certificate.
SHARED_KEYS = "shared.key"  # Every worker has this file, and no client does.
TRUSTED_SHARED_KEYS = "trust/shared-keys.sha256"
RETIRED_TRAINER_KEYS = "retired-trainer.pub"  # This file is in `authority/`.
_RETIRED_ADVICE = f" (if that key was retired too soon, see {RETIRED_TRAINER_KEYS} in the manual)"


def keyed_replicas(folder: Path) -> list[str]:
    with contextlib.suppress(FileNotFoundError):
        return (folder / KEYED_REPLICAS).read_text().split()
    return []


def replica_folder(replica: str) -> str:
    return f"replica-{replica}"


def replica_host_name(replica: str) -> str:
    """Returns the host name in a replica's certificate. It is a hash, since a replica's own name
    need not be a valid host name."""
    return f"{hashlib.sha256(replica.encode()).hexdigest()[:32]}.replica.weightrelay"


class _Loaded:
    def __init__(self, folder: Path, role: Role, replica: str | None) -> None:
        self.replica_names = {it: replica_host_name(it) for it in keyed_replicas(folder)}
        is_keyed = replica is not None and replica in self.replica_names
        own = folder / (replica_folder(str(replica)) if is_keyed else role)
        trust = folder / "trust"
        self.client = tls_context(ssl.PROTOCOL_TLS_CLIENT, own / "tls.pem", trust / "ca.pem")
        self.identity = hashlib.sha256((own / "tls.pem").read_bytes()).digest()
        self.server = tls_context(ssl.PROTOCOL_TLS_SERVER, own / "tls.pem", trust / "ca.pem")
        # Callers without a certificate come only for a worker's rollouts, and the monitor's page.
        is_public = role in (Role.WORKER, Role.OPERATOR)
        self.server.verify_mode = ssl.CERT_OPTIONAL if is_public else ssl.CERT_REQUIRED
        self.server.num_tickets = 0  # A resumed session would outlive the trust that it rested on.
        self.client.minimum_version = self.server.minimum_version = ssl.TLSVersion.TLSv1_3
        self.authorities = [ca["subject"] for ca in self.client.get_ca_certs()]
        self.channel = tls.Context(own / "tls.pem", trust / "ca.pem")
        self.etcd = self.signing_key = None
        if role in SIGNERS:
            self.etcd = tls_context(
                ssl.PROTOCOL_TLS_CLIENT, own / "etcd.pem", trust / "etcd-ca.pem"
            )
            [seed] = read_keys(own / "signing.key")
            self.signing_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_keys = {
            signer: [
                Ed25519PublicKey.from_public_bytes(line)
                for line in read_keys(trust / f"{signer}.pub")
                if not is_endorsement(line)
            ]
            for signer in SIGNERS
        }
        # Earlier releases made neither file. A retired key may stay in the first file, since
        # `trust/` may be all that is copied after `retire`.
        shared = keys_if_any(own / SHARED_KEYS)
        hashes = self._shared_key_hashes = keys_if_any(folder / TRUSTED_SHARED_KEYS)
        self.shared_keys = [it for it in shared if not hashes or hash_shared_key(it) in hashes]
        self.endorsed = set(filter(is_endorsement, read_keys(trust / f"{Role.TRAINER}.pub")))
        self.api_key_hashes = set(read_keys(trust / "api-keys.sha256"))
        self.tag = self._tag(role, own / "tls.pem", trust / "ca.pem")

    def _tag(self, role: Role, identity: Path, authorities: Path) -> int:
        """Returns a checksum that covers every file, since a copy may have stopped after any."""
        issuer = x509.load_pem_x509_certificate(identity.read_bytes()).issuer
        parts = [issuer.public_bytes(), *sorted(self.channel.authorities | self.api_key_hashes)]
        parts += [key.public_bytes_raw() for signer in SIGNERS for key in self.public_keys[signer]]
        parts += self._shared_key_hashes
        if self.signing_key:
            names = [it.subject for it in x509.load_pem_x509_certificates(authorities.read_bytes())]
            # Pair from the newest, since a retired key that is trusted again has no authority.
            generations = zip(reversed(names), reversed(self.public_keys[role]), strict=False)
            if (issuer, self.signing_key.public_key()) not in generations:
                parts.append(b"its signing key is not of its certificate's generation")
        return zlib.crc32(b"".join(parts))


class Keyring:
    """This class signs and verifies. In a cluster without keys it signs with zeros, and trusts
    all."""

    def __init__(self, cluster: Cluster, role: Role, replica: str | None = None) -> None:
        self.role, self.replica = role, replica
        self._own_folders = [role, *([replica_folder(replica)] if replica else [])]
        self._folder = cluster.keys_dir
        self._loaded: _Loaded | None = None
        self._stamp: object = None
        self._failed_loads = 0  # This counts consecutive failures.
        self._trouble = Trouble("renew the keys")
        self._thread: DaemonThread | None = None
        self.renew()

    @classmethod
    def any_of(cls, cluster: Cluster, *roles: Role) -> "Keyring":
        """Returns the keyring of the first of these roles whose credentials this machine has."""
        folder = cluster.keys_dir
        held = (role for role in roles if folder and (folder / role / "tls.pem").exists())
        return cls(cluster, next(held, roles[0]))

    @property
    def is_secure(self) -> bool:
        return self._folder is not None

    @property
    def identity(self) -> bytes | None:
        """Returns a value that changes with this role's own certificate."""
        return self._loaded.identity if self._loaded else None

    @property
    def tag(self) -> int | None:
        """Returns a value that is the same for every role at the same stage of a rotation."""
        return self._loaded.tag if self._loaded else None

    @property
    def is_outdated(self) -> bool:
        """Returns whether the files keep failing to load. One failure may be a copy in progress."""
        return self._failed_loads > 1

    async def follow(self) -> None:
        with DaemonThread() as self._thread:
            while True:
                await asyncio.sleep(_RECHECK_S)
                await first_of(self._thread.call(self.renew), self._count_hanging())

    async def _count_hanging(self) -> None:
        while True:
            await asyncio.sleep(_HUNG_S)
            self._failed_loads += 1
            if self.is_outdated:
                self._trouble.note(BadConfig(f"reading {self._folder} hangs: mend that mount"))

    async def renew_now(self) -> None:
        """Reloads the keys now, if `follow` is running. The read may hang, so the wait is short."""
        if self._thread:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RECHECK_S):
                    await self._thread.call(self.renew)

    def renew(self) -> None:
        if self._folder is None:
            return
        try:
            self._reload(self._folder)
            self._failed_loads = 0
            self._trouble.end()
        except (OSError, ValueError) as error:
            self._failed_loads += 1
            problem = f"can't load {self._folder}/{{trust,{','.join(self._own_folders)}}} ({error})"
            if self._loaded is None:
                advice = f"use a folder that has the {self._own_folders[-1]}'s keys"
                raise BadConfig(
                    f"{problem}: {advice}, or copy them from where `init` ran"
                ) from None
            self._trouble.note(BadConfig(f"{problem}: keeping the keys that were loaded before"))

    def client_context(self, peer: Role) -> ssl.SSLContext | None:
        if (loaded := self._loaded) is None:
            return None
        return loaded.etcd if peer is Role.ETCD and loaded.etcd else loaded.client

    def server_context(self) -> ssl.SSLContext | None:
        loaded = self._loaded
        return loaded.server if loaded else None

    def channel_context(self) -> tls.Context | None:
        loaded = self._loaded
        return loaded.channel if loaded else None

    def role_of_peer(self, peer: tls.Peer | None) -> str | None:
        """Returns the role of a channel's other end, unless its authority has been retired."""
        context = self.channel_context()
        return peer.role if context and peer and peer.authority in context.authorities else None

    def role_of(self, certificate: Mapping[str, Any] | None) -> str | None:
        """Returns the role of a peer after its handshake, unless its authority has been retired."""
        loaded = self._loaded
        if not (loaded and certificate and certificate["issuer"] in loaded.authorities):
            return None
        subject = dict(pair for part in certificate["subject"] for pair in part)
        return str(subject.get("organizationalUnitName"))

    def name_of_hosts(self, replica: str | None) -> str:
        """Returns the host name that the certificate of each of a replica's hosts must have."""
        names = self._loaded.replica_names if self._loaded else {}
        return names.get(replica or "", Role.WORKER.host_name)

    def shared_keys(self) -> list[bytes]:
        """Returns the keys with which a worker signs what a client may bring to another worker."""
        return self._loaded.shared_keys if self._loaded else []

    def knows_api_key(self, key: str) -> bool:
        loaded = self._loaded
        return loaded is not None and hash_api_key(key) in loaded.api_key_hashes

    def sign(self, message: bytes) -> bytes:
        if (loaded := self._loaded) is None:
            return unsigned(message)
        assert loaded.signing_key is not None
        return loaded.signing_key.sign(message)

    def verify_trainer(self, message: bytes, signature: bytes) -> None:
        if not (self._loaded and b"".join([message, signature]) in self._loaded.endorsed):
            self._verify(Role.TRAINER, message, signature)

    def has_trainer_signed(self, items: Sequence[Opened]) -> bool:
        """Checks them all in one call. If it returns False, each needs `verify_trainer`."""
        keys = self._loaded.public_keys[Role.TRAINER] if self._loaded else []
        return any(are_surely_signed_by(key.public_bytes_raw(), items) for key in keys)

    @property
    def is_rotating(self) -> bool:
        return self._loaded is not None and len(self._loaded.public_keys[Role.TRAINER]) > 1

    @property
    def generation(self) -> int:
        """Returns the generation of this role's signing key, counted as by `generation_of`."""
        if (loaded := self._loaded) is None or loaded.signing_key is None:
            return 0
        own, trusted = loaded.signing_key.public_key(), loaded.public_keys[self.role]
        return trusted.index(own) + 1 if own in trusted else 0

    def generation_of(self, message: bytes, signature: bytes) -> int:
        """Returns the generation of the trainer key that signed: higher is newer, 0 is
        untrusted."""
        keys = enumerate(self._loaded.public_keys[Role.TRAINER] if self._loaded else [], 1)
        return next((number for number, key in keys if is_signed_by([key], message, signature)), 0)

    def is_up_to_date(self, message: bytes, signature: bytes) -> bool:
        """Returns whether this role's own key, or a later key of the role, made the signature."""
        if self._loaded is None or not (generation := self.generation):
            return True
        return is_signed_by(
            self._loaded.public_keys[self.role][generation - 1 :], message, signature
        )

    def verify_store(self, message: bytes, signature: bytes) -> None:
        self._verify(Role.STORE, message, signature)

    def _verify(self, signer: Role, message: bytes, signature: bytes) -> None:
        loaded = self._loaded
        if loaded and not is_signed_by(loaded.public_keys[signer], message, signature):
            advice = _RETIRED_ADVICE if signer is Role.TRAINER else ""
            raise Corrupt(f"it is not signed by a {signer} key that this node trusts{advice}")

    def _reload(self, folder: Path) -> None:
        files = [
            file for name in ("trust", *self._own_folders) for file in _files_in(folder / name)
        ]
        stamp = sorted((file.path, file.stat().st_ino, file.stat().st_ctime_ns) for file in files)
        if stamp != self._stamp:
            self._loaded = _Loaded(folder, self.role, self.replica)
            self._stamp = stamp  # Set this last, so that a failed load is retried.


def _files_in(folder: Path) -> list[os.DirEntry[str]]:
    """Lists a folder. Every node does this once a second, and `glob` costs five times as much."""
    try:
        return list(os.scandir(folder))
    except FileNotFoundError:
        return []


def tls_context(protocol: int, identity: Path, authorities: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_2  # etcd 3.4 speaks nothing newer.
    context.load_cert_chain(identity)
    context.load_verify_locations(authorities)
    return context


def read_keys(path: Path) -> list[bytes]:
    """Reads a file that has one key on each line, in hex."""
    if not (keys := [bytes.fromhex(line) for line in path.read_text().split()]):
        raise ValueError(f"{path.name} is empty")
    return keys


def keys_if_any(path: Path) -> list[bytes]:
    return read_keys(path) if path.exists() else []


def is_endorsement(line: bytes) -> bool:
    """Returns whether a line of trainer.pub is an endorsement, and not a key.

    An endorsement is the hash and signature of a kept manifest whose key is retired. Keys and
    endorsements share a file so that no node loses the key before it has the endorsements.
    """
    return len(line) == _ENDORSEMENT_BYTES


def hash_api_key(key: str) -> bytes:
    return hashlib.sha256(key.encode(errors="replace")).digest()


def hash_shared_key(key: bytes) -> bytes:
    return hashlib.sha256(key).digest()


def is_signed_by(keys: Iterable[Ed25519PublicKey], message: bytes, signature: bytes) -> bool:
    for key in keys:
        try:
            key.verify(signature, message)
        except InvalidSignature:
            continue
        return True
    return False
