# The model scorer misread some servers, and the node a plug-in's dict

**Found by** testers of the node and of the clients, on stand-ins. No real server was run for these fixes either.

- **`/rerank` has two forms.** Copies of text-embeddings-inference's and llama.cpp's sources show that the first takes
  `texts` and gives `score`, and that the second takes both forms. The node sent only `documents`, and could not start.
  It now tries `texts` if its trial call gets 422, and asks for raw scores. Sending both fields would have changed
  llama.cpp's reply, so it does not.
- **vLLM has given `Ġ` or `▁` for a token's space** (vllm-project/vllm#16838 and #2918). Such letters did not count. They
  do now, and a server that marks spaces gets another fingerprint, so its node must be scored again.
- **500 characters do not always fit 512 tokens** outside ASCII, and llama.cpp then refuses (ggml-org/llama.cpp#7389).
  The node is missing for that question, which is safe. The log now names `most_characters`. Counting bytes would have
  changed the scores of every node with models, so it was not done.
- **A plug-in's dict of weights was read as its keys.** It is refused now.

**Tests.** The last three of `tests/node/test_model_scorer.py`. No cost was measured.
