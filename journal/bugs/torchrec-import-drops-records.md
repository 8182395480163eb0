# `import-torchrec` dropped the graph, or one of two tied tensors

All were found by an independent model-run test of 0.5.0. The tests are the last three of `tests/export/test_torchrec.py`.
The fixes cost one more read of each tied tensor.

**A buffer that float32 cannot hold.** The export had neither its graph nor its file checks, so a changed file altered
scores by 0.45. The layout was rebuilt for that buffer, and only two of its records were copied. Now the stored layout is
kept, and only the positions of its tensors are replaced.

**A tie.** Two weights that the model ties differed in the checkpoint. One was reported as loaded and ignored, since no alias
was read. Now every name that the checkpoint has is read, and different values are refused.

**An accumulator with NaN or infinity** was imported, and the warm start then blamed the learning rate. It is now refused.
