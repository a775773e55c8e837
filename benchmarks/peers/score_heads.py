"""Forward passes of many critic heads in NumPy or PyTorch, one head per core at a time. Prints one JSON line.

The weights are already in memory as f32, and the peer needs no parsing.
"""

import argparse
import itertools
import json
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch
from numpy.typing import NDArray

INPUT_WIDTH = 22
# Keeps a chunk's activations in the L2 cache at the default widths.
CHUNK_ROW_COUNT = 1024

Array = NDArray[np.float32]
Head = list[tuple[Array, Array]]


def create_head(seed: int, widths: list[int]) -> Head:
    generator = np.random.default_rng(seed)
    layers = []
    for input_width, output_width in itertools.pairwise(widths):
        values = (2 * generator.random((input_width + 1, output_width), np.float32) - 1) / np.float32(input_width**0.5)
        layers.append((values[:-1], values[-1]))
    return layers


def predict_with_numpy(head: Head, probes: Array) -> object:
    outputs = []
    for start in range(0, len(probes), CHUNK_ROW_COUNT):
        values = probes[start : start + CHUNK_ROW_COUNT]
        for index, (weights, biases) in enumerate(head):
            values = (np.maximum(values, 0, out=values) if index else values) @ weights
            values += biases
        outputs.append(values)
    return np.concatenate(outputs)


def predict_with_torch(head: Head, probes: Array, dtype: torch.dtype) -> object:
    with torch.inference_mode():
        layers = [[torch.from_numpy(array).to(dtype) for array in layer] for layer in head]
        outputs = []
        for values in torch.split(torch.from_numpy(probes).to(dtype), CHUNK_ROW_COUNT):
            for index, (weights, biases) in enumerate(layers):
                values = torch.addmm(biases, values.relu_() if index else values, weights)
            outputs.append(values)
        return torch.cat(outputs)


PREDICTORS: dict[str, Callable[[Head, Array], object]] = {
    "numpy": predict_with_numpy,
    "torch": lambda head, probes: predict_with_torch(head, probes, torch.float32),
    "torch-bf16": lambda head, probes: predict_with_torch(head, probes, torch.bfloat16),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", choices=PREDICTORS)
    parser.add_argument("--widths", default="64,64", help="widths of the hidden layers")
    parser.add_argument("--head-count", type=int, default=240)
    parser.add_argument("--row-count", type=int, default=5120)
    arguments = parser.parse_args()
    if os.environ.get("OMP_NUM_THREADS") != "1":
        parser.error("set OMP_NUM_THREADS=1, since the heads already occupy every core")
    widths = [INPUT_WIDTH, *map(int, arguments.widths.split(",")), 1]
    probes = np.random.default_rng(0).uniform(-2, 2, (arguments.row_count, INPUT_WIDTH)).astype(np.float32)
    predict, core_count = PREDICTORS[arguments.library], len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(core_count) as executor:
        heads = list(executor.map(lambda seed: create_head(seed, widths), range(arguments.head_count)))
        list(executor.map(predict, heads[:core_count], itertools.repeat(probes)))  # Untimed warm-up.
        start = time.perf_counter()
        list(executor.map(predict, heads, itertools.repeat(probes)))
        print(json.dumps({"seconds": time.perf_counter() - start}))


if __name__ == "__main__":
    main()
