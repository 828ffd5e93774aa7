"""Takes from the seed, or fixes, all else that differs between runs: clocks, keys and hashes."""

import builtins
import datetime
import gc
import importlib
import os
import random
import ssl
import sys
import time
from contextlib import suppress
from functools import partialmethod

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, ed25519

from tests.simulation.machine.scheduler import TICK_S, world

_CORES = 8
_NO_CHECK_TIME = 0x200000  # OpenSSL reads the real clock, so it must overlook certificates' dates
_READ_THE_DATE = "wire.certificates", "provision.inviting", "provision.doctor.local"
_NUMBERED = "aiohttp", "asyncio", "concordance", "concurrent", "tests"


def _serial_number(self):
    try:
        return object.__getattribute__(self, "_serial_number")
    except AttributeError:
        if not type(self).__dictoffset__:  # it has slots, and so no room for one
            return 0
        object.__setattr__(self, "_serial_number", number := next(world.numbers))
        return number


def _number(kind):
    """A set of its objects then has an order that no address decides."""
    is_ours = isinstance(kind, type) and str(kind.__module__).startswith(_NUMBERED)
    if is_ours and kind.__hash__ is object.__hash__ and not issubclass(kind, type):
        with suppress(TypeError):  # written in C
            kind.__hash__ = _serial_number
    return kind


class _Dates(type):
    def __instancecheck__(cls, value):
        return isinstance(value, datetime.datetime)


class _Datetime(datetime.datetime, metaclass=_Dates):
    @classmethod
    def now(cls, tz=None):
        return datetime.datetime.fromtimestamp(world.wall_s(), tz)


def _install_clocks():
    time.monotonic = time.perf_counter = lambda: world.now_s
    time.monotonic_ns = lambda: int(world.now_s * 1e9)
    time.time, time.sleep = world.wall_s, world.sleep
    time.time_ns = lambda: int(world.wall_s() * 1e9)
    time.thread_time = lambda: world.strand.turns * TICK_S
    time.pthread_getcpuclockid = lambda number: number
    time.clock_gettime = lambda number: world.process.threads[number].turns * TICK_S
    wrap = ssl.SSLContext.wrap_bio

    def wrap_undated(context, *arguments, **named):
        context.verify_flags |= _NO_CHECK_TIME
        return wrap(context, *arguments, **named)

    ssl.SSLContext.wrap_bio = wrap_undated


def _install_entropy():
    os.urandom = random._urandom = lambda size: world.entropy.randbytes(size)
    seed = random.Random.seed
    random.Random.seed = lambda self, a=None: seed(self, os.urandom(16) if a is None else a)
    signing = ed25519.Ed25519PrivateKey
    signing.generate = lambda: signing.from_private_bytes(os.urandom(32))
    ec.generate_private_key = lambda curve: ec.derive_private_key(
        1 + int.from_bytes(os.urandom(24)), curve
    )
    # Orders hold such signatures, and digests of the orders decide some of what hubs do first.
    ec.ECDSA.deterministic_signing = True
    for builder in (x509.CertificateBuilder, x509.CertificateSigningRequestBuilder):
        builder.sign = partialmethod(_sign_alike, builder.sign)


def _sign_alike(builder, sign, key, digest):
    return sign(builder, key, digest, ecdsa_deterministic=digest and True)  # Ed25519 takes None


def install():
    _install_clocks()
    _install_entropy()
    os.sched_getaffinity = lambda pid: set(range(_CORES))
    os.cpu_count = lambda: _CORES
    gc.freeze = lambda: None
    for name, module in list(sys.modules.items()):
        for value in list(vars(module).values()) if name.startswith(_NUMBERED) else ():
            _number(value)
    build = builtins.__build_class__
    builtins.__build_class__ = lambda *arguments, **named: _number(build(*arguments, **named))


def date_the_product():
    """`datetime.now` is written in C, so each module that calls it is given another."""
    for name in _READ_THE_DATE:
        importlib.import_module(f"concordance.{name}").datetime = _Datetime
