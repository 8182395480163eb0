"""Sample batches as plain Python values."""

from itertools import pairwise

from shardembed.data.batch import concatenate_batches
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches


def list_bags(batch, feature_index=0, field="ids"):
    """Return the bags of one feature as lists of IDs, or with `field="id_weights"` of weights."""
    count = batch.sample_count
    bounds = batch.offsets[feature_index * count : (feature_index + 1) * count + 1]
    return [getattr(batch, field)[start:stop].tolist() for start, stop in pairwise(bounds)]


def convert_to_lists(batch):
    """Return a value that is equal for two batches exactly if they hold the same samples."""
    arrays = [*batch[:3], *batch.bags, *(batch.sequence_masks or ())]
    assert all(array.flags.c_contiguous and array.flags.writeable for array in arrays)
    return [(array.dtype.name, array.shape, array.tolist()) for array in arrays]


def read_split(job, split="train"):
    """Return all steps of a split as one batch."""
    return concatenate_batches(list(iterate_batches(job, list_dataset(job, split), split)))
