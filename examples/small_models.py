"""Serves three small open models with llama.cpp, so that the model scorer can be tried on a laptop.

    pip install ".[small-models]"
    python examples/small_models.py FOLDER [embeddings] [reranker] [language_model]

It needs `llama-server` on the PATH. It downloads each model from Hugging Face, converts it to a
GGUF file in FOLDER, starts a server for it on loopback, and prints the lines for node.toml. The
conversion knows only these models' layouts. A hospital would serve larger ones, already converted.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import safetensors
import urllib3
from huggingface_hub import hf_hub_download

MODELS = {
    "embeddings": "sentence-transformers/all-MiniLM-L6-v2",
    "reranker": "cross-encoder/ms-marco-MiniLM-L6-v2",
    "language_model": "HuggingFaceTB/SmolLM2-135M-Instruct",
}
FLAGS = {
    "embeddings": "--embeddings --pooling mean --parallel 8 --ctx-size 4096",
    "reranker": "--reranking --parallel 8 --ctx-size 4096",
    "language_model": "--parallel 4 --ctx-size 8192",
}
FILES = "config.json", "tokenizer.json", "tokenizer_config.json", "model.safetensors"
START_S = 60


@cache
def downloaded(model: str) -> dict[str, Path]:
    return {name: Path(hf_hub_download(model, name)) for name in FILES}


def read_json(model: str, name: str) -> Any:
    return json.loads(downloaded(model)[name].read_bytes())


def read_tensors(model: str) -> Iterator[tuple[str, np.ndarray]]:
    content = downloaded(model)["model.safetensors"].read_bytes()
    for name, tensor in sorted(safetensors.deserialize(content)):
        if tensor["dtype"] == "BF16":
            bits = np.frombuffer(tensor["data"], np.uint16).astype(np.uint32) << 16
            yield name, bits.view(np.float32).reshape(tensor["shape"])
        elif tensor["dtype"] == "F32":
            yield name, np.frombuffer(tensor["data"], np.float32).reshape(tensor["shape"])


def describe_bert(writer: gguf.GGUFWriter, config: Any, tokens: list[str]) -> None:
    writer.add_layer_norm_eps(config["layer_norm_eps"])
    writer.add_causal_attention(False)
    writer.add_tokenizer_model("bert")
    writer.add_token_type_count(config["type_vocab_size"])
    special = {each for each in tokens if len(each) > 2 and each[0] + each[-1] == "[]"}
    # llama.cpp marks the pieces that start a word, where BERT marks those that don't.
    writer.add_token_list(
        [t if t in special else t[2:] if t.startswith("##") else f"\u2581{t}" for t in tokens]
    )
    writer.add_token_types([kind_of(each in special) for each in tokens])
    writer.add_bos_token_id(tokens.index("[CLS]"))
    writer.add_eos_token_id(tokens.index("[SEP]"))
    writer.add_sep_token_id(tokens.index("[SEP]"))


def describe_llama(writer: gguf.GGUFWriter, config: Any, tokens: list[str], model: str) -> None:
    tokenizer = read_json(model, "tokenizer.json")
    special = {each["content"] for each in tokenizer["added_tokens"]}
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokens)
    writer.add_token_types([kind_of(each in special) for each in tokens])
    writer.add_token_merges(tokenizer["model"]["merges"])
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    writer.add_add_bos_token(False)
    writer.add_chat_template(read_json(model, "tokenizer_config.json")["chat_template"])


def kind_of(is_special: bool) -> gguf.TokenType:
    return gguf.TokenType.CONTROL if is_special else gguf.TokenType.NORMAL


def converted(model: str, folder: Path) -> Path:
    """The model's GGUF file, which is made unless it is there."""
    path = folder / f"{model.partition('/')[2]}.gguf"
    if path.exists():
        return path
    config, numbers = read_json(model, "config.json"), read_json(model, "tokenizer.json")
    tokens = sorted(numbers["model"]["vocab"], key=numbers["model"]["vocab"].get)
    layers, heads = config["num_hidden_layers"], config["num_attention_heads"]
    folder.mkdir(parents=True, exist_ok=True)
    unfinished = path.with_suffix(f".{os.getpid()}")
    writer = gguf.GGUFWriter(unfinished, config["model_type"])
    writer.add_block_count(layers)
    writer.add_head_count(heads)
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    if is_bert := config["model_type"] == "bert":
        describe_bert(writer, config, tokens)
    else:
        describe_llama(writer, config, tokens, model)
    layout = gguf.MODEL_ARCH.BERT if is_bert else gguf.MODEL_ARCH.LLAMA
    names = gguf.get_tensor_name_map(layout, layers)
    for name, values in read_tensors(model):
        part, _, kind = name.removeprefix("bert.").rpartition(".")
        part = {"pooler.dense": "cls", "classifier": "cls.output"}.get(part) or names.get_name(part)
        if not is_bert and part.endswith(("attn_q", "attn_k")):
            # llama.cpp rotates neighbouring pairs of a head's numbers, and not its two halves.
            halves = values.reshape(-1, 2, config["hidden_size"] // heads // 2, values.shape[1])
            values = halves.swapaxes(1, 2).reshape(values.shape)
        if values.ndim == 2 and not is_bert:
            eight_bits = gguf.GGMLQuantizationType.Q8_0
            packed = gguf.quantize(values, eight_bits)
            writer.add_tensor(f"{part}.{kind}", packed, raw_dtype=eight_bits)
        else:
            writer.add_tensor(f"{part}.{kind}", values)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return unfinished.rename(path)


@contextmanager
def serving(role: str, folder: Path, threads: int = 1, model: str = "") -> Iterator[dict[str, str]]:
    """Runs a server, and gives the scorer's option for it."""
    path = converted(model or MODELS[role], folder)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    flags = f"--host 127.0.0.1 --port {port} --threads {threads} --cache-ram 0 {FLAGS[role]}"
    command, log = ["llama-server", "--model", path, *flags.split()], folder / f"{role}.log"
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as server:
        try:
            until_s = time.monotonic() + START_S
            while not is_ready(port):
                if server.poll() is not None or time.monotonic() > until_s:
                    raise RuntimeError(f"llama-server did not start; see {log}")
                time.sleep(0.1)
            yield {"url": f"http://127.0.0.1:{port}/v1", "model": path.stem}
        finally:
            server.kill()


def is_ready(port: int) -> bool:
    with suppress(urllib3.exceptions.HTTPError):
        health = f"http://127.0.0.1:{port}/health"
        return urllib3.request("GET", health, retries=False).status == 200
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("roles", nargs="*", default=list(MODELS), help="by default, all three")
    parser.add_argument("--threads", type=int, default=1, help="for each server")
    options = parser.parse_args()
    if not set(options.roles) <= set(MODELS):
        parser.error(f"choose from {', '.join(MODELS)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as servers, suppress(KeyboardInterrupt):
        lines = ['factory = "concordance.node.models:open_scorer"', "concurrency = 4"]
        lines = ["[scorer]", *lines, "", "[scorer.options]"]
        for role in options.roles:
            each = servers.enter_context(serving(role, options.folder, options.threads))
            lines.append(f'{role} = {{ url = "{each["url"]}", model = "{each["model"]}" }}')
        print(*lines, sep="\n", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
