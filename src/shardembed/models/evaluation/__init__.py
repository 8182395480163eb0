"""The parts of an evaluation: histograms, partitioned sums and metric functions."""
