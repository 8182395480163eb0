# Down-sampled negatives

A log that keeps a tenth of its negatives gave scores with a calibration of 5.9.

| Option | Result |
|---|---|
| Add `log(rate)` to the served logit | Not built. It is right only for the sampled label. A conversion's negatives include clicks, which are all kept, so no offset corrects its score. A warm start with another rate would begin with wrong logits, and every scoring path needs the correction |
| Subtract it inside the loss | Not built. It has the same limit, and cannot be applied to a user's loss |
| Weight each negative by `1 / rate` | Chosen. The weighted loss, metrics and label rates all estimate those of the complete log, for every label and loss. It is one step of the decoder, and nothing changes in serving |

Weighting gives a gradient of higher variance than the offset. Their AUCs were not compared.
