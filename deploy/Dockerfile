# From the repository's root:
#   docker build -f deploy/Dockerfile -t weightrelay:0.2.0 .
#   docker build -f deploy/Dockerfile -t weightrelay-etcd:3.5.28 --target etcd .
#   docker build -f deploy/Dockerfile -t weightrelay-vllm:0.2.0 --target vllm --build-arg VLLM=YOURS .
# The Debian release fixes its packages' versions, and constraints.txt those of Python's.
# hadolint global ignore=DL3008
ARG VLLM=vllm/vllm-openai:v0.32.0

# Debian's etcd is too old: it can give stale reads. etcd's own image can't run the guard.
FROM gcr.io/etcd-development/etcd:v3.5.28 AS etcd-release

# Your own image of vLLM, in which our extension can be imported. It keeps its packages' versions.
FROM ${VLLM} AS vllm
COPY LICENSE README.md pyproject.toml setup.py /tmp/weightrelay/
COPY src /tmp/weightrelay/src
RUN python3 -m pip install --no-cache-dir /tmp/weightrelay/

FROM python:3.11-bookworm AS build
WORKDIR /build
COPY LICENSE README.md constraints.txt pyproject.toml setup.py ./
COPY src src
RUN python -m venv /opt/weightrelay \
    && /opt/weightrelay/bin/pip install --no-cache-dir --constraint constraints.txt .

FROM python:3.11-slim-bookworm AS etcd
COPY --from=etcd-release /usr/local/bin/etcd /usr/local/bin/etcdctl /usr/local/bin/
COPY --from=build /opt/weightrelay /opt/weightrelay
COPY deploy/etcd-guard /usr/local/bin/etcd-guard
USER 10001:10001
ENTRYPOINT ["etcd-guard", "/var/lib/etcd/log", "etcd"]

FROM python:3.11-slim-bookworm
# curl is for the probes, and tini reaps what an engine leaves behind.
RUN apt-get update \
    && apt-get install -y --no-install-recommends curl tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --create-home --home-dir /var/lib/weightrelay weightrelay
COPY --from=build /opt/weightrelay /opt/weightrelay
COPY deploy/probe /opt/weightrelay/bin/probe
ENV PATH=/opt/weightrelay/bin:$PATH
ENV WEIGHTRELAY_CONFIG=/etc/weightrelay/cluster.toml
USER 10001:10001
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["tini", "--", "weightrelay"]
CMD ["--help"]
