"""The two programs that a user writes: a trainer, and a reader on a worker's host.

`clients.py trainer|reader RECORD CONFIG ...`. Each appends to the record itself, so a call that is
killed has left its beginning there.
"""

import json
import os
import random
import signal
import sys
import threading
import time

import ml_dtypes
import numpy as np

import weightrelay
from tests.audit import weights

now = time.monotonic  # One clock for all processes of the machine.
DTYPE_OF = {numpy: name for name, numpy in weights.NUMPY.items()}


class Record:
    def __init__(self, path):
        self._fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def __call__(self, e, **fields):
        event = {"e": e, "t": now(), **fields}
        os.write(self._fd, json.dumps(event).encode() + b"\n")
        return event


def failure(error):
    return {
        # One that is Fenced too was fenced off during the call, and had published a version.
        "error": "Uncertain" if isinstance(error, weightrelay.Uncertain) else type(error).__name__,
        "why": str(error)[:300],
        "ours": isinstance(error, weightrelay.WeightRelayError),
    }


def shard(array, rank, count):
    """A matrix is cut by rows, in the middle of chunks. Every rank has all of anything else."""
    if count == 1 or array.ndim != 2 or len(array) < 2 * count:
        return array
    start, stop = (len(array) * n * n // count**2 for n in (rank, rank + 1))
    return weightrelay.Rows(array[start:stop], start=start, total=len(array))


def as_masters(arrays):
    """What a torch trainer would hold for these weights, and the `dtype` that gives them back."""
    import torch

    state = {}
    for name, array in arrays.items():
        if array.dtype.name != "bfloat16":
            state[name] = torch.from_numpy(array)
        elif np.isnan(array).any():  # A step can make one of a zero, and no cast keeps its bits.
            state[name] = torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
        else:  # Some round up to it, and some down.
            bits = array.view(np.uint16).astype(np.uint32) << 16
            bits += np.where(bits & 0x10000, -0x7FFF, 0x7FFF).astype(np.uint32)
            state[name] = torch.from_numpy(np.asfortranarray(bits.view(np.float32)))
    return state | {"tied": state["embed"]}, {"router": None, "*": torch.bfloat16}


def stream_of(arrays, rank, count, is_replicated):
    """Gives whole tensors slowly, as an exporter does, and overwrites each once the next is asked for."""

    def export():
        for number, name in enumerate(sorted(arrays, key=lambda name: name[::-1])):
            time.sleep(1.5 / len(arrays))
            if is_replicated or number % count == rank:
                yield name, (copy := arrays[name].copy())
                copy.reshape(-1).view(np.uint8)[:] ^= 0xA5

    return weightrelay.Replicated(export()) if is_replicated else export()


def trainer(record, config, host, seed, size, rank="0", count="1"):
    """Takes one JSON order a line, and gives one answer a line.

    Rank 0 speaks for the trainer. Another's events are recorded as `rank_open` and so on.
    """
    model, publisher = weights.Model(int(seed), int(size)), None
    rank, count = int(rank), int(count)

    def log(e, **fields):
        return record(f"rank_{e}", rank=rank, **fields) if rank else record(e, **fields)

    for order in map(json.loads, sys.stdin):
        t0, answer = now(), {}
        if order["do"] == "open":
            name = order["name"]
            ranks = {"ranks": weightrelay.Ranks(rank, count, order["leader"])} if count > 1 else {}
            try:
                if publisher:
                    publisher.close()
                publisher = weightrelay.Publisher(config, threads=4, **ranks)
            except Exception as error:
                answer = failure(error)
            log("open", t0=t0, by=name, host=host, **answer)
        elif order["do"] == "prepare":
            for recipe in order["recipes"][model.number :]:
                model.update(**recipe)
            mine = {key: t.data.copy() for key, t in model.as_trained().items()}
            arrays = {
                key: mine[key]
                .view(getattr(ml_dtypes, d := weights.NUMPY[t.dtype], d))
                .reshape(t.shape)
                for key, t in model.as_trained().items()
            }
            form = {"quantize": "fp8_block"} if model.unquantized else {}
            whole, arrays = (
                arrays,
                {key: shard(array, rank, count) for key, array in arrays.items()},
            )
        elif order["do"] == "resume":
            if order["spoiled"] == "one bit":
                mine["embed"][12345] ^= 1
            elif order["spoiled"] == "every chunk":
                for data in mine.values():
                    data[::1000] ^= 1
            elif order["spoiled"] == "the layout":
                arrays["another name"] = arrays.pop("embed")
            try:
                publisher.resume(arrays, **form)
            except Exception as error:
                answer = failure(error)
            for data in mine.values():  # The optimiser steps at once.
                data ^= 0xA5
            log("resume", t0=t0, by=name, **answer)
        else:
            log(
                "call",
                id=order["id"],
                by=name,
                host=host,
                model=model.number,
                how=order["do"],
                **order["options"] | form,
            )
            # Each trainer goes on from the last one's model, and each call makes one version.
            given, options = arrays, order["options"] | form | {"begins_run": False}
            if options.pop("infinite", False):  # in the last rank's rows
                mine[next(iter(model.unquantized))].view(np.uint16)[-1] = 0x7F80
            if options.pop("masters", False):
                given, options["dtype"] = as_masters(arrays)
            if stream := options.pop("stream", None):
                given = stream_of(whole, rank, count, stream == "replicated")
            if "files" in options:
                options["files"] = {key: text.encode() for key, text in options["files"].items()}
            try:
                result = getattr(publisher, order["do"])(given, step=model.number, **options)
                if order["do"] == "submit":
                    for data in mine.values():  # The optimiser steps at once.
                        data ^= 0xA5
                    result = result.result()
                for pid in order["then_freeze"]:  # Nothing may be finished off after the return.
                    os.kill(pid, signal.SIGSTOP)
                answer = {
                    "tag": result.number,
                    "hash": result.hash,
                    "size": result.size_bytes,
                    "whole": result.keyframe,
                }
            except Exception as error:
                answer = failure(error)
            answer = log("return", id=order["id"], **answer)
        print(json.dumps(answer), flush=True)


def seen_hash(pinned):
    return weights.hash_of(
        {
            name: weights.Tensor(
                DTYPE_OF[array.dtype.name], array.shape, array.reshape(-1).view(np.uint8)
            )
            for name, array in pinned.tensors.items()
        }
    )


def pin(log, worker, name, hold_s, released=None, as_file=False):
    """Hashes every tensor as the pin begins and, if it is held, again as it ends."""
    event = {"w": name, "t0": now(), "hold": hold_s}
    try:
        with worker.pin() as pinned:
            event |= {
                "t1": now(),
                "code": 200,
                "tag": pinned.version,
                "hash": pinned.hash,
                "seen": [seen_hash(pinned)],
            }
            event["files"] = weights.digests(pinned.files)
            if as_file:  # as an engine reads it, by its header
                event["seen"].append(weights.hash_of(weights.read_safetensors(pinned.path)))
            while now() < event["t1"] + hold_s and not pinned.revoked:
                if (released or threading.Event()).wait(0.2):
                    break
            if hold_s and not pinned.revoked:
                event["seen"].append(seen_hash(pinned))
        event["finished"] = True
    except weightrelay.Stale as error:
        event |= {"t1": now(), "code": 503, "why": str(error)[:200]}
    except weightrelay.PinRevoked:
        event |= {"finished": False, "seen": []}
    except Exception as error:
        event |= {"t1": now(), "code": 500, "why": repr(error)[:200]}
    log("pin", **event)


def reader(log, config, seed, *names):
    """Pins each worker every few seconds. An order asks for one more pin, which is held, or ends those."""
    workers = {name: weightrelay.attach(config, name) for name in names}

    def again_and_again(name, rng):
        while True:
            time.sleep(rng.uniform(0.2, 0.8) * max(6, len(names)))
            pin(log, workers[name], name, 0)

    for name in names:
        threading.Thread(
            target=again_and_again, args=[name, random.Random(seed + name)], daemon=True
        ).start()
    released = {name: threading.Event() for name in names}
    for order in map(json.loads, sys.stdin):
        name = order["w"]
        if "hold" in order:
            arguments = [log, workers[name], name, order["hold"], released[name], order["as_file"]]
            threading.Thread(target=pin, args=arguments, daemon=True).start()
        else:
            released[name].set()
            released[name] = threading.Event()


if __name__ == "__main__":
    {"trainer": trainer, "reader": reader}[sys.argv[1]](Record(sys.argv[2]), *sys.argv[3:])
