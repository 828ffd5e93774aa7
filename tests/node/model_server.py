"""A stand-in for an OpenAI-compatible server. Its models know words, and a few synonyms."""

import json
import re
import threading
import zlib
from contextlib import contextmanager, suppress
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np

FACTORY = "concordance.node.models:open_scorer"
ROLES = ("embeddings", "reranker", "language_model")
SYNONYMS = {"breathless": "dyspnoea", "headache": "cephalalgia"}


@cache
def of_word(word, model, width):
    seed = zlib.crc32(SYNONYMS.get(word, word).encode())
    return np.random.default_rng([seed, model]).normal(size=width)


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_POST(self):
        server = self.server
        asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        server.calls.append(asked)
        server.headers = self.headers
        answer = getattr(self, self.path.rpartition("/")[2])
        status, headers, reply = server.fault(asked) or (200, {}, answer(asked))
        body = json.dumps(reply).encode()
        with suppress(OSError):
            self.send_response(status)
            for name, value in {"Content-Length": len(body), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    def vector(self, text):
        server, words = self.server, re.findall(r"\w+", text.lower()) or [""]
        total = sum(of_word(word, server.model, server.width) for word in words)
        noise = server.dice.normal(size=server.width) * server.noise
        return total / np.linalg.norm(total) + noise

    def embeddings(self, asked):
        vectors = enumerate(map(self.vector, asked["input"]))
        return {"data": [{"index": at, "embedding": each.tolist()} for at, each in vectors][::-1]}

    def likeness(self, first, second):
        return float(self.vector(first) @ self.vector(second))

    def rerank(self, asked):
        scores = enumerate(100 * self.likeness(asked["query"], e) for e in asked["documents"])
        return {"results": [{"index": at, "relevance_score": each} for at, each in scores][::-1]}

    def completions(self, asked):
        case, _, *options, _ = asked["messages"][0]["content"].splitlines()
        tokens = [
            {"token": f" {e[0]}", "logprob": 30 * self.likeness(case, e) - 30} for e in options
        ]
        return completion(tokens)

    def log_message(self, *arguments):
        pass


def completion(tokens):
    return {"choices": [{"logprobs": {"content": [{"top_logprobs": tokens}]}}]}


class Server(ThreadingHTTPServer):
    """`fault(asked)` may give a status, headers and a reply in place of the usual ones."""

    request_queue_size = 256
    model, width, noise = 0, 128, 0

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.calls, self.fault, self.dice = [], lambda asked: None, np.random.default_rng(0)

    def option(self, **more):
        return {"url": f"http://127.0.0.1:{self.server_port}/v1", "model": "stand-in", **more}


@contextmanager
def model_server():
    with Server() as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
