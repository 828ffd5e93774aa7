"""TCP in memory, and the selector and event loop on it. No real socket is ever opened.

Bytes arrive in order after a seeded delay. A cut holds them back until it heals, as TCP would, and
so does a host that is switched off. A reader that falls behind stops its writer.
"""

import asyncio
import errno
import io
import os
import selectors
import socket
from collections import deque
from selectors import EVENT_READ, EVENT_WRITE

import uvloop

from tests.simulation.machine.scheduler import Waiters, world

FIRST_DESCRIPTOR = 1 << 24  # above every real one
_ADDRESS = "127.0.0.1"
_BUFFER_BYTES = 4 << 20
_RESEND_S = 0.2
_listeners, _markers = {}, {}  # by port: those of TCP, and those of UDP, which carry nothing


def _error(number):
    return OSError(number, os.strerror(number))


def _is_cut(sender, receiver):
    return sender.is_off or receiver.is_off or world.cuts.get((sender.name, receiver.name))


def _after_a_trip(call):
    world.at(world.now_s + world.latency_s * (0.3 + world.dice.expovariate(1 / 0.7)), call)


class End:
    """What a kernel keeps of a socket. Several processes may hold it."""

    def __init__(self, host):
        self.host, self.port, self.peer = host, 0, None
        self.descriptor = FIRST_DESCRIPTOR + next(world.numbers)
        self.received, self.on_the_way = bytearray(), deque()
        self.unread_bytes = 0  # of what it has sent
        self.accepted = deque()
        self.holders, self.error = 0, 0
        self.is_local = self.has_ended = self.is_closed = False
        self.waiters, self.selector = Waiters(), None

    def events(self):
        can_read = self.received or self.accepted or self.has_ended or self.error
        can_write = self.error or (self.peer and self.unread_bytes < _BUFFER_BYTES)
        return (EVENT_READ if can_read else 0) | (EVENT_WRITE if can_write else 0)

    def stir(self):
        self.waiters.wake()
        if self.selector:
            self.selector.stir(self)

    def give_to(self, process):
        self.holders += 1
        process.descriptors[self.descriptor] = self

    def take_from(self, process):
        if process.descriptors.pop(self.descriptor, None):
            self.holders -= 1
            if not self.holders:
                self.close()

    def close(self):
        self.is_closed = True
        if _listeners.get(self.port) is self:
            del _listeners[self.port]
        while self.accepted:
            self.accepted.pop().close()
        if self.peer:
            self.post(None)

    def dial(self, port):
        if self.is_closed:
            return
        if (listener := _listeners.get(port)) is None:
            self.error = errno.ECONNREFUSED
        elif _is_cut(self.host, listener.host) or _is_cut(listener.host, self.host):
            world.at(world.now_s + _RESEND_S, lambda: self.dial(port))
        else:
            self.peer = End(listener.host)
            self.peer.peer, self.peer.port = self, port
            listener.accepted.append(self.peer)
            listener.stir()
        self.stir()

    def post(self, data):
        """None ends the stream."""
        self.on_the_way.append(data)
        if self.is_local:
            self._deliver()
        elif len(self.on_the_way) == 1:
            _after_a_trip(self._arrive)

    def _arrive(self):
        is_held = any(map((self.on_the_way[0] or b"").startswith, world.held_back))
        if is_held or _is_cut(self.host, self.peer.host):
            world.at(world.now_s + _RESEND_S, self._arrive)
        else:
            world.note(self.peer.host.name)
            self._deliver()

    def _deliver(self):
        while self.on_the_way:
            if (data := self.on_the_way.popleft()) is None:
                self.peer.has_ended = True
            elif not self.peer.is_closed:
                self.peer.received += data
            elif self.has_ended:
                self.error = errno.EPIPE
                self.stir()
        self.peer.stir()


