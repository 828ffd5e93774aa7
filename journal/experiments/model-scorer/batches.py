"""How often a reply moves past the hub's tolerance when its question is asked in a batch."""

import sys
from pathlib import Path

import designs
import numpy as np
import onnxruntime
from designs import MODEL, cosines, lines, published, tokenizer
from huggingface_hub import hf_hub_download


def embed_together(session, texts):
    rows = [tokenizer.encode(text, padding=None).ids for text in texts]
    ids = np.array([row + [0] * (max(map(len, rows)) - len(row)) for row in rows])
    inputs = {"input_ids": ids, "attention_mask": (ids > 0) * 1, "token_type_ids": ids * 0}
    vectors = (session.run(None, inputs)[0] * (ids > 0)[:, :, None]).sum(1)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    rows = lines(folder / "heldout.jsonl")[:800]
    names = sorted({name for row in rows for name in row["candidates"]})
    lists = np.array([[names.index(name) for name in row["candidates"]] for row in rows])
    texts = [row["question"] for row in rows]
    for file in ("model.onnx", "model_quantized.onnx"):
        path = hf_hub_download(MODEL, f"onnx/{file}")
        session = onnxruntime.InferenceSession(path, designs.options)
        asked = [
            np.vstack([embed_together(session, texts[at : at + n]) for at in range(0, 800, n)])
            for n in (1, 8)
        ]
        for sharpness in (5, 10, 20):
            shares = []
            for hospital in sorted(folder.glob("hospital-*.jsonl"))[:5]:
                every = [cosines("kth", 5, lines(hospital), names, each) for each in asked]
                alone, together = (
                    published(np.take_along_axis(each, lists, 1), sharpness).astype(int)
                    for each in every
                )
                shares.append(f"{(np.abs(alone - together).max(1) > 16).mean():.1%}")
            print(file, sharpness, *shares, flush=True)
