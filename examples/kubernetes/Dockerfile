# Build from the repository root: docker build -f examples/kubernetes/Dockerfile -t shardembed:0.5.0 .
FROM python:3.11-slim
COPY pyproject.toml README.md LICENSE /source/
COPY src /source/src
# Every host needs the same PyTorch release, because results differ between releases.
RUN pip install --no-cache-dir torch==2.13.0 /source
# The demo compiles the kernels, which are then cached for CPUs of this type.
RUN shardembed demo
