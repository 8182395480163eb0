# One member and two spares without the output kept the coordinator

**Found by** an independent model-run review of the cluster's fixes. The other side of the partition had two members, two
spares and the output, and did not publish the model.

The cause, the fix, the cost and the test are those of [the same partition without the input](bug-minority-with-one-member-blocks-majority.md).
