"""Those of vLLM's routes that may be used, beside OpenAI's two. Any other stays shut, so a route
that a later release adds can't change the weights."""

from weightrelay.worker.passing import Kind

TOKENS = "/inference/v1/generate"

ROUTES: dict[str, Kind] = {
    "/metrics": "state",
    "/load": "state",
    "/version": "state",
    "/tokenizer_info": "state",
    "/tokenize": "reading",
    "/detokenize": "reading",
    "/v1/completions/render": "reading",
    "/v1/chat/completions/render": "reading",
    "/v1/responses/render": "reading",
    "/v1/messages/render": "reading",
    "/v1/messages/count_tokens": "reading",
    "/v1/completions/derender": "reading",
    "/v1/chat/completions/derender": "reading",
    TOKENS: "generating",
    "/v1/chat/completions/batch": "uncuttable",
    "/v1/responses": "uncuttable",
    "/v1/messages": "uncuttable",
}
# A caller who goes round the worker gets these too.
READS = frozenset(
    ["/tokenize", "/detokenize", *(path for path, kind in ROUTES.items() if kind == "state")]
)
