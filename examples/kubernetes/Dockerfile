# Build from the repository root: docker build -f examples/kubernetes/Dockerfile -t shardembed:0.5.0 .
FROM python:3.11-slim
# A large PyTorch model is compiled on each host.
RUN apt-get update && apt-get install --yes --no-install-recommends g++ && rm -r /var/lib/apt/lists
COPY pyproject.toml README.md LICENSE /source/
COPY src /source/src
# Every host needs the same PyTorch release, because results differ between releases.
RUN pip install --no-cache-dir torch==2.13.0 "/source[delta,iceberg,mlflow]"
# The demo compiles the kernels, which are then cached for CPUs of this type.
RUN shardembed demo