class Socket:
    """One process's handle on an `End`."""

    def __init__(self, family=-1, type=-1, proto=-1, fileno=None):
        self.family = socket.AF_INET if family == -1 else family
        self.type, self.proto = socket.SOCK_STREAM if type == -1 else type, max(proto, 0)
        self._process, self._timeout_s, self._files = world.process, None, 0
        self._is_closed = False
        if fileno is None:
            self.end = End(world.process.host)
            self.end.give_to(world.process)
        else:
            self.end = world.process.descriptors[fileno]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def fileno(self):
        return -1 if self._is_closed else self.end.descriptor

    def setsockopt(self, *_):
        pass

    def getsockopt(self, level, option):
        return self.end.error if (level, option) == (socket.SOL_SOCKET, socket.SO_ERROR) else 0

    def setblocking(self, blocks):
        self._timeout_s = None if blocks else 0

    def settimeout(self, timeout_s):
        self._timeout_s = timeout_s

    def gettimeout(self):
        return self._timeout_s

    def getsockname(self):
        return _ADDRESS, self.end.port

    def getpeername(self):
        if not self.end.peer:
            raise _error(errno.ENOTCONN)
        return _ADDRESS, self.end.peer.port

    def bind(self, address):
        taken = _listeners if self.type == socket.SOCK_STREAM else _markers
        if address[1] in taken and not taken[address[1]].is_closed:
            raise _error(errno.EADDRINUSE)
        self.end.port = address[1] or self._free_port()
        if taken is _markers:
            _markers[self.end.port] = self.end

    def listen(self, backlog=0):
        _listeners[self.end.port] = self.end

    def connect(self, address):
        self.end.port = self._free_port()
        _after_a_trip(lambda: self.end.dial(address[1]))
        self._await(EVENT_WRITE)

    def accept(self):
        self._await(EVENT_READ)
        (end := self.end.accepted.popleft()).give_to(world.process)
        return Socket(fileno=end.descriptor), (_ADDRESS, end.peer.port)

    def recv(self, size, flags=0):
        if not (end := self.end).received or self._is_closed:
            self._await(EVENT_READ)
        data = bytes(end.received[:size])
        if not flags & socket.MSG_PEEK:
            del end.received[:size]
            was_full = end.peer.unread_bytes >= _BUFFER_BYTES
            end.peer.unread_bytes -= len(data)
            if was_full:
                end.peer.stir()
        return data

    def recv_into(self, buffer, size=0, flags=0):
        data = self.recv(size or len(buffer), flags)
        buffer[: len(data)] = data
        return len(data)

    def send(self, data, flags=0):
        world.process.before_write()
        self._await(EVENT_WRITE)
        if data := bytes(memoryview(data).cast("B")[:_BUFFER_BYTES]):
            self.end.unread_bytes += len(data)
            self.end.post(data)
        return len(data)

    def sendmsg(self, buffers):
        return self.send(b"".join(buffers))

    def sendall(self, data):
        rest = memoryview(data).cast("B")
        while rest:
            rest = rest[self.send(rest) :]

    def shutdown(self, how):
        self.end.post(None)

    def makefile(self, mode):
        self._files += 1
        raw = socket.SocketIO(self, mode)
        return io.BufferedReader(raw) if "r" in mode else io.BufferedWriter(raw)

    def close(self):
        self._files -= 1  # a file that was made from it keeps it open
        if self._files < 0:
            self._is_closed = True
            self.end.take_from(self._process)

    _decref_socketios = close

    def hand_to(self, process):
        self.end.give_to(process)
        self.end.take_from(self._process)
        self._process = process

    def _free_port(self):
        while (port := 32768 + next(world.numbers) % 28000) in _listeners:
            pass
        return port

    def _await(self, event):
        if self._is_closed:
            raise _error(errno.EBADF)
        if not (end := self.end).events() & event:
            if self._timeout_s == 0:
                raise BlockingIOError(errno.EAGAIN, "not ready")
            if not end.waiters.until(lambda: end.events() & event, self._timeout_s):
                raise TimeoutError("timed out")
        if end.error:
            raise _error(end.error)


def pair(*_):
    """Two sockets on one host, which nothing delays."""
    one, other = Socket(), Socket()
    one.end.peer, other.end.peer = other.end, one.end
    one.end.is_local = other.end.is_local = True
    return one, other


class Selector(selectors._BaseSelectorImpl):
    def __init__(self):
        super().__init__()
        self._stirred, self._sleeper = {}, None

    def register(self, fileobj, events, data=None):
        key = super().register(fileobj, events, data)
        end = self._stirred[key.fd] = world.process.descriptors[key.fd]
        end.selector = self
        return key

    def stir(self, end):
        self._stirred[end.descriptor] = end
        if self._sleeper:
            world.wake(self._sleeper)
            self._sleeper = None

    def select(self, timeout=None):
        if timeout == 0 or self._ready():
            world.sleep(0)
        else:
            self._sleeper = world.strand
            world.wait(None if timeout is None else world.now_s + timeout)
            self._sleeper = None
        return self._ready()

    def _ready(self):
        ready = []
        for descriptor, end in list(self._stirred.items()):
            if (key := self._fd_to_key.get(descriptor)) and (events := key.events & end.events()):
                ready.append((key, events))
            else:
                del self._stirred[descriptor]
        return ready


class Task(asyncio.Task):
    """Unlike its parent, it can be given a hash that no address decides."""


class Future(asyncio.Future):
    """The same."""


class Loop(asyncio.selector_events.BaseSelectorEventLoop):
    def __init__(self):
        super().__init__(Selector())
        self.set_task_factory(lambda loop, work, **named: Task(work, loop=loop, **named))

    def create_future(self):
        return Future(loop=self)

    def add_signal_handler(self, number, call):
        world.process.handlers[number] = lambda *_: self.call_soon_threadsafe(call)


def _run(main):
    with asyncio.Runner(loop_factory=Loop) as runner:
        return runner.run(main)


def _look_up(host, port, *_, **__):
    return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", (_ADDRESS, int(port)))]


def install():
    read = os.read
    os.read = lambda descriptor, size: (
        Socket(fileno=descriptor).recv(size)
        if descriptor >= FIRST_DESCRIPTOR
        else read(descriptor, size)
    )
    socket.socket, socket.socketpair, socket.getaddrinfo = Socket, pair, _look_up
    uvloop.Loop = uvloop.new_event_loop = Loop
    asyncio.new_event_loop = asyncio.events.new_event_loop = Loop
    uvloop.run = _run
