"""The pause of a patched swap and of a full load, through a real worker and vLLM, under traffic."""
