"""Times TorchRec's managed collision modules on one core, without any embedding or exchange.

With requirements.txt and pyarrow, on the data of the case `marketplace_dynamic`:
    python benchmarks/torchrec_baseline/managed_collisions.py marketplace_dynamic/job.toml
"""

import argparse
import time
import tomllib
from pathlib import Path

import pyarrow.parquet as pq
import torch
from torchrec.modules.mc_modules import LRU_EvictionPolicy, MCHManagedCollisionModule
from torchrec.sparse.jagged_tensor import JaggedTensor


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_path", type=Path)
    parser.add_argument("--eviction-interval", type=int, default=16, help="in steps")
    parser.add_argument("--steps", type=int, default=32)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    job = tomllib.loads(arguments.job_path.read_text())
    batch_size, seconds = job["training"]["batch_size"], 0.0
    sample_count = arguments.steps * batch_size
    for table in job["tables"]:
        name, interval = table["name"], arguments.eviction_interval
        module = MCHManagedCollisionModule(
            table["num_embeddings"], torch.device("cpu"), LRU_EvictionPolicy(), interval
        )
        column = pq.read_table(arguments.job_path.parent / "train", columns=[name])[name]
        for start in range(0, sample_count, batch_size):
            bags = column.slice(start, batch_size).combine_chunks()
            values, lengths = (
                torch.tensor(a.to_numpy()) for a in (bags.flatten(), bags.value_lengths())
            )
            start_time = time.thread_time()
            module({name: JaggedTensor(values=values & 2**62 - 1, lengths=lengths)})
            seconds += time.thread_time() - start_time
    print(f"{1e6 * seconds / sample_count:.1f} microseconds per sample")


if __name__ == "__main__":
    main()
