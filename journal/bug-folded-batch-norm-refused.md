# A folded batch normalization was refused

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model whose `train(False)` folds the running statistics into a layer was refused for hidden state, also
on a resume. Release 0.4.0 trained it.

**Cause.** The model check compared two predictions. Before one of them, `train` saw the statistics of a training
micro-batch, and before the other the initial ones.

**Fix.** The check also accepts the prediction after a reset of the buffers. Evaluation and scoring already reset them first.

**Test.** `test_normalization_that_the_train_method_folds_scores_like_the_layer` in `tests/models/test_model_state.py`.

**Rejected.** Resetting them before each call of `train`. That would change the fingerprints in existing commits.

**Regression.** The next test found that this accepted a `train` method whose result also affects training, so that digests
varied. The check now trains once more after that method has seen changed buffers.
