# A model that needs only PyTorch

Scoring an export needed shardembed, Numba and the user's source files.

## The program

`EmbeddingBatch` calls compiled kernels, which `torch.export` cannot trace. A subclass computes the same
values from padded tensors. Lookups stay outside the program, so an update can replace rows in place.

- `len(dense)` fixes the sample count of a program. Refusing it would refuse ordinary code, so the
  export uses `Dim.AUTO`, records whether the count was fixed, and the loader pads.
- The first `get_bags` sliced each feature. With 600 tables the command took 21 to 29 s at any table
  size. With one index operation it takes 8 to 12 s on two busy cores, mostly for imports and tracing.

## The tables

One file per table would need a streaming safetensors writer and a second pass for the int8 scales.
Files of 2^22 values use the library, are written in parallel, and are the unit of comparison with a
base. Peak anonymous memory was 393 MiB for 0.15 GB of tables and 459 MiB for 1.2 GB.

An update compares the stored values, so an int8 update plus its base equals the full int8 export.
Symmetric int8 with one scale per row changed the AUC on MovieLens by -2e-6 to +9e-6 over the four
built-in models, so no offset or finer scale was tried.

The loader repeats the ID rules in Python, and a test compares both. It takes 35 to 75 us per row
with five features. It refuses the rare forms, such as scientific notation, instead of parsing them.
